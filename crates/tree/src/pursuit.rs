//! Catching up with a node that keeps splitting on another instance.
//!
//! A reader learns of one split in each round trip. If rows are appended faster than that, it never
//! reaches the last leaf. So it asks the others which pages the links lead to, and which pages their
//! next splits will take, and borrows all those at once. The answer is only a guess (invariant 2).
//!
//! A writer can outrun that too. So a reader that wants one node asks for it by its key, and the member
//! that has it lends it. A node that nobody has is not splitting, and the links lead to it in the end.

use std::sync::Arc;
use std::time::Duration;

use conclave_mesh::Channel;
use conclave_pages::{Mode, Offer, PageCopy, PageId};
use conclave_types::{HashMap, codec};
use futures::future::{join_all, ready};
use futures::stream::{FuturesUnordered, StreamExt};
use serde::{Deserialize, Serialize};

use crate::announce::Boundary;
use crate::node::Node;
use crate::{Forest, Side, TreeId, Want};

/// The most pages that are borrowed in one pursuit: 1 MiB.
const PAGES_MAX: usize = 256;

/// A member that is paused must not hold up a reader that needs nothing of it.
const PATIENCE: Duration = Duration::from_millis(200);

#[derive(Serialize, Deserialize)]
enum Question {
    PagesFrom(PageId),
    Node { tree: TreeId, level: u8, key: Vec<u8>, side: Side },
}

#[derive(Serialize, Deserialize)]
enum Answer {
    Pages(Vec<PageId>),
    Node(Offer),
}

impl Forest {
    pub(crate) fn serve_pursuits(&self) {
        let weak = Arc::downgrade(&self.0);
        self.pages().membership().mesh().serve_calls(Channel::Tree, move |_, message| {
            let asked = weak.upgrade().map(Forest).zip(codec::decode(&message).ok());
            async move {
                codec::encode(&match asked {
                    Some((forest, question)) => forest.answer(question).await,
                    None => None,
                })
            }
        });
    }

    async fn answer(&self, question: Question) -> Option<Answer> {
        match question {
            Question::PagesFrom(first) => {
                Some(self.pages_from(first)).filter(|pages| pages.len() > 1).map(Answer::Pages)
            }
            Question::Node { tree, level, key, side } => {
                let want = Want::new(tree, &key, side, Mode::Shared).on_level(level);
                self.pages().offer(self.find_far(&want)?).await.map(Answer::Node)
            }
        }
    }

    /// `first` and those that its links lead to, as far as they are here. If they come to an end that
    /// has been growing, then also the pages that it will grow into.
    fn pages_from(&self, first: PageId) -> Vec<PageId> {
        let (mut pages, mut next) = (Vec::new(), Some(first));
        while let Some(page) = next.filter(|_| pages.len() < PAGES_MAX) {
            let Some(latch) = self.pages().read(page) else { return pages };
            next = Node::any(latch.body()).and_then(Node::next).map(|(_, right)| right);
            pages.push(page);
        }
        if pages.len() > 1 {
            pages.extend(self.0.pool.upcoming(PAGES_MAX - pages.len()));
        }
        pages
    }

    /// The first answer of any other member.
    async fn ask(&self, question: Question) -> Option<Answer> {
        let (membership, message) = (self.pages().membership(), codec::encode(&question));
        let view = membership.view();
        let others = view.members.iter().filter(|&&member| member != self.0.me);
        let calls = others.map(|&member| membership.mesh().call(member, Channel::Tree, &message));
        let mut answers = FuturesUnordered::from_iter(calls)
            .map(|reply| reply.ok().and_then(|it| codec::decode::<Option<Answer>>(&it).ok()))
            .filter_map(|answer| ready(answer.flatten()));
        self.0.runtime.timeout(PATIENCE, answers.next()).await.ok().flatten()
    }

    /// A copy of the wanted node that was current at some instant during the call, if another member has it.
    pub(crate) async fn ask_for_node(&self, want: Want<'_>) -> Option<PageCopy> {
        let Want { tree, key, side, .. } = want;
        let question = Question::Node { tree, level: want.level(), key: key.to_vec(), side };
        let Answer::Node(offer) = self.ask(question).await? else { return None };
        let copy = self.pages().accept(offer).filter(|it| want.found_in(it.body()).is_some())?;
        self.0.runtime.probe("tree: a node was borrowed by its key");
        Some(copy)
    }

    /// Copies of the nodes to the right of `node`, in order, as far as one wave brings them. Each begins
    /// where the one before it ends, and was current at some instant during the call. There may be none.
    pub(crate) async fn pursue(&self, page: PageId, node: Node<'_>) -> Vec<PageCopy> {
        let Some((_, first)) = node.next() else { return Vec::new() };
        let mut guesses = match self.ask(Question::PagesFrom(first)).await {
            Some(Answer::Pages(pages)) => pages,
            // Their writer has no room for them any more.
            _ if node.level() == 0 => [first].into_iter().chain(self.pages_after(first)).collect(),
            _ => return Vec::new(),
        };
        guesses.truncate(PAGES_MAX);
        // A guess that cannot be read is left to the reader that turns out to need it.
        let copies = join_all(guesses.into_iter().map(|page| self.borrow_page(page))).await;
        let mut fetched: HashMap<_, _> =
            copies.into_iter().flatten().map(|copy| (copy.page(), copy)).collect();
        let mut row: Vec<PageCopy> = Vec::new();
        loop {
            let (left, last) =
                row.last().map_or((page, node), |it| (it.page(), Node::new(it.body())));
            let Some((fence, right)) = last.next() else { return row };
            let (tree, level) = (last.tree(), last.level());
            let follows = |copy: &PageCopy| {
                Node::of(copy.body(), tree)
                    .is_some_and(|it| (it.level(), it.low()) == (level, fence))
            };
            let Some(copy) = fetched.remove(&right).filter(follows) else { return row };
            self.0.runtime.probe("tree: a reader pursued a row of splits");
            self.crossed(Boundary { tree, level, fence: fence.to_vec() }, left, right);
            row.push(copy);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_messages() {
        conclave_simulator::fuzz_codec!(Question, Option<Answer>);
    }
}
