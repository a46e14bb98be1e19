//! Transactions' identifiers, as the control node counts them out (invariant 8).
//!
//! Each timeline has a *band* of them. Within it they rise by one, and no clock can move them further than [`DRIFT_MAX`].
//! So a copy that knows only where its original's band begins can begin its own above all that the original will give.
//! A copy stores its band as soon as it is the primary, and the band of a database that is no copy is fixed.
//!
//! A copy must also begin above those that it has never heard of, and for that it has only the clock. So its band lies on a
//! *line* that rises steeply with the time. The margin would put it days ahead of that, and is therefore left out
//! if the original is a copy that the line has passed. For this a copy stays below the line, whatever its clock says: see [`Age`].

use std::ops::Range;
use std::time::Duration;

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
use crate::slot::{AGE_KEY, CEILING_KEY, COUNTER_KEY, encode, read, write};
use crate::{Feed, RETRY_PAUSE};

/// Above those that were made of a time before the year 2112.
const FIRST_BAND: u64 = 1 << 60;
/// They keep up with a slow clock, so that they go on rising after the disks have been put back.
const DRIFT_MAX: u64 = 1 << 48;
/// More than a timeline gives out after a copy of it was made.
const MARGIN: u64 = 1 << 44;
/// Half of what the line rises in a second.
const DRIFT_PER_SECOND_MAX: u64 = 1 << 29;
const AGE_STEP_SECONDS_MAX: u64 = 3600;
const RESERVED_AT_ONCE: u64 = 1 << 16;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Counter {
    timeline: u64,
    band: u64,
    /// None from here on has been given out.
    limit: u64,
}

/// For how long a copy has served at the least, by monotonic clocks. That bounds how far the time of day may move it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Age {
    first: u64,
    seconds: u64,
}

impl Age {
    /// No clock moves the identifiers beyond this.
    fn reach(self) -> u64 {
        self.first + self.seconds * DRIFT_PER_SECOND_MAX
    }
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

fn drift_at(clock: u64) -> u64 {
    DRIFT_MAX.min(clock >> 15)
}

/// The `age` is that of the original, if that is a copy too.
fn band_of_copy(inherited: u64, age: Option<Age>, clock: u64) -> u64 {
    let line = FIRST_BAND + clock / 4;
    let has_passed = age.is_some_and(|it| line + drift_at(clock) > inherited.max(it.reach()));
    if has_passed { line } else { line.max(inherited + DRIFT_MAX + MARGIN) }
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
        let mut age = read::<Age>(transaction, AGE_KEY).await?;
        let mut counter = match read::<Self>(transaction, COUNTER_KEY).await? {
            Some(counter) if counter.timeline == timeline => counter,
            inherited => {
                let ceiling =
                    read(transaction, CEILING_KEY).await?.map_or(0, Ceiling::as_identifier);
                let mut band = inherited.map_or(FIRST_BAND, |it| it.limit).max(ceiling);
                if is_copy {
                    band = band_of_copy(band, age, clock);
                    let age = age.insert(Age { first: band + drift_at(clock), seconds: 1 });
                    write(transaction, AGE_KEY, Some(encode(age))).await?;
                }
                Self { timeline, band, limit: band }
            }
        };
        let first = counter.next(age, clock);
        counter.limit = first + RESERVED_AT_ONCE;
        write(transaction, COUNTER_KEY, Some(encode(&counter))).await?;
        Ok(first..counter.limit)
    }

    fn next(self, age: Option<Age>, clock: u64) -> u64 {
        self.limit.max((self.band + drift_at(clock)).min(age.map_or(u64::MAX, Age::reach)))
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
        self.runtime().spawn(self.clone().keep_ageing());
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
        if runtime.planted(Bug("IdentifiersIgnoreCeiling")) {
            self.transact(|it| Box::pin(write(it, COUNTER_KEY, None))).await?;
        }
        self.database.clock().day().compare().await;
        let clock = position_at(self.database.clock().day().now().into());
        let occasion = Occasion { timeline, is_copy: self.is_copy(), clock };
        let identifiers = self.transact(|it| Box::pin(Counter::reserve(it, occasion))).await?;
        Ok(Reserve { timeline, identifiers })
    }

    fn counts_for_a_copy(&self) -> bool {
        let view = self.database.membership().view();
        let is_ours = view.control == self.database.me() && view.level >= Level::V0_5;
        is_ours && self.is_copy() && view.demotion.is_none()
    }

    async fn keep_ageing(self) {
        let membership = self.database.membership();
        let mut next = Ok(membership.view());
        while let Ok(view) = next {
            let is_young = self.counts_for_a_copy() && self.grow_older().await.unwrap_or(true);
            next = membership.view_after(Epoch(view.epoch.0 - u64::from(is_young))).await;
            self.runtime().sleep(RETRY_PAUSE).await;
        }
    }

    /// Returns false if the age bounds nothing.
    async fn grow_older(&self) -> Result<bool> {
        if self.stored_counter().await?.is_none_or(|it| it.timeline != self.timeline()) {
            return Ok(true);
        }
        let stored = self.transact(|it| Box::pin(read::<Age>(it, AGE_KEY))).await?;
        let Some(age) = stored.filter(|it| it.reach() < it.first + DRIFT_MAX) else {
            return Ok(false);
        };
        let step = age.seconds.min(AGE_STEP_SECONDS_MAX);
        self.runtime().sleep(Duration::from_secs(step)).await;
        self.transact(|transaction| {
            Box::pin(async move {
                transaction.expect_writes();
                if read(transaction, AGE_KEY).await? == Some(age) {
                    let older = Age { seconds: age.seconds + step, ..age };
                    write(transaction, AGE_KEY, Some(encode(&older))).await?;
                }
                Ok(true)
            })
        })
        .await
    }

    async fn store_bands_of_copies(self) {
        let (membership, mut stored_in) = (self.database.membership(), None);
        let mut next = Ok(membership.view());
        while let Ok(view) = next {
            let timeline = Some(view.timeline.id);
            if self.counts_for_a_copy() && stored_in != timeline {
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

    #[test]
    fn golden_bytes_of_the_age() {
        assert_eq!(encode(&Age { first: 300, seconds: 4 }), [1, 0xac, 2, 4]);
    }

    const DAY: i64 = 86_400;

    fn clock_at(second: i64) -> u64 {
        position_at("2027-01-01T00:00Z".parse().unwrap()).saturating_add_signed(second << 32)
    }

    type Rows = (Counter, Option<Age>);

    const ORIGINAL: Rows = (Counter { timeline: 0, band: FIRST_BAND, limit: FIRST_BAND }, None);

    fn copy_at((original, age): Rows, second: i64) -> Rows {
        let band = band_of_copy(original.limit, age, clock_at(second));
        let first = band + drift_at(clock_at(second));
        (Counter { timeline: 0, band, limit: first }, Some(Age { first, seconds: 1 }))
    }

    /// What a copy gives once it has served for so many `seconds`, if its clock then shows that `second`.
    fn given_by((counter, age): Rows, seconds: i64, second: i64) -> u64 {
        counter.next(age.map(|it| Age { seconds: 1 + seconds as u64, ..it }), clock_at(second))
    }

    #[test]
    fn a_later_copy_begins_above_those_that_it_has_never_heard_of() {
        for pause in [2, 60, DAY, 4 * DAY] {
            let last = (0..9).fold(ORIGINAL, |rows, turn| copy_at(rows, turn * pause));
            assert!(given_by(last, pause, 9 * pause) < copy_at(ORIGINAL, 9 * pause).0.limit);
        }
    }

    #[test]
    fn a_copy_begins_above_its_original_although_the_clocks_of_either_are_wrong() {
        let errors = [5, 3600, DAY, 2000 * DAY].into_iter().flat_map(|it| [it, -it]);
        for (age, error) in errors.flat_map(|error| [3, 100, 30 * DAY].map(|age| (age, error))) {
            for [born, later, own] in
                [[error, 0, 0], [error, error, 0], [0, error, 0], [0, 0, error]]
            {
                let original = copy_at(ORIGINAL, born);
                let given = given_by(original, age, age + later);
                assert!(given < copy_at(original, age + own).0.limit, "{age} {born} {later} {own}");
            }
        }
    }

    /// Both restores have the same rows and the same clock, and so begin alike. In one history the clock is right, and the
    /// restore must stay below one that follows. In the other it is a year behind, and the original has counted on.
    #[test]
    #[should_panic(expected = "no number suits both histories")]
    fn known_issue_a_clock_that_is_back_at_the_start_of_a_copy_is_told_from_a_right_one() {
        let (original, following) = (copy_at(ORIGINAL, 0), copy_at(ORIGINAL, 20).0.limit);
        let first = copy_at(original, 10).0.limit;
        assert!(first < following);
        assert!(
            given_by(original, 365 * DAY, 365 * DAY) < following,
            "no number suits both histories"
        );
    }

    /// To the first restore, its own clock might as well be the slow one.
    #[test]
    #[should_panic(expected = "the identifiers fall")]
    fn known_issue_two_restores_of_a_copy_that_began_with_a_fast_clock_are_in_order() {
        let restores = [10, 60].map(|second| copy_at(copy_at(ORIGINAL, 30), second).0.limit);
        assert!(restores.is_sorted(), "the identifiers fall");
    }

    /// The first of those two looks like one whose clock is a year slow, and the second like one in a history of right clocks.
    #[test]
    fn no_rule_puts_those_two_restores_in_order() {
        let least_for_the_first = given_by(copy_at(ORIGINAL, 30), 365 * DAY, 365 * DAY);
        let most_for_the_second = copy_at(ORIGINAL, 70).0.limit;
        assert!(least_for_the_first > most_for_the_second);
    }

    #[test]
    fn fuzz_counters() {
        conclave_simulator::fuzz_codec!(Counter, Age, Call);
    }
}
