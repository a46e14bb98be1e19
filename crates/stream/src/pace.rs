//! Keeping each member's [`Floor`] of the others' steady times, by which its commits are acknowledged in order (invariant 1).
//!
//! A newcomer exchanges readings with every member before it serves. Its steady time is then beyond all that those have
//! acknowledged, and they wait for it from then on. Later exchanges only keep those waits short.
//!
//! The control node's answer also says whether there is a stream. Until it has denied that, commits wait.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use conclave_mesh::Channel;
use conclave_pages::{Floor, Pages, Reading};
use conclave_types::{Level, Member, codec};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::collector::Collector;
use crate::service::Call;

/// A floor loses 30 µs in this time, which is far less than a commit takes.
const PERIOD: Duration = Duration::from_millis(50);

/// For a member that has logged nothing.
const IDLE_PERIOD: Duration = Duration::from_secs(1);

/// The answer to [`Call::Exchange`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Exchanged {
    reading: Reading,
    has_no_stream: bool,
}

pub(crate) struct Pace {
    pages: Pages,
    collector: Arc<Collector>,
    /// How many rounds of ticks have reached this member.
    rounds: AtomicU64,
}

impl Pace {
    pub fn new(pages: &Pages, collector: &Arc<Collector>) -> Arc<Self> {
        pages.clock().floor().set_heeded(true);
        let (pages, collector) = (pages.clone(), collector.clone());
        Arc::new(Self { pages, collector, rounds: AtomicU64::new(0) })
    }

    fn floor(&self) -> &Floor {
        self.pages.clock().floor()
    }

    /// Returns once this member may acknowledge commits. It must be answering the others' calls.
    pub async fn start(self: Arc<Self>) {
        let (membership, me) = (self.pages.membership(), self.pages.membership().me());
        let view = membership.view();
        if view.level >= Level::V0_7 {
            let others = view.members.iter().filter(|&&it| it != me);
            join_all(Vec::from_iter(others.map(|&it| self.exchange(it)))).await;
        }
        self.pages.runtime().spawn(self.clone().follow_membership());
    }

    pub fn note_round(&self) {
        self.rounds.fetch_add(1, Ordering::SeqCst);
    }

    pub fn answer(&self, asker: Member, reading: Reading) -> Exchanged {
        self.hear(asker, reading);
        let has_no_stream = self.collector.has_no_stream();
        Exchanged { reading: self.pages.clock().fresh_reading(), has_no_stream }
    }

    fn hear(&self, member: Member, reading: Reading) {
        self.pages.clock().observe(reading);
        self.floor().hear(member, reading);
        let view = self.pages.membership().view();
        if view.has_evicted(member) {
            self.floor().forget_all(|it| view.has_evicted(it));
        }
    }

    /// `None` means that one of the two has left.
    async fn exchange(&self, member: Member) -> Option<()> {
        let (rounds, mesh) = (self.rounds.load(Ordering::SeqCst), self.pages.membership().mesh());
        let has_no_stream = if member == self.pages.membership().me() {
            self.collector.has_no_stream()
        } else {
            let call = codec::encode(&Call::Exchange(self.pages.clock().fresh_reading()));
            let reply = mesh.call(member, Channel::Stream, &call).await.ok()?;
            let Exchanged { reading, has_no_stream } =
                codec::decode(&reply).expect("members speak one protocol");
            self.hear(member, reading);
            has_no_stream
        };
        // A tick of a new stream may have overtaken the answer.
        if has_no_stream && rounds == self.rounds.load(Ordering::SeqCst) {
            self.floor().set_heeded(false);
        }
        Some(())
    }

    async fn follow_membership(self: Arc<Self>) {
        let (membership, mut tasks) = (self.pages.membership(), Vec::new());
        // Sessions outlive an incarnation, and must not wait for the members that it knew.
        let _heeded = scopeguard::guard((), |()| self.floor().set_heeded(false));
        let mut view = membership.view();
        loop {
            self.floor().forget_all(|member| view.has_evicted(member));
            tasks.retain(|(member, _)| view.contains(*member));
            for &member in view.members.iter().filter(|_| view.level >= Level::V0_7) {
                if tasks.iter().all(|(known, _)| *known != member) {
                    let exchanging = self.clone().keep_exchanging(member);
                    tasks.push((member, self.pages.runtime().spawn_owned(exchanging)));
                }
            }
            let Ok(next) = membership.view_after(view.epoch).await else { return };
            view = next;
        }
    }

    async fn keep_exchanging(self: Arc<Self>, member: Member) -> Option<()> {
        let mut log_end = self.pages.log_end();
        loop {
            self.floor().heeded().await;
            self.exchange(member).await?;
            let is_idle = std::mem::replace(&mut log_end, self.pages.log_end()) == log_end;
            let period = if is_idle { IDLE_PERIOD } else { PERIOD };
            _ = self.pages.runtime().timeout(period, self.floor().awaited(member)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_bytes_of_an_exchange() {
        assert_eq!(codec::encode(&Call::Exchange(Reading::default())), [4, 0, 0, 0]);
        let answer = Exchanged { reading: Reading::default(), has_no_stream: true };
        assert_eq!(codec::encode(&answer), [0, 0, 0, 1]);
    }

    #[test]
    fn fuzz_exchanges() {
        conclave_simulator::fuzz_codec!(Exchanged);
    }
}
