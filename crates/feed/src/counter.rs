//! Transactions' identifiers, as the control node counts them out (invariant 8).
//!
//! Each timeline has a *band* of them. Within it they rise by one, and no clock can move them further than [`DRIFT_MAX`].
//! So a copy that knows only where its original's band begins can begin its own above all that the original will give.
//! A copy stores its band as soon as it is the primary, and the band of a database that is no copy is fixed.

use std::ops::Range;

use conclave_mesh::Channel;
use conclave_plan::stop::{Flow, not_serving};
use conclave_runtime::Bug;
use conclave_stream::position_at;
use conclave_transaction::Transaction;
use conclave_types::{Epoch, Level, codec};
use conclave_value::Result;
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::identifiers::Ceiling;
use crate::slot::{CEILING_KEY, COUNTER_KEY, encode, read, write};
use crate::{Feed, RETRY_PAUSE};

/// Above those that were made of a time before the year 2112.
const FIRST_BAND: u64 = 1 << 60;
/// They keep up with a slow clock, so that they go on rising after the disks have been put back.
const DRIFT_MAX: u64 = 1 << 48;
/// More than a timeline gives out after a copy of it was made.
const MARGIN: u64 = 1 << 44;
const RESERVED_AT_ONCE: u64 = 1 << 16;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Counter {
    timeline: u64,
    band: u64,
    /// None from here on has been given out.
    limit: u64,
}

/// Those that are below the stored limit, and have yet to be given out.
pub(crate) struct Reserve {
    timeline: u64,
    identifiers: Range<u64>,
}

#[derive(Serialize, Deserialize)]
enum Call {
    /// To the control node. Answered with a `Result<u64>`.
    Count,
    /// Answered once this epoch has been seen.
    See(Epoch),
}

/// What a new band rests on.
#[derive(Clone, Copy)]
struct Occasion {
    timeline: u64,
    is_copy: bool,
    clock: u64,
}

/// The `clock` puts it above the copies that it has never heard of.
fn band_of_copy(inherited: u64, clock: u64) -> u64 {
    (inherited + DRIFT_MAX + MARGIN).max(FIRST_BAND + clock / 4)
}

/// A switchover leaves nothing out, so the `new` timeline goes on in the band of the `old`. Returns the next value of the
/// row [`COUNTER_KEY`].
pub fn pass_counter_on(row: &[u8], (old, new): (u64, u64)) -> Option<Vec<u8>> {
    let (_, counter) = codec::decode::<(u8, Counter)>(row).ok()?;
    (counter.timeline == old).then(|| encode(&Counter { timeline: new, ..counter }))
}

impl Counter {
    async fn reserve(transaction: &mut Transaction, occasion: Occasion) -> Flow<Range<u64>> {
        let Occasion { timeline, is_copy, clock } = occasion;
        transaction.expect_writes();
        let mut counter = match read::<Self>(transaction, COUNTER_KEY).await? {
            Some(counter) if counter.timeline == timeline => counter,
            inherited => {
                let ceiling =
                    read(transaction, CEILING_KEY).await?.map_or(0, Ceiling::as_identifier);
                let mut band = inherited.map_or(FIRST_BAND, |it| it.limit).max(ceiling);
                if is_copy {
                    band = band_of_copy(band, clock);
                }
                Self { timeline, band, limit: band }
            }
        };
        let first = counter.limit.max(counter.band + DRIFT_MAX.min(clock >> 15));
        counter.limit = first + RESERVED_AT_ONCE;
        write(transaction, COUNTER_KEY, Some(encode(&counter))).await?;
        Ok(first..counter.limit)
    }
}

impl Feed {
    pub(crate) fn serve_counter(&self) {
        let served = self.clone();
        self.database.membership().mesh().serve_calls(Channel::Feed, move |_, call| {
            let (feed, call) = (served.clone(), codec::decode(&call));
            async move {
                match call.expect("members speak one protocol") {
                    Call::Count => codec::encode(&Box::pin(feed.count()).await),
                    Call::See(epoch) => {
                        drop(feed.database.membership().view_after(Epoch(epoch.0 - 1)).await);
                        Vec::new()
                    }
                }
            }
        });
        self.runtime().spawn(self.clone().store_bands_of_copies());
    }

    pub(crate) async fn ask_for_count(&self) -> Result<i64> {
        let (membership, call) = (self.database.membership(), codec::encode(&Call::Count));
        let mut view = membership.view();
        loop {
            if let Ok(reply) = membership.mesh().call(view.control, Channel::Feed, &call).await {
                let count: Result<u64> = codec::decode(&reply).expect("members speak one protocol");
                return count.map(u64::cast_signed);
            }
            view = membership.view_after(view.epoch).await.map_err(|_| not_serving())?;
        }
    }

    async fn count(&self) -> Result<u64> {
        let identifier = loop {
            let mut reserve = self.reserve.lock().await;
            match reserve.as_mut().filter(|it| it.timeline == self.timeline()) {
                Some(Reserve { identifiers, .. }) if !identifiers.is_empty() => {
                    break identifiers.next();
                }
                Some(_) => {}
                None => self.outwait_earlier_level().await?,
            }
            *reserve = Some(self.reserve_more().await?);
        };
        // The next control node may have given out greater ones already.
        self.database.membership().confirm().await.map_err(|_| not_serving())?;
        Ok(identifier.expect("there was one"))
    }

    /// A member that has yet to hear of level 5 would go on making lower ones of the time.
    async fn outwait_earlier_level(&self) -> Result<()> {
        if self.stored_counter().await?.is_none() {
            let (membership, view) =
                (self.database.membership(), self.database.membership().view());
            let call = codec::encode(&Call::See(view.epoch));
            let ask = |&member| membership.mesh().call(member, Channel::Feed, &call);
            join_all(Vec::from_iter(view.members.iter().map(ask))).await;
        }
        Ok(())
    }

    async fn stored_counter(&self) -> Result<Option<Counter>> {
        self.transact(|it| Box::pin(read(it, COUNTER_KEY))).await
    }

    async fn reserve_more(&self) -> Result<Reserve> {
        let (runtime, timeline) = (self.runtime(), self.timeline());
        if runtime.planted(Bug::IdentifiersIgnoreCeiling) {
            self.transact(|it| Box::pin(write(it, COUNTER_KEY, None))).await?;
        }
        let clock = position_at(runtime.wall_clock().into());
        let occasion = Occasion { timeline, is_copy: self.is_copy(), clock };
        let identifiers = self.transact(|it| Box::pin(Counter::reserve(it, occasion))).await?;
        Ok(Reserve { timeline, identifiers })
    }

    async fn store_bands_of_copies(self) {
        let (membership, mut stored_in) = (self.database.membership(), None);
        let mut next = Ok(membership.view());
        while let Ok(view) = next {
            let is_ours = view.control == self.database.me() && view.level >= Level::V0_5;
            let timeline = Some(view.timeline.id);
            if is_ours && self.is_copy() && view.demotion.is_none() && stored_in != timeline {
                stored_in = self.stored_counter().await.ok().flatten().map(|it| it.timeline);
                if stored_in != timeline && self.count().await.is_err() {
                    self.runtime().sleep(20 * RETRY_PAUSE).await;
                }
                next = membership.view_after(Epoch(view.epoch.0 - 1)).await;
            } else {
                next = membership.view_after(view.epoch).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_bytes_of_the_counter() {
        assert_eq!(encode(&Counter { timeline: 8, band: 5, limit: 300 }), [1, 8, 5, 0xac, 2]);
    }

    /// The bands of a restore, of a restore of that, and so many `days` later of another like the first.
    fn bands_after(days: u64) -> [u64; 3] {
        let clock = position_at("2027-01-01T00:00Z".parse().unwrap());
        let first = band_of_copy(FIRST_BAND, clock);
        [
            first,
            band_of_copy(first, clock),
            band_of_copy(FIRST_BAND, clock + ((days * 86_400) << 32)),
        ]
    }

    #[test]
    fn a_later_copy_begins_above_those_that_it_has_never_heard_of() {
        assert!(bands_after(4).is_sorted());
    }

    #[test]
    #[should_panic(expected = "the identifiers fall")]
    fn known_issue_a_copy_begins_above_a_recent_copy_of_its_sibling() {
        assert!(bands_after(1).is_sorted(), "the identifiers fall");
    }

    #[test]
    fn fuzz_counters() {
        conclave_simulator::fuzz_codec!(Counter, Call);
    }
}
