//! Tells every instance's inner-node cache how the trees change shape.
//!
//! Without this, each split would send seven instances to the wrong leaf once, and they would take
//! it from its writer to learn so. News is only ever a guess, so it need not be complete. But it
//! waits for its redo: a crash would otherwise leave pointers to blank pages, which pass for lost ones.

use conclave_mesh::Channel;
use conclave_pages::{Mode, PageId};
use conclave_types::codec;
use futures::FutureExt;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use crate::node::Shape;
use crate::{Forest, Side, TreeId, Want};

const NEWS_PER_MESSAGE: usize = 256;

/// The fence between two neighbouring nodes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Boundary {
    pub tree: TreeId,
    pub level: u8,
    pub fence: Vec<u8>,
}

impl Boundary {
    /// The boundaries on both sides of a node, where it has neighbours.
    pub fn around(shape: Shape) -> impl Iterator<Item = Self> {
        let Shape { tree, level, .. } = shape;
        let fences = [shape.low, shape.high()].into_iter().filter(|fence| !fence.is_empty());
        fences.map(move |fence| Self { tree, level, fence: fence.to_vec() })
    }

    /// Asks for the node on one side of the boundary.
    pub fn neighbour(&self, side: Side, mode: Mode) -> Want<'_> {
        Want::new(self.tree, &self.fence, side, mode).on_level(self.level)
    }

    /// Asks for the node that has, or is to get, an entry for the boundary.
    pub fn parent(&self) -> Want<'_> {
        Want::new(self.tree, &self.fence, Side::At, Mode::Exclusive).on_level(self.level + 1)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum News {
    /// The root pushed its contents down into `child`, a node of `level`.
    Grew {
        tree: TreeId,
        level: u8,
        child: PageId,
    },
    Split {
        boundary: Boundary,
        left: PageId,
        right: PageId,
    },
    /// `right` was merged into `left`, and is free.
    Joined {
        boundary: Boundary,
        left: PageId,
        right: PageId,
    },
}

/// News that the other instances have not been sent yet.
#[derive(Default)]
pub(crate) struct Outbox {
    news: Mutex<Vec<News>>,
    added: Notify,
}

impl Forest {
    pub(crate) fn announce(&self, news: News) {
        if self.0.inner_cache.hear(&news) {
            self.0.chores.hurry();
        }
        let mut unsent = self.0.outbox.news.lock();
        if unsent.len() < self.0.settings.upkeep_backlog {
            unsent.push(news);
        }
        if unsent.len() == 1 {
            self.0.outbox.added.notify_one();
        }
    }

    pub(crate) fn listen_for_news(&self) {
        // A handler that held the forest would hold the mesh, and neither would ever be freed.
        let inner_cache = self.0.inner_cache.clone();
        self.pages().membership().mesh().serve(Channel::Tree, move |from, message| {
            match codec::decode::<Vec<News>>(message) {
                Ok(news) => news.iter().for_each(|news| _ = inner_cache.hear(news)),
                Err(error) => tracing::warn!(%from, %error, "news of the trees was ignored"),
            }
        });
    }

    pub(crate) async fn send_news(self) {
        let membership = self.pages().membership();
        loop {
            self.0.outbox.added.notified().await;
            self.0.runtime.sleep(self.0.settings.announce_delay).await;
            let unsent = std::mem::take(&mut *self.0.outbox.news.lock());
            if self.pages().durable(self.pages().log_end()).await.is_err() {
                return;
            }
            for message in unsent.chunks(NEWS_PER_MESSAGE).map(codec::encode) {
                for &peer in membership.view().members.iter().filter(|&&peer| peer != self.0.me) {
                    // A peer that is not keeping up does without.
                    let has_room = membership.mesh().room(peer, Channel::Tree).now_or_never();
                    if has_room.is_some() && !self.0.runtime.buggify("tree: news is lost") {
                        let fill = |buffer: &mut Vec<u8>| buffer.extend_from_slice(&message);
                        membership.mesh().send(peer, Channel::Tree, fill);
                    }
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_messages() {
        conclave_simulator::fuzz_codec!(Vec<News>);
    }
}
