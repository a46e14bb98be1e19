//! Transactions' identifiers, which the control node counts out below a stored limit (invariant 8).
//!
//! That limit makes them rise within one history. A restore or a promotion may leave out later limits, and then only the
//! clock is left. So each reserve also begins no lower than a number that rises with the time, faster than any cluster counts.

use std::ops::Range;

use conclave_mesh::Channel;
use conclave_plan::stop::{Flow, fail, not_serving};
use conclave_runtime::Bug;
use conclave_stream::{Time, position_at};
use conclave_transaction::Transaction;
use conclave_types::{Epoch, codec};
use conclave_value::Result;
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

/// The identifiers that are below the stored limit, and have yet to be given out.
pub(crate) struct Reserve {
    timeline: u64,
    identifiers: Range<u64>,
}

#[derive(Serialize, Deserialize)]
enum Call {
    /// To the control node. Answered with a `Result<u64>`.
    Count,
    /// Release 0.5 asks this of members that may still be below level 5, which none of this release is.
    See(Epoch),
}

/// It rises by 2³⁰ a second, and no clock takes it beyond 2⁶².
fn least_at(time: Time) -> u64 {
    LEAST_IN_2020 + position_at(time) / 4
}

async fn reserve(transaction: &mut Transaction, timeline: u64, now: Time) -> Flow<Reserve> {
    transaction.expect_writes();
    let limit = match read::<Counter>(transaction, COUNTER_KEY).await? {
        Some(counter) => counter.limit,
        None => read(transaction, CEILING_KEY).await?.map_or(0, |it: Ceiling| (it.time.0 + 1) << 8),
    };
    let first = limit.max(least_at(now));
    let counter = Counter { timeline, band: 0, limit: first + RESERVED_AT_ONCE };
    write(transaction, COUNTER_KEY, Some(encode(&counter))).await?;
    Ok(Reserve { timeline, identifiers: first..counter.limit })
}

impl Feed {
    pub(crate) fn serve_identifiers(&self) {
        let served = self.clone();
        self.database.membership().mesh().serve_calls(Channel::Feed, move |_, call| {
            let (feed, call) = (served.clone(), codec::decode(&call));
            async move {
                match call.expect("members speak one protocol") {
                    Call::Count => codec::encode(&Box::pin(feed.count()).await),
                    Call::See(_) => Vec::new(),
                }
            }
        });
    }

    pub(crate) async fn new_identifier(&self) -> Result<i64> {
        if !self.database.is_primary() {
            fail!(READ_ONLY_SQL_TRANSACTION, "only the primary cluster assigns transaction IDs");
        }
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

    #[test]
    fn no_clock_uses_the_identifiers_up() {
        assert!(least_at(Time::NEVER) < 1 << 62);
    }

    #[test]
    fn fuzz_counters() {
        conclave_simulator::fuzz_codec!(Counter, Ceiling, Call);
    }
}
