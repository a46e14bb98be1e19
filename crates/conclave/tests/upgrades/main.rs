//! What earlier releases stored opens whole in this one.

mod backups;
mod disks;
mod former_meanings;
mod readers;
mod stored_texts;
mod troubled;

use std::fs::{self, File};

use conclave_fixtures::{CLERK, Fixture};
use conclave_testbed::Testbed;

const PROGRAM: &str = env!("CARGO_BIN_EXE_conclave");

/// The running `cluster` is sound, has the contents that were recorded as `name`, and settles payments.
fn assert_whole(cluster: &Testbed, fixture: &Fixture, name: &str) {
    cluster.succeed(["check"]);
    let logs_in = |user: &str, password: &str| {
        let mut psql = cluster.client("psql", 1);
        psql.envs([("PGUSER", user), ("PGPASSWORD", password)]).args(["-Xc", "SELECT 1"]);
        psql.output().expect("PostgreSQL's clients are installed").status.success()
    };
    assert!(logs_in(CLERK.0, CLERK.1) && !logs_in(CLERK.0, "ink") && !logs_in("retired", "ink"));

    let (found, recorded) = (run_script(cluster, &fixture.script()), fixture.answers(name));
    for (number, (found, recorded)) in (1..).zip(found.lines().zip(recorded.lines())) {
        assert_eq!(found, recorded, "line {number} of {name}.txt");
    }
    assert_eq!(found, recorded);

    let bench = "bench --quiet --accounts=200 --connections=4 --rate=200 --warmup=0s --duration=1s";
    cluster.succeed(bench.split(' ').chain(["--steps=run,verify"]));
    cluster.succeed(["check"]);
}

/// What `psql` prints, with only the SQLSTATEs of errors.
fn run_script(cluster: &Testbed, script: &str) -> String {
    let [input, output] = ["script.sql", "answers.txt"].map(|name| cluster.scratch_path(name));
    fs::write(&input, script).unwrap();
    let (mut psql, answers) = (cluster.client("psql", 1), File::create(&output).unwrap());
    psql.args(["-XqAt", "--set=VERBOSITY=sqlstate"]).stdin(File::open(input).unwrap());
    psql.stdout(answers.try_clone().unwrap()).stderr(answers).status().unwrap();
    fs::read_to_string(output).unwrap()
}

fn launch_all(cluster: &Testbed) {
    let all = [cluster.disks(), cluster.instances()].concat();
    all.into_iter().filter(|&it| cluster.pid(it).is_none()).for_each(|it| cluster.launch(it));
    cluster.await_all_serving();
}

/// Those of `words` that the slot and publication `vouchers` have yet to send, in the feed's order.
fn words_in_feed<'a>(cluster: &Testbed, words: &[&'a str]) -> Vec<&'a str> {
    let end = run_script(cluster, "SELECT pg_current_wal_lsn()");
    let mut client = cluster.client("pg_recvlogical", 1);
    client.args(["--dbname=conclave", "--slot=vouchers", "--start", "--no-loop", "--file=-"]);
    client.args(["-o", "proto_version=1", "-o", "publication_names=vouchers"]);
    let output = client.args(["--endpos", end.trim()]).output().unwrap();
    let feed = String::from_utf8_lossy(&output.stdout);
    let places = |&word: &&'a str| feed.match_indices(word).map(move |(place, _)| (place, word));
    let mut sent = Vec::from_iter(words.iter().flat_map(places));
    sent.sort_unstable();
    sent.into_iter().map(|(_, word)| word).collect()
}
