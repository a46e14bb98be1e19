//! Transactions' identifiers, which are counted out below a stored limit (invariant 8).
//!
//! They are a sequence, and so are counted where most are needed. Below level 6 the control node counts them, and the sequence
//! begins above its limit once it has stopped.
//!
//! The limits make them rise within one history. A restore or a promotion may leave out later limits, and then only the
//! clock is left. So each history also begins no lower than a number that rises with the time, faster than any cluster counts.

use std::ops::Range;

use arc_swap::ArcSwapOption;
use conclave_mesh::Channel;
use conclave_plan::stop::{Flow, Stop, fail, not_serving};
use conclave_runtime::Bug;
use conclave_sequences::{Definition, Error, Sequences};
use conclave_stream::{Time, position_at};
use conclave_transaction::Transaction;
use conclave_types::{Epoch, Level, codec};
use conclave_value::{Result, SqlError};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Feed;
use crate::slot::{CEILING_KEY, COUNTER_KEY, encode, read, write};

/// Release 0.5 counted from 2⁶⁰ at the same pace, and each of its restores could put it three days ahead. This is 48 days ahead.
const LEAST_IN_2020: u64 = (1 << 60) + (1 << 52);
const RESERVED_AT_ONCE: u64 = 1 << 16;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Counter {
    /// Only release 0.5 reads this and the `band`. With its own timeline and a band of zero, it counts on from the limit.
    timeline: u64,
    band: u64,
    /// None from here on has been given out.
    limit: u64,
}

/// What release 0.4 stored in place of the counter. Its identifiers were times, followed by a byte for the node.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Ceiling {
    time: Time,
    timeline: u64,
    epoch: Epoch,
}

pub(crate) struct Identifiers {
    sequences: Sequences,
    /// A timeline, and the sequence as this member draws from it there.
    sequence: ArcSwapOption<(u64, Definition)>,
    /// Only the control node has one, and only below level 6.
    reserve: tokio::sync::Mutex<Option<Reserve>>,
}

impl Identifiers {
    pub fn new(sequences: &Sequences) -> Self {
        let (sequence, reserve) = Default::default();
        Self { sequences: sequences.clone(), sequence, reserve }
    }
}

/// The identifiers that are below the stored limit, and have yet to be given out.
struct Reserve {
    timeline: u64,
    identifiers: Range<u64>,
}

#[derive(Serialize, Deserialize)]
enum Call {
    /// To the control node. Answered with a `Result<u64>`.
    Count,
    /// To the control node, with an epoch of level 6. Answered once it counts no more by itself.
    See(Epoch),
}

/// It rises by 2³⁰ a second, and no clock takes it beyond 2⁶².
fn least_at(time: Time) -> u64 {
    LEAST_IN_2020 + position_at(time) / 4
}

/// The least that the control node's next reserve, or the sequence, may begin with.
async fn least(transaction: &mut Transaction, now: Time) -> Flow<u64> {
    let limit = match read::<Counter>(transaction, COUNTER_KEY).await? {
        Some(counter) => counter.limit,
        None => read(transaction, CEILING_KEY).await?.map_or(0, |it: Ceiling| (it.time.0 + 1) << 8),
    };
    Ok(first_above(limit, now))
}

fn first_above(limit: u64, now: Time) -> u64 {
    limit.max(least_at(now))
}

async fn reserve(transaction: &mut Transaction, timeline: u64, now: Time) -> Flow<Reserve> {
    transaction.expect_writes();
    let first = least(transaction, now).await?;
    let counter = Counter { timeline, band: 0, limit: first + RESERVED_AT_ONCE };
    write(transaction, COUNTER_KEY, Some(encode(&counter))).await?;
    Ok(Reserve { timeline, identifiers: first..counter.limit })
}

fn error_of(error: Error) -> SqlError {
    match error {
        Error::NoSpace => Stop::from(conclave_transaction::Error::NoSpace).into_error(),
        Error::Corrupt(why) => Stop::from(conclave_transaction::Error::Corrupt(why)).into_error(),
        _ => not_serving(),
    }
}

impl Feed {
    pub(crate) fn serve_identifiers(&self) {
        let served = self.clone();
        self.database.membership().mesh().serve_calls(Channel::Feed, move |_, call| {
            let (feed, call) = (served.clone(), codec::decode(&call));
            async move {
                match call.expect("members speak one protocol") {
                    Call::Count => codec::encode(&Box::pin(feed.count()).await),
                    Call::See(epoch) => codec::encode(&feed.stop_counting(epoch).await),
                }
            }
        });
    }

    fn has_sequence(&self) -> bool {
        self.database.membership().look_at_view(|view| view.level) >= Level::V0_6
    }

    fn known_sequence(&self) -> Option<Definition> {
        let known = self.identifiers.sequence.load();
        known.as_deref().filter(|it| it.0 == self.timeline()).map(|it| it.1)
    }

    pub(crate) fn try_new_identifier(&self) -> Option<i64> {
        let sequence = self.known_sequence().filter(|_| self.database.is_primary())?;
        self.identifiers.sequences.try_draw(&sequence)?.take_one()
    }

    pub(crate) async fn new_identifier(&self) -> Result<i64> {
        if !self.database.is_primary() {
            fail!(READ_ONLY_SQL_TRANSACTION, "only the primary cluster assigns transaction IDs");
        }
        match self.has_sequence() {
            true => self.draw_identifier().await,
            false => self.ask_control(Call::Count).await.map(u64::cast_signed),
        }
    }

    async fn ask_control<T: DeserializeOwned>(&self, call: Call) -> Result<T> {
        let (membership, call) = (self.database.membership(), codec::encode(&call));
        let mut view = membership.view();
        loop {
            if let Ok(reply) = membership.mesh().call(view.control, Channel::Feed, &call).await {
                return codec::decode(&reply).expect("members speak one protocol");
            }
            view = membership.view_after(view.epoch).await.map_err(|_| not_serving())?;
        }
    }

    async fn draw_identifier(&self) -> Result<i64> {
        let sequence = match self.known_sequence() {
            Some(sequence) => sequence,
            None => Box::pin(self.find_sequence()).await?,
        };
        let block = self.identifiers.sequences.draw(&sequence, 1, None).await;
        Ok(block.map_err(error_of)?.take_one().expect("no new block is empty"))
    }

    async fn find_sequence(&self) -> Result<Definition> {
        let (day, timeline) = (self.database.clock().day(), self.timeline());
        self.ask_control::<()>(Call::See(self.database.membership().view().epoch)).await?;
        day.compare().await;
        let now = day.now().into();
        let first = self.transact(|it| Box::pin(least(it, now))).await?;
        let sequence = Definition::of_identifiers(first.cast_signed());
        self.identifiers.sequence.store(Some((timeline, sequence).into()));
        Ok(sequence)
    }

    async fn stop_counting(&self, epoch: Epoch) -> Result<()> {
        let membership = self.database.membership();
        let mut view = membership.view();
        while view.epoch < epoch {
            view = membership.view_after(view.epoch).await.map_err(|_| not_serving())?;
        }
        // A new limit may be on its way.
        *self.identifiers.reserve.lock().await = None;
        Ok(())
    }

    async fn count(&self) -> Result<u64> {
        let identifier = loop {
            let mut reserve = self.identifiers.reserve.lock().await;
            if self.has_sequence() {
                drop(reserve);
                break self.draw_identifier().await?.cast_unsigned();
            }
            let current = reserve.as_mut().filter(|it| it.timeline == self.timeline());
            if let Some(identifier) = current.and_then(|it| it.identifiers.next()) {
                break identifier;
            }
            *reserve = Some(self.reserve_more().await?);
        };
        // The next control node may have given out greater ones already.
        self.database.membership().confirm().await.map_err(|_| not_serving())?;
        Ok(identifier)
    }

    async fn reserve_more(&self) -> Result<Reserve> {
        let (day, timeline) = (self.database.clock().day(), self.timeline());
        if self.runtime().planted(Bug("IdentifiersIgnoreCeiling")) {
            self.transact(|it| Box::pin(write(it, COUNTER_KEY, None))).await?;
        }
        day.compare().await;
        let now = day.now().into();
        self.transact(|it| Box::pin(reserve(it, timeline, now))).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_bytes_of_the_counter() {
        assert_eq!(encode(&Counter { timeline: 8, band: 5, limit: 300 }), [1, 8, 5, 0xac, 2]);
    }

    #[test]
    fn golden_bytes_of_the_ceiling() {
        assert_eq!(encode(&Ceiling { time: Time(5), timeline: 8, epoch: Epoch(3) }), [1, 5, 8, 3]);
    }

    /// It is why the promise needs right clocks across a restore.
    #[test]
    fn a_restore_with_clocks_that_are_back_can_repeat_identifiers() {
        let at = |second: u64| Time(1_800_000_000_000_000 + second * 1_000_000);
        let backed_up = first_above(0, at(0)) + RESERVED_AT_ONCE;
        let given_by_first = first_above(backed_up, at(10)) + RESERVED_AT_ONCE;
        assert!(first_above(backed_up, at(11)) > given_by_first);
        assert!((backed_up..given_by_first).contains(&first_above(backed_up, at(10))));
        assert_eq!(first_above(given_by_first, at(0)), given_by_first, "within one history");
    }

    #[test]
    fn no_clock_uses_the_identifiers_up() {
        assert!(least_at(Time::NEVER) < 1 << 62);
    }

    #[test]
    fn fuzz_counters() {
        conclave_simulator::fuzz_codec!(Counter, Ceiling, Call);
    }
}
