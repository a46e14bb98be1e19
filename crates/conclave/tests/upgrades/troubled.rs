//! What release 0.6.0 stored only under faults and load. `make-troubled.sh` says what these disks have been through.

use conclave_fixtures::{Fixture, blocks_of};
use conclave_testbed::{Process, Testbed};

use crate::disks::{adopt_from, assert_opens_whole};
use crate::{assert_whole, launch_all, run_script, words_in_feed};

/// The codecs of the newest blocks that this disk has of any log, which a recovery must read.
fn last_codecs(cluster: &Testbed, disk: u16) -> Vec<u8> {
    let mut blocks = blocks_of(&cluster.disk_path(disk));
    blocks.retain(|(_, block)| block[4..6] == *b"L\x06");
    let number = |block: &[u8], at: usize| u64::from_le_bytes(*block[at..].first_chunk().unwrap());
    blocks.sort_by_key(|(_, it)| (it[6], number(it, 8), number(it, 16)));
    let logs = blocks.chunk_by(|one, other| one.1[6] == other.1[6]);
    logs.flat_map(|log| log.iter().rev().take(5).map(|(_, block)| block[56])).collect()
}

#[test]
fn dense_logs_suspended_votes_and_off_loaded_pages_are_recovered() {
    const DENSE: u8 = 2;
    let (fixture, cluster) = adopt_from("0.6.0", "troubled");
    assert!(last_codecs(&cluster, 3).contains(&DENSE));
    assert_opens_whole(&cluster, &fixture, "troubled");
    let is_written_back = || !cluster.succeed(["fs", "ls"]).contains("db/offload");
    cluster.await_until("the off-load file has gone", || is_written_back().then_some(()));
    cluster.restart_everything();
    cluster.succeed(["bench", "--quiet", "--accounts=200", "--steps=verify"]);
    cluster.succeed(["check"]);
}

#[test]
fn a_slot_sends_a_bulk_transaction_before_a_commit_that_overtook_it() {
    let (_fixture, cluster) = adopt_from("0.6.0", "troubled");
    launch_all(&cluster);
    assert_eq!(run_script(&cluster, "INSERT INTO vouchers VALUES ('fourth')"), "");
    let names = ["first", "second", "counted", "third", "fourth"];
    assert_eq!(words_in_feed(&cluster, &names), names[1..]);
}

/// The fixture's own script also accepts outcomes that have expired, which none does in an instance's first minute.
#[test]
fn the_outcomes_of_transactions_are_kept() {
    let (_fixture, cluster) = adopt_from("0.6.0", "killed");
    launch_all(&cluster);
    let outcomes = run_script(&cluster, "SELECT outcome, pg_xact_status(id) FROM asked ORDER BY 1");
    assert_eq!(outcomes, "aborted|aborted\ncommitted|committed\n");
}

#[test]
fn the_repair_of_two_disks_is_finished_in_a_database_that_was_named() {
    let (_fixture, cluster) = adopt_from("0.6.0", "repairing");
    (1..=4).map(Process::Disk).chain(cluster.instances()).for_each(|it| cluster.launch(it));
    cluster.await_all_serving();
    for disk in ["5", "6"] {
        cluster.succeed(["disks", "remove", disk, "--rate", "1GiB"]);
    }
    assert_whole(&cluster, &Fixture::unpack("0.4.1", "clean"), "clean");
}
