//! Transactions' identifiers, which only rise (invariant 8).
//!
//! From level 5 on they are [counted](crate::counter). Below it each is a time that all members have been told of. That outlasts any of them, but not all. So none is given out
//! unless it is below a stored [`Ceiling`], from which a member begins that may have missed some.

use std::time::Duration;

use conclave_plan::stop::fail;
use conclave_runtime::Bug;
use conclave_stream::Time;
use conclave_types::{Epoch, Level};
use conclave_value::Result;
use serde::{Deserialize, Serialize};

use crate::Feed;
use crate::slot::{CEILING_KEY, encode, read, write};

/// How far ahead the ceiling is put.
const LEAD: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Ceiling {
    time: Time,
    timeline: u64,
    /// The members of this epoch know of all times that have been given out.
    epoch: Epoch,
}

impl Ceiling {
    pub fn as_identifier(self) -> u64 {
        (self.time.0 + 1) << 8
    }
}

impl Feed {
    pub(crate) async fn new_identifier(&self) -> Result<i64> {
        if !self.database.is_primary() {
            fail!(READ_ONLY_SQL_TRANSACTION, "only the primary cluster assigns transaction IDs");
        }
        let view = self.database.membership().view();
        if view.level >= Level::V0_5 {
            return self.ask_for_count().await;
        }
        let (timeline, epoch) = (view.timeline.id, view.epoch);
        let known = self.ceiling.lock().filter(|it| it.timeline == timeline);
        let floor = if known.is_some() { Time(0) } else { self.floor(timeline).await? };
        let time = self.insist("", || self.stream.next_time(floor)).await?;
        if known.is_none_or(|it| it.time <= time) {
            let raised = Ceiling { time: Time(time.0 + LEAD.as_micros() as u64), timeline, epoch };
            let stored = self.transact(|transaction| {
                Box::pin(async move {
                    transaction.expect_writes();
                    match read::<Ceiling>(transaction, CEILING_KEY).await? {
                        Some(it) if it.timeline == timeline && it.time > time => return Ok(it),
                        _ => write(transaction, CEILING_KEY, Some(encode(&raised))).await?,
                    }
                    Ok(raised)
                })
            });
            let stored = stored.await?;
            *self.ceiling.lock() = Some(stored);
        }
        // Two members that ask at once may be given the same.
        Ok(time.0.cast_signed() << 8 | i64::from(self.database.me().node.0))
    }

    /// A time after all those that were given out before this member was told of any.
    async fn floor(&self, timeline: u64) -> Result<Time> {
        let runtime = self.runtime();
        let stored = self.transact(|it| Box::pin(read::<Ceiling>(it, CEILING_KEY))).await?;
        let missed = stored.filter(|it| it.timeline != timeline || it.epoch < self.started_in);
        match missed.filter(|_| !runtime.planted(Bug("IdentifiersIgnoreCeiling"))) {
            None => Ok(Time(0)),
            Some(Ceiling { time, .. }) => {
                // No moment beside a leap of the steady time can be restored, so a short one is waited out.
                let now = Time(self.database.forest().pages().clock().steady_time());
                runtime.sleep(time.since(now).min(LEAD)).await;
                Ok(time)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_bytes_of_the_ceiling() {
        assert_eq!(encode(&Ceiling { time: Time(5), timeline: 8, epoch: Epoch(3) }), [1, 5, 8, 3]);
    }

    #[test]
    fn fuzz_ceilings() {
        conclave_simulator::fuzz_codec!(Ceiling);
    }
}
