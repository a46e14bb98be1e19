//! The main job on real processes: `conclave bench` settles payments, and the books verify.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use conclave_instance::config::Tuning;
use conclave_instance::status::Status;
use conclave_testbed::{Options, Process, Testbed};
use serde_json::Value;

const PROGRAM: &str = env!("CARGO_BIN_EXE_conclave");

/// Runs the bench, and calls `meanwhile` once transfers are being settled. Returns its results,
/// after checking that the books verified and that the cluster is sound.
fn bench(testbed: &Testbed, flags: &str, meanwhile: impl FnOnce()) -> Value {
    let results = testbed.directory().join("results.json");
    let mut command = testbed.command(["bench", "--warmup", "0s"]);
    if !flags.contains("--connections") {
        command.args(["--connections", "30"]);
    }
    command
        .arg("--json")
        .arg(&results)
        .args(flags.split(' '))
        .stdout(Stdio::piped())
        .stderr(Stdio::piped());
    let mut child = command.spawn().unwrap();
    let (mut meanwhile, mut progress) = (Some(meanwhile), String::new());
    for line in BufReader::new(child.stderr.take().unwrap()).lines().map(Result::unwrap) {
        if let Some(meanwhile) = meanwhile.take_if(|_| line.contains(" settled")) {
            meanwhile();
        }
        progress += &(line + "\n");
    }
    let output = child.wait_with_output().unwrap();
    assert!(output.status.success(), "{progress}{}", String::from_utf8_lossy(&output.stdout));
    let results: Value = serde_json::from_slice(&std::fs::read(results).unwrap()).unwrap();
    assert_eq!(results["books"]["verified"], true);
    assert!(results["run"]["counts"]["settled"].as_u64() > Some(0), "{progress}");
    testbed.await_all_serving();
    testbed.succeed(["check"]);
    testbed.assert_no_crash();
    results
}

#[test]
fn the_books_verify_in_every_form_of_the_full_mix() {
    let testbed = Testbed::start(PROGRAM, Options { tls: true, ..Options::default() });
    let cases = ["customers", "even", "banks", "customers"];
    for (form, case) in ["procedure", "pipeline", "message", "interactive"].iter().zip(cases) {
        let ledger = format!("--case {case} --accounts 2000 --history 3000");
        bench(&testbed, &format!("{ledger} --form {form} --full-mix --duration 2s"), || ());
    }
}

#[test]
fn the_books_verify_on_other_ledgers_and_with_other_traffic() {
    let testbed = Testbed::start(PROGRAM, Options::default());
    let traffic = ["--popular-sets 3", "--drift 100", "--rate 500 --bursts 4", "--case even"];
    let ledgers = ["uuid", "text", "serial", "wide", "functions", "triggers", "with", "legs"];
    for (ledger, traffic) in ledgers.iter().zip(traffic.iter().cycle()) {
        let ledger = format!("--ledger ../../workload/ledgers/{ledger}.sql --accounts 2000");
        bench(&testbed, &format!("{ledger} {traffic} --duration 1s"), || ());
    }
}

#[test]
fn the_books_verify_with_rising_keys_on_a_history() {
    let testbed = Testbed::start(PROGRAM, Options::default());
    for traffic in
        ["--full-mix", "--pipeline 8 --batch 3", "--case tenants --pipeline 8 --full-mix"]
    {
        let flags = "--rising-keys --accounts 2000 --history 3000 --threads 3 --duration 1s";
        bench(&testbed, &format!("{flags} {traffic}"), || ());
    }
    testbed.succeed(
        "bench --accounts 2000 --rising-keys --connections 7 --warmup 0s --duration 1s".split(' '),
    );
    let banks = "SELECT count(DISTINCT bank), max(bank) FROM transfers";
    assert_eq!(testbed.client("psql", 1).args(["-Atc", banks]).output().unwrap().stdout, b"7|6\n");
}

/// Each ledger of `set` replaces the one before, and gets payments, reads, overdrafts and duplicates.
fn the_books_verify_on_each_ledger_of(set: &str) {
    let testbed = Testbed::start(PROGRAM, Options::default());
    let files = std::fs::read_dir(format!("../../workload/ledgers/{set}")).unwrap();
    let mut files = Vec::from_iter(files.map(|file| file.unwrap().path()));
    files.sort();
    assert_eq!(files.len(), 10);
    for file in files {
        let traffic =
            "--case banks --accounts 200 --rising-keys --full-mix --connections 6 --pipeline 4";
        let flags = format!("--ledger {} {traffic} --duration 1500ms", file.display());
        let results = bench(&testbed, &flags, || ());
        assert!(results["books"]["own_checks"].as_u64() > Some(0), "{file:?}");
    }
}

#[test]
fn the_books_verify_on_the_tuning_ledgers() {
    the_books_verify_on_each_ledger_of("tuning");
}

#[test]
fn the_books_verify_on_the_held_back_ledgers() {
    the_books_verify_on_each_ledger_of("held-back");
}

#[test]
fn a_fault_in_another_table_of_a_ledger_voids_its_books() {
    let testbed = Testbed::start(PROGRAM, Options { instances: 1, ..Options::default() });
    let ledger = "--case banks --ledger ../../workload/ledgers/tuning/outbox.sql";
    bench(&testbed, &format!("{ledger} --connections 2 --duration 1s"), || ());
    let lose = "DELETE FROM bench_app.outbox WHERE id = (SELECT min(id) FROM bench_app.outbox)";
    assert!(testbed.client("psql", 1).args(["-c", lose]).output().unwrap().status.success());
    let output = testbed.run(format!("bench --steps verify {ledger}").split(' '), &[]);
    let told = String::from_utf8_lossy(&output.stdout);
    assert!(!output.status.success() && told.contains("PROBLEM    events: "), "{told}");
}

#[test]
fn the_books_of_several_ledgers_and_of_tenants_verify() {
    let testbed = Testbed::start(PROGRAM, Options::default());
    for case in [
        "ledgers --full-mix --pipeline 4",
        "ledgers --apart --batch 2",
        "ledgers --form message --only 2-3",
        "tenants --crossing 10 --full-mix",
        "tenants --crossing 3 --apart --pipeline 4 --connections 128",
    ] {
        bench(
            &testbed,
            &format!("--case {case} --accounts 2000 --history 3000 --duration 1s"),
            || (),
        );
    }
}

#[test]
fn pipelines_and_batches_are_resent_after_an_instance_is_killed() {
    let testbed = Testbed::start(PROGRAM, Options::default());
    for traffic in ["--pipeline 50", "--pipeline 3 --batch 4"] {
        let flags = format!("--case even --accounts 20000 --duration 3s {traffic}");
        let results = bench(&testbed, &flags, || {
            testbed.kill(Process::Instance(1));
            testbed.await_serving(&[2, 3]);
            testbed.launch(Process::Instance(1));
        });
        assert!(results["run"]["counts"]["resent"].as_u64() > Some(10));
    }
}

#[test]
fn the_books_are_checked_against_what_other_machines_were_told() {
    let testbed = Testbed::start(PROGRAM, Options::default());
    let line = |text: &str| Vec::from_iter(text.split(' ').map(String::from));
    let load = line("bench --case banks --steps load");
    testbed.succeed(&load);
    let files = [("a", "--drift 50"), ("b", "--full-mix")].map(|(name, traffic)| {
        let file = testbed.scratch_path(name).display().to_string();
        let flags = format!("--connections 6 --warmup 0s --duration 1s {traffic} --json {file}");
        testbed.succeed(line(&format!("bench --case banks --steps run {flags}")));
        file
    });
    let verify =
        line(&format!("bench --case banks --steps verify --acknowledged {}", files.join(" ")));
    testbed.succeed(&verify);
    testbed.succeed(&load);
    let told = String::from_utf8(testbed.run(&verify, &[]).stdout).unwrap();
    assert!(told.contains("acknowledged transfers are not there"), "{told}");
}

#[test]
fn the_books_verify_after_an_instance_is_killed_under_load() {
    let testbed = Testbed::start(PROGRAM, Options::default());
    let results = bench(&testbed, "--case banks --duration 6s", || {
        testbed.kill(Process::Instance(1));
        testbed.await_serving(&[2, 3]);
        testbed.launch(Process::Instance(1));
    });
    assert!(results["run"]["counts"]["resent"].as_u64() > Some(0));
}

#[test]
fn the_books_verify_after_every_process_is_killed_with_data_far_beyond_the_caches() {
    let testbed = Testbed::start(PROGRAM, Options { cache: 8 << 20, ..Options::default() });
    let everything = [testbed.instances(), testbed.disks()].concat();
    bench(&testbed, "--case even --accounts 100000 --history 400000 --duration 6s", || {
        testbed.kill_all(&everything);
        everything.iter().for_each(|&process| testbed.launch(process));
    });
}

#[test]
fn the_books_verify_after_an_origin_and_then_the_hub_are_killed() {
    let tuning = Tuning { always_spread: Some(true), ..Tuning::default() };
    let testbed = Testbed::start(PROGRAM, Options { cache: 8 << 20, tuning, ..Options::default() });
    let hub_in_use = |status: Status| {
        let all = status.instances.into_iter().filter_map(|it| Some(it.activity?.transactions));
        all.filter(|it| it.forwarded > 200).find_map(|it| Some(it.hub?.node.0))
    };
    bench(&testbed, "--case customers --accounts 50000 --history 200000 --duration 12s", || {
        let hub = testbed.await_until("work is forwarded", || hub_in_use(testbed.status()));
        for victim in [hub % 3 + 1, hub] {
            testbed.restart(Process::Instance(victim));
            testbed.await_all_serving();
        }
    });
}

#[test]
fn the_bench_drops_no_ledger_but_its_own() {
    let testbed = Testbed::start(PROGRAM, Options { instances: 1, ..Options::default() });
    let sql = |sql| testbed.client("psql", 1).args(["-Atc", sql]).output().unwrap();
    assert!(sql("CREATE TABLE entries (id int); INSERT INTO entries VALUES (7)").status.success());
    for _ in 0..2 {
        let output = testbed.run(["bench", "--case", "banks"], &[]);
        assert!(String::from_utf8_lossy(&output.stderr).contains("no bench made it"), "{output:?}");
    }
    assert_eq!(sql("SELECT id FROM entries").stdout, b"7\n");
}

#[test]
fn nor_one_that_has_replaced_its_own() {
    let testbed = Testbed::start(PROGRAM, Options { instances: 1, ..Options::default() });
    let sql = |sql| testbed.client("psql", 1).args(["-Atc", sql]).output().unwrap();
    let load = ["bench", "--accounts=100", "--steps=load"];
    let wallets = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workload/ledgers/wallets.sql");
    testbed.succeed(load.into_iter().chain(["--ledger", wallets]));
    (0..2).for_each(|_| drop(testbed.succeed(load)));
    let replace = "DROP TABLE entries; CREATE TABLE entries AS SELECT 7 AS id";
    assert!(sql(replace).status.success());
    assert!(String::from_utf8_lossy(&testbed.run(load, &[]).stderr).contains("no bench made it"));
    assert_eq!(sql("SELECT id, accounts FROM entries, bench_ledger").stdout, b"7|100\n");
}

#[test]
fn no_outcome_is_unknown_while_instances_are_restarted_removed_and_added() {
    let testbed = Testbed::start(PROGRAM, Options::default());
    let results =
        bench(&testbed, "--accounts 20000 --rate 1000 --duration 12s --patience 60s", || {
            testbed.restart_in_turn();
            testbed.remove_instance(2);
            assert!(!testbed.succeed(["fs", "ls"]).contains("db/redo-2"));
            testbed.add_instance(2);
        });
    assert_eq!(results["run"]["counts"]["resent"], 0);
}

#[test]
fn a_ledger_is_loaded_and_verified_in_shares() {
    let testbed = Testbed::start(PROGRAM, Options::default());
    let run = |text: &str| String::from_utf8(testbed.run(text.split(' '), &[]).stdout).unwrap();
    let load =
        |share| run(&format!("bench --case banks --history 3000 --steps load --share {share}/2"));
    let verify = |shares: [u8; 2]| {
        let files = shares.map(|share| {
            let file = testbed.scratch_path(&share.to_string()).display().to_string();
            run(&format!("bench --case banks --steps verify --share {share}/2 --json {file}"));
            file
        });
        run(&format!("bench --merge {}", files.join(" ")))
    };
    load(1);
    assert!(verify([1, 2]).contains("WRONG"));
    load(2);
    assert!(verify([1, 2]).contains("verified: 3,000 transfers"));
    assert!(verify([2, 2]).contains("not the whole ledger"));
}

#[test]
fn a_dated_history_verifies_only_if_exactly_the_stated_days_are_retired() {
    let testbed = Testbed::start(PROGRAM, Options::default());
    let run = |text: &str| String::from_utf8(testbed.run(text.split(' '), &[]).stdout).unwrap();
    let loaded = run("bench --accounts 3000 --history 4000 --dated --steps load,verify");
    assert!(loaded.contains("verified: 4,000 transfers"), "{loaded}");
    let retire = |table: &str| {
        let sql = format!("ALTER TABLE {table} SET (retain_from = '2020-01-11 00:00+00')");
        assert!(testbed.client("psql", 1).args(["-Xqc", &sql]).status().unwrap().success());
    };
    let verify = |days: u8| run(&format!("bench --steps verify --retired {days}"));
    retire("transfers");
    assert!(verify(10).contains("3000 transfers have 8000 entries"));
    retire("entries");
    assert!(verify(10).contains("verified: 3,000 transfers"));
    assert!(verify(9).contains("100 acknowledged transfers are not there"));
    assert!(verify(11).contains("retired Transfer"));
    bench(&testbed, "--steps run,verify --retired 10 --full-mix --duration 1s", || ());
}
