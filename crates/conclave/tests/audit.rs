//! The audit's short form, and proof that it can fail. `make audit` runs all of it.

use std::path::Path;
use std::sync::Mutex;

use conclave_audit::{Claim, Fault, Load, Placement, Round, Trade, Verdict};
use conclave_runtime::Bug;
use conclave_testbed::{Options, Testbed};

/// A round keeps a small machine busy, so they take turns.
static TURN: Mutex<()> = Mutex::new(());

fn run(round: &Round) -> Verdict {
    let _turn = TURN.lock();
    round.run(Path::new(env!("CARGO_BIN_EXE_conclave")))
}

#[test]
fn no_payment_is_lost_beside_a_slow_pair() {
    let verdict = run(&Round { placement: Placement::OnHub, ..Round::new(Fault::OF_A_SLOW_PAIR) });
    assert!(verdict.findings.is_empty(), "{verdict}");
}

#[test]
fn every_promise_holds_through_one_fault_of_each_kind() {
    let mut round = Round::new(&[
        Fault::KillHub,
        Fault::PauseControl,
        Fault::Mute,
        Fault::KillWithRedoUnwritten,
        Fault::Split,
        Fault::KillDuringRecovery,
        Fault::OldDisk,
        Fault::CorruptBlocks,
        Fault::KillEverything,
        Fault::DrainHub,
        Fault::BackUp,
    ]);
    round.load.trades = &[Trade::Strays];
    let verdict = run(&round);
    println!("{verdict}");
    assert!(verdict.findings.is_empty());
}

#[test]
fn the_status_of_a_transaction_is_final_and_true() {
    use Fault::{DrainHub, KillDuringRecovery, KillEverything, KillHub, Mute, PauseControl, Split};
    let faults = [KillHub, PauseControl, Mute, Split, KillDuringRecovery, KillEverything, DrainHub];
    let mut round = Round::new(&faults);
    round.load.asks_outcomes = true;
    let verdict = run(&round);
    println!("{verdict}");
    assert!(verdict.findings.is_empty());
}

#[test]
fn every_promise_holds_on_several_homes() {
    let faults =
        [Fault::KillHome, Fault::BackUp, Fault::PauseHome, Fault::DrainHome, Fault::KillSeveral];
    let verdict = run(&Round { placement: Placement::Homes, ..Round::new(&faults) });
    println!("{verdict}");
    assert!(verdict.findings.is_empty());
}

#[test]
fn every_promise_holds_for_tenants_on_several_homes() {
    use Fault::{BackUp, DrainHome, KillHome, KillSeveral, KillWhileFlushing, PauseHome};
    let faults = [KillHome, BackUp, KillWhileFlushing, PauseHome, DrainHome, KillSeveral];
    let verdict = run(&Round { placement: Placement::Ranges, ..Round::new(&faults) });
    println!("{verdict}");
    assert!(verdict.findings.is_empty());
}

#[test]
fn no_payment_is_lost_when_every_vote_disk_is_swapped() {
    let verdict = run(&Round::new(&[Fault::SwapVoteDisks]));
    assert!(verdict.findings.is_empty(), "{verdict}");
}

#[test]
fn every_promise_holds_while_sites_are_lost_and_cut_off() {
    let verdict = run(&Round::new(Fault::OF_A_SITE));
    println!("{verdict}");
    assert!(verdict.findings.is_empty());
}

#[test]
#[ignore = "`make audit` runs it"]
fn lost_disks_that_return_to_an_opened_site_are_caught() {
    assert_caught(Bug("OpenedSiteKeepsLineage"), &[Fault::OpenLastSite], Claim::Opened);
}

#[test]
fn open_transactions_outlive_the_pause_and_the_death_of_their_hub() {
    let faults = [Fault::PauseHub, Fault::KillHub].repeat(2);
    let verdict = run(&Round { placement: Placement::OnHub, ..Round::new(&faults) });
    println!("{verdict}");
    assert!(verdict.findings.is_empty());
}

fn round_of_lent_sessions(faults: &[Fault]) -> Round {
    let mut round = Round { placement: Placement::OnHub, ..Round::new(faults) };
    round.load.trades = &[Trade::Stamps];
    round
}

#[test]
fn lent_sessions_outlive_the_pause_and_the_death_of_their_hub() {
    let verdict = run(&round_of_lent_sessions(&[Fault::PauseHub, Fault::KillHub].repeat(2)));
    println!("{verdict}");
    assert!(verdict.findings.is_empty());
}

#[test]
#[ignore = "`make audit` runs it"]
fn a_hub_that_mixes_up_lent_sessions_is_caught() {
    let round = round_of_lent_sessions(&[Fault::KillHub]);
    assert_caught_in(&round, Bug("WorkerKeepsSession"), Claim::Serializable);
}

#[test]
fn what_real_drivers_tell_their_applications_is_true() {
    let mut round =
        Round::new(&[Fault::PauseHub, Fault::IsolateOne, Fault::KillHub, Fault::DrainHub]);
    round.load.trades = &[Trade::Drivers];
    let verdict = run(&round);
    println!("{verdict}");
    assert!(verdict.findings.is_empty());
}

fn round_of_listeners_and_routines(faults: &[Fault]) -> Round {
    let mut round = Round::new(faults);
    round.load.trades = &[Trade::Bulletins, Trade::Instalments];
    round
}

#[test]
fn listeners_and_routines_that_commit_keep_their_promises() {
    let faults = [Fault::KillHub, Fault::IsolateOne, Fault::PauseHub, Fault::DrainHub];
    let verdict = run(&round_of_listeners_and_routines(&faults));
    println!("{verdict}");
    assert!(verdict.findings.is_empty());
}

#[test]
#[ignore = "`make audit` runs it"]
fn bugs_of_listeners_and_of_routines_that_commit_are_caught() {
    let round = round_of_listeners_and_routines(&[Fault::IsolateOne; 2]);
    assert_caught_in(&round, Bug("ListenerSkipsBacklog"), Claim::Heard);
    assert_caught_in(&round, Bug("RoutineIsRefusedAfterCommit"), Claim::Parts);
}

#[test]
#[ignore = "`make audit` runs it"]
fn bugs_in_chains_are_caught() {
    let round = Round { placement: Placement::OnHub, ..Round::new(&[Fault::KillHubInChains]) };
    assert_caught_in(&round, Bug("RefusedCallsAreSentAgain"), Claim::Pipelined);
    assert_caught_in(&round, Bug("ChainsAwaitOneCommit"), Claim::Durable);
}

#[test]
fn every_promise_holds_while_runs_are_written_and_freed() {
    let verdict = run(&Round::new(&[Fault::KillWhileFlushing, Fault::PauseReadingRuns]));
    println!("{verdict}");
    assert!(verdict.findings.is_empty());
}

#[test]
fn every_promise_holds_while_rows_are_retired() {
    let mut round = Round::new(&[Fault::KillWhileFlushing, Fault::KillHub]);
    round.load.trades = &[Trade::Retirements];
    let verdict = run(&round);
    println!("{verdict}");
    assert!(verdict.findings.is_empty());
}

#[test]
fn the_feed_gives_the_ledger_of_several_homes_through_kills() {
    let faults = [Fault::KillHome, Fault::PauseControl, Fault::KillEverything];
    let mut round = Round { placement: Placement::Homes, ..Round::new(&faults) };
    round.load.trades = &[Trade::Followers];
    let verdict = run(&round);
    println!("{verdict}");
    assert!(verdict.findings.is_empty());
}

#[test]
fn a_slot_that_begins_after_its_snapshot_is_caught() {
    let mut round = Round::new(&[Fault::KillHub]);
    round.load.trades = &[Trade::Followers];
    assert_caught_in(&round, Bug("SlotBeginsLate"), Claim::Feed);
}

#[test]
#[ignore = "`make audit` runs it"]
fn a_slot_that_is_lost_by_a_mere_kill_is_caught() {
    let mut round = Round::new(&[Fault::KillControl]);
    round.load.trades = &[Trade::Followers];
    assert_caught_in(&round, Bug("StreamForgetsSpool"), Claim::Feed);
}

#[test]
#[ignore = "`make audit` runs it"]
fn a_feed_that_ignores_the_times_of_commits_is_caught() {
    let mut round = Round::new(&[Fault::SlowLinksOfAll]);
    (round.load.trades, round.load.changes_schema) = (&[Trade::Followers], false);
    assert_caught_in(&round, Bug("StreamIgnoresTimes"), Claim::Feed);
}

#[test]
fn every_promise_holds_through_an_upgrade_that_is_taken_back_and_then_finalized() {
    let verdict = run(&Round::new(&[Fault::UpgradeBackAndFinalize]));
    println!("{verdict}");
    assert!(verdict.findings.is_empty());
}

#[test]
fn a_switchover_hands_over_all_that_the_clients_were_told() {
    let verdict = run(&Round::new(&[Fault::SwitchOverAndBack]));
    println!("{verdict}");
    assert!(verdict.findings.is_empty());
}

#[test]
fn a_standby_cluster_has_a_part_of_the_history_that_stands_by_itself() {
    let verdict = run(&Round::new(&[Fault::FollowThroughFailures]));
    println!("{verdict}");
    assert!(verdict.findings.is_empty());
}

/// Whether a bug does harm in one round is a matter of timing, so it is given a few.
fn assert_caught(bug: Bug, faults: &[Fault], claim: Claim) {
    assert_caught_in(&Round::new(faults), bug, claim);
}

fn assert_caught_in(template: &Round, bug: Bug, claim: Claim) {
    let round = |seed| Round { bugs: vec![bug], seed, ..template.clone() };
    assert!(
        (0..6).any(|seed| run(&round(seed)).findings.broken().contains(&claim)),
        "{bug} went unseen"
    );
}

#[test]
fn answering_reads_without_being_a_member_is_caught() {
    assert_caught(Bug("NoMembershipCheckOnReads"), &[Fault::IsolateOne], Claim::Fresh);
}

#[test]
fn locks_that_exclude_nobody_and_draws_out_of_order_are_caught() {
    assert_caught(Bug("DrawsAreAlwaysCached"), &[Fault::DrainHub], Claim::Rising);
    assert_caught(Bug("AdvisoryLocksAreLocal"), &[Fault::DrainHub], Claim::Disjoint);
    assert_caught(Bug("DrawsIgnoreTenures"), &[Fault::DrainHub], Claim::InTurn);
}

#[test]
#[ignore = "`make audit` runs it: giving up on a ruined cluster takes minutes"]
fn acknowledging_before_the_flush_is_caught() {
    assert_caught(Bug("AcknowledgeBeforeDurable"), &[Fault::KillWithRedoUnwritten], Claim::Durable);
}

#[test]
#[ignore = "`make audit` runs it"]
fn bugs_in_payments_and_backups_are_caught() {
    assert_caught(Bug("EndsHideRowsBackwards"), &[Fault::KillOne], Claim::History);
    assert_caught(Bug("OverlookDeadHubsCommits"), &[Fault::KillHub; 3], Claim::Once);
    assert_caught(Bug("BackupRemovesEarlierRuns"), &[Fault::BackUpIncrementally], Claim::Backup);
    assert_caught(Bug("BackupSharesChangedPages"), &[Fault::BackUpIncrementally], Claim::Backup);
}

#[test]
#[ignore = "`make audit` runs it"]
fn bugs_beside_the_back_office_are_caught() {
    let load = Load { back_office: true, ..Load::default() };
    let round = Round { load, ..Round::new(&[Fault::PauseOne, Fault::IsolateOne]) };
    for (bug, claim) in [
        (Bug("HubSkipsDeferredTriggers"), Claim::Triggers),
        (Bug("AdvisoryLocksAreLocal"), Claim::Exclusive),
        (Bug("SessionsOutliveTheirLocks"), Claim::Exclusive),
        (Bug("IndexBuildKeepsOldEntries"), Claim::Sound),
        (Bug("ConstraintIgnoresLateRows"), Claim::LargeWork),
        (Bug("PatchIgnoresLateKeys"), Claim::LargeWork),
    ] {
        assert_caught_in(&round, bug, claim);
    }
}

#[test]
#[ignore = "`make audit` runs it"]
fn a_stale_read_from_a_warm_cache_is_caught_in_every_round() {
    for seed in 0..4 {
        let bugs = vec![Bug("NoMembershipCheckOnReads")];
        let verdict = run(&Round { bugs, seed, ..Round::new(&[Fault::IsolateWarm]) });
        assert!(verdict.findings.broken().contains(&Claim::Fresh), "{verdict}");
    }
}

/// The disks and the file are sparse, so this shows that all of it can be addressed, and not how it
/// behaves when it is full of rows.
#[test]
#[ignore = "`make audit` runs it"]
fn the_largest_cluster_settles_for_3000_connections_beside_a_file_of_12_terabytes() {
    let _turn = TURN.lock();
    let options = Options { instances: 8, disks: 24, disk_size: 1 << 40, ..Options::default() };
    let cluster = Testbed::start(env!("CARGO_BIN_EXE_conclave"), options);
    cluster.succeed(["fs", "create", "history", "12TB"]);
    assert!(cluster.run(["fs", "write", "history", "11999999999997"], b"end").status.success());
    cluster
        .succeed("bench --accounts=20000 --connections=3000 --rate=1000 --duration=10s".split(' '));
    cluster.restart_everything();
    assert_eq!(cluster.succeed(["fs", "read", "history", "11999999999996", "4"]), "\0end");
    cluster.succeed(["bench", "--accounts=20000", "--steps=verify"]);
}
