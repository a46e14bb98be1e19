//! The policy as a table.

use std::time::Duration;

use conclave_plan::stop::RetryCause::{self, *};
use conclave_transaction::TreeId;

use super::*;

/// The facts of a replayable reader at its origin, changed by these words.
fn facts(words: &str) -> Facts {
    let mut facts = Facts { is_at_origin: true, is_replayable: true, ..Facts::default() };
    for word in words.split_whitespace() {
        let it = &mut facts.contention;
        match word {
            "on-hub" => facts.is_at_origin = false,
            "unreplayable" => facts.is_replayable = false,
            "copied" => facts.spends_a_copy = true,
            "writes" => facts.expects_writes = true,
            "anchor" => facts.has_anchor = true,
            "too-old" => facts.was_snapshot_too_old = true,
            "read-committed" => facts.can_repeat_statements = true,
            "planned-by-cost" => facts.may_need_its_plans = true,
            "patched" => facts.ingested_runs = IngestedRuns::WithoutDeletes,
            "patched-deletes" => facts.ingested_runs = IngestedRuns::WithDeletes,
            "spilled-log" => facts.has_spilled_log_of_deletes = true,
            "elsewhere" => it.belongs_elsewhere = true,
            "outrun" => it.is_outrun = true,
            "spared" => it.loses_on_spared_tables = true,
            "starving" => it.is_starving = true,
            "can-lock" => it.can_lock_rivals_out = true,
            "wide" => it.queue = Some(Queue::OfWide),
            "long" => it.queue = Some(Queue::OfLong(TreeId::ROOT)),
            "queued" => it.has_queued = true,
            "losing" => it.keeps_losing = true,
            "slow" => it.slow_attempt = Some(Duration::from_secs(1)),
            _ => panic!("{word}"),
        }
    }
    facts
}

/// The loss, and all that differs from a first attempt that begins here and at once.
fn describe(choice: Result<Next, GiveUp>) -> String {
    let Next { from, strategy, wait, place, loss, forgives_other_steps } = match choice {
        Ok(next) => next,
        Err(reason) => return format!("gives up: {reason:?}"),
    };
    let wait = match wait {
        Wait::InQueue(Queue::OfLong(_)) => "InQueue(OfLong)".to_owned(),
        other => format!("{other:?}"),
    };
    let (reads, space) = (strategy.reads(), strategy.space());
    let choices = format!("{loss:?} {from:?} {reads:?} {wait} {place:?} {space:?}");
    let is_news = |it: &&str| !["Transaction", "Latest", "Nothing", "Here", "Ample"].contains(it);
    let flags = [
        (strategy.prefers_loads(), "loads"),
        (strategy.is_interpreted(), "interpreted"),
        (strategy.weighs_changes(), "weighs"),
        (strategy.forgoes_log_of_deletes(), "unlogged"),
        (forgives_other_steps, "forgives"),
    ];
    let flags = flags.into_iter().filter_map(|(is_set, name)| is_set.then_some(name));
    Vec::from_iter(choices.split(' ').filter(is_news).chain(flags)).join(" ")
}

/// What follows a first attempt.
const TABLE: &[(RetryCause, &str, &str)] = &[
    (Conflict, "", "Defeat"),
    (Conflict, "on-hub writes", "Defeat"),
    (Conflict, "anchor", "Defeat Snapshot"),
    (Conflict, "too-old", "Defeat"),
    (Conflict, "unreplayable", "gives up: AsRaised"),
    (Conflict, "unreplayable too-old", "gives up: SnapshotTooOld"),
    (Conflict, "read-committed unreplayable anchor", "Defeat NewStatements"),
    (Conflict, "elsewhere outrun", "Free Home"),
    (Conflict, "writes outrun starving can-lock", "Defeat Bulk"),
    (Conflict, "writes outrun on-hub", "Defeat Bulk Origin"),
    (Conflict, "writes spared wide queued", "Defeat Bulk"),
    (Conflict, "starving", "Defeat Snapshot"),
    (Conflict, "writes starving can-lock wide", "Defeat TableLocks"),
    (Conflict, "writes starving", "Defeat Bulk"),
    (Conflict, "writes slow", "Defeat"),
    (Conflict, "writes slow losing", "Defeat BackOff(1s)"),
    (Conflict, "writes wide", "Defeat InQueue(OfWide)"),
    (Conflict, "writes wide slow", "Defeat InQueue(OfWide)"),
    (Conflict, "writes wide slow losing", "Defeat BackOff(1s)"),
    (Conflict, "writes wide slow losing queued", "Defeat"),
    (Conflict, "writes long slow losing", "Defeat InQueue(OfLong)"),
    (Conflict, "writes long slow losing queued", "Defeat BackOff(1s)"),
    (Conflict, "writes long losing queued", "Defeat"),
    (TableLock, "writes", "Defeat"),
    (WriteOnSnapshot, "writes", "Defeat"),
    (LongRead, "", "Defeat Snapshot"),
    (LongRead, "elsewhere", "Free Snapshot Home"),
    (LongRead, "read-committed", "Defeat NewStatements Snapshot"),
    (NeedsSnapshot, "", "Counted Snapshot forgives"),
    (LockedAfterSnapshot, "", "Counted Snapshot forgives"),
    (StaleSnapshot, "", "Counted forgives"),
    (StaleSnapshot, "read-committed", "Counted NewStatements"),
    (StaleSnapshot, "unreplayable too-old", "gives up: AsRaised"),
    (YieldedLocks, "writes on-hub", "Counted forgives"),
    (MissedName, "", "Counted forgives"),
    (NotLowered, "on-hub", "Counted interpreted forgives"),
    (ChangedSinceFirstQuery, "anchor", "Counted Snapshot forgives"),
    (ChangedSinceFirstQuery, "anchor writes", "Counted Snapshot interpreted weighs forgives"),
    (ChangedSinceFirstQuery, "anchor unreplayable too-old", "gives up: SnapshotTooOld"),
    (TableUnlocked, "read-committed", "Counted TransactionOnItsSnapshot"),
    (TableUnlocked, "unreplayable", "gives up: AsRaised"),
    (Diverged, "read-committed", "gives up: AsRaised"),
    (Diverged, "too-old", "gives up: SnapshotTooOld"),
    (Diverged, "writes planned-by-cost too-old", "Defeat Bulk"),
    (Diverged, "writes planned-by-cost on-hub", "gives up: AsRaised"),
    (NeedsBulk, "read-committed", "Defeat Bulk forgives"),
    (NeedsBulk, "unreplayable", "gives up: AsRaised"),
    (TooLarge, "writes", "Defeat Bulk loads forgives"),
    (TooLarge, "writes on-hub", "Defeat Bulk Origin loads forgives"),
    (TooLarge, "", "gives up: AsRaised"),
    (DiskFull, "writes", "gives up: AsRaised"),
    (DiskFull, "writes patched", "Defeat Tight"),
    (DiskFull, "writes patched copied", "gives up: AsRaised"),
    (DiskFull, "writes patched-deletes spilled-log", "Defeat Scarce"),
    (DiskFull, "writes patched-deletes unreplayable", "gives up: AsRaised"),
    (DiskFull, "writes spilled-log", "Defeat unlogged"),
    (Interrupted, "read-committed", "Free"),
    (HomeMoved, "writes", "Free Home"),
    (LeftHub, "writes", "Free"),
    (LockWait, "writes on-hub", "Free"),
    (TableLockUndone, "anchor", "Free Snapshot"),
    (EarlySnapshot, "", "Free"),
    (EarlyAnswer, "", "Counted forgives"),
    (StatementTime, "", "Counted forgives"),
];

#[test]
fn each_cause_has_its_next_attempt() {
    for &(cause, words, expected) in TABLE {
        let choice = next(cause, Strategy::default(), &facts(words));
        assert_eq!(describe(choice), expected, "{cause:?}, {words}");
    }
    for cause in RetryCause::ALL {
        assert!(TABLE.iter().any(|row| row.0 == *cause), "{cause:?} has no row");
    }
}

/// What follows each of several attempts at one transaction.
fn assert_story(story: &[(RetryCause, &str, &str)]) {
    let mut strategy = Strategy::default();
    for &(cause, words, expected) in story {
        let choice = next(cause, strategy, &facts(words));
        assert_eq!(describe(choice), expected, "{cause:?}, {words}");
        strategy = choice.map_or(strategy, |it| it.strategy);
    }
}

#[test]
fn a_measure_that_has_not_helped_is_not_tried_again() {
    assert_story(&[
        (ChangedSinceFirstQuery, "writes", "Counted interpreted weighs forgives"),
        (ChangedSinceFirstQuery, "writes", "gives up: AsRaised"),
        (TooLarge, "writes", "Defeat Bulk loads interpreted weighs forgives"),
        (TooLarge, "writes", "gives up: AsRaised"),
    ]);
}

#[test]
fn a_delete_on_full_disks_uses_ever_less_space() {
    assert_story(&[
        (TooLarge, "writes", "Defeat Bulk loads forgives"),
        (DiskFull, "writes patched-deletes", "Defeat Bulk Scarce loads"),
        (DiskFull, "writes", "Defeat Bulk Tight loads"),
        (DiskFull, "writes patched", "gives up: AsRaised"),
        (DiskFull, "writes patched-deletes", "Defeat Bulk Full loads"),
        (TooLarge, "writes", "gives up: DiskFull"),
        (TooLarge, "writes spilled-log", "Defeat Bulk loads unlogged forgives"),
        (DiskFull, "writes spilled-log", "gives up: AsRaised"),
        (LongRead, "anchor", "Defeat Bulk loads unlogged"),
    ]);
}
