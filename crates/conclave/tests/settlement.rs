//! The main job from start to finish, driven by PostgreSQL's own clients.

use std::process::{Child, Command, Stdio};

use conclave_instance::status::{DiskState, Status};
use conclave_testbed::{Options, Process, Testbed};

const PROGRAM: &str = env!("CARGO_BIN_EXE_conclave");
const WORKLOAD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workload");
const ACCOUNTS: u64 = 1000;
const OPENING_BALANCE: u64 = 1_000_000_000_000;

/// Each pgbench settles this many payments.
const PAYMENTS: u64 = 4 * 50;

fn start(mut command: Command) -> Child {
    let piped = command.current_dir(WORKLOAD).stdout(Stdio::piped()).stderr(Stdio::piped());
    piped.spawn().expect("PostgreSQL's clients are installed")
}

fn finish(child: Child) -> Result<String, String> {
    let output = child.wait_with_output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap().trim().to_owned();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

fn psql(cluster: &Testbed, instance: u16, arguments: &[&str]) -> Result<String, String> {
    let mut command = cluster.client("psql", instance);
    command
        .args(["--no-psqlrc", "--no-align", "--tuples-only", "--set=ON_ERROR_STOP=1"])
        .args(arguments);
    finish(start(command))
}

fn open_accounts(cluster: &Testbed) {
    let accounts =
        format!("SELECT n, 'holder', {OPENING_BALANCE} FROM generate_series(1, {ACCOUNTS}) n");
    psql(
        cluster,
        1,
        &["--file=schema.sql", "--command", &format!("INSERT INTO accounts {accounts}")],
    )
    .unwrap();
}

/// Runs each form of the payment on a different instance, all at once.
fn settle(cluster: &Testbed) {
    let forms = [
        (1, "settle", "simple"),
        (2, "settle-pipeline", "prepared"),
        (3, "settle-interactive", "extended"),
    ];
    let runs = forms.map(|(instance, script, protocol)| {
        let options = format!(
            "--no-vacuum --file={script}.pgbench --protocol={protocol} --client=4 --transactions=50 \
             --define=accounts={ACCOUNTS} --define=skewed=1 --random-seed=rand --max-tries=100"
        );
        let mut command = cluster.client("pgbench", instance);
        command.args(options.split(' '));
        start(command)
    });
    for run in runs {
        let report = finish(run).unwrap();
        assert!(report.contains(&format!("processed: {PAYMENTS}/{PAYMENTS}")), "{report}");
    }
}

fn assert_books(cluster: &Testbed, instance: u16, transfers: u64) {
    let query = |sql| psql(cluster, instance, &["--command", sql]).unwrap();
    let (money, entries) = (ACCOUNTS * OPENING_BALANCE, 2 * transfers);
    assert_eq!(query("SELECT count(*) FROM transfers"), transfers.to_string());
    assert_eq!(query("SELECT count(*), sum(amount) FROM entries"), format!("{entries}|0"));
    assert_eq!(
        query("SELECT sum(balance), sum(entries) FROM accounts"),
        format!("{money}|{entries}")
    );
    cluster.succeed(["check"]);
}

#[test]
fn payments_survive_the_death_of_one_instance_and_of_every_process() {
    let cluster = Testbed::start(PROGRAM, Options::default());
    open_accounts(&cluster);
    settle(&cluster);
    cluster.kill(Process::Instance(1));
    cluster.await_serving(&[2, 3]);
    assert_books(&cluster, 2, 3 * PAYMENTS);

    cluster.launch(Process::Instance(1));
    cluster.await_all_serving();
    settle(&cluster);
    let everything = [cluster.disks(), cluster.instances()].concat();
    cluster.kill_all(&everything);
    everything.into_iter().for_each(|process| cluster.launch(process));
    cluster.await_all_serving();
    assert_books(&cluster, 3, 6 * PAYMENTS);
}

/// The transactions are then on the hub, holding rows or queued for them, and their clients are not.
#[test]
fn interactive_payments_outlive_the_hub() {
    let cluster = Testbed::start(PROGRAM, Options::default());
    open_accounts(&cluster);
    let hub =
        || cluster.status().instances.into_iter().find_map(|it| it.activity?.transactions.hub);
    let hub = cluster.await_until("there is a hub", hub).node.0;
    let others: Vec<u16> = (1..=3).filter(|&instance| instance != hub).collect();
    let runs = others.iter().map(|&instance| {
        let options = "--no-vacuum --file=settle-interactive.pgbench --protocol=prepared --client=20 \
             --transactions=50 --define=accounts=20 --define=skewed=1 --random-seed=rand --max-tries=100";
        let mut command = cluster.client("pgbench", instance);
        command.args(options.split(' '));
        start(command)
    });
    let runs: Vec<_> = runs.collect();
    cluster.await_until("some payments are settled", || {
        let count = psql(&cluster, others[0], &["--command=SELECT count(*) FROM transfers"]);
        (count.ok()?.parse::<u64>().ok()? > 700).then_some(())
    });
    cluster.kill(Process::Instance(hub));
    for run in runs {
        let report = finish(run).unwrap();
        assert!(report.contains("processed: 1000/1000"), "{report}");
    }
    assert_books(&cluster, others[0], 2000);
}

#[test]
fn with_tls_clients_can_verify_the_server_and_cannot_do_without() {
    let cluster = Testbed::start(PROGRAM, Options { tls: true, ..Options::default() });
    open_accounts(&cluster);
    settle(&cluster);
    assert!(cluster.terminate(Process::Instance(2)).success());
    cluster.await_serving(&[1, 3]);
    assert_books(&cluster, 1, 3 * PAYMENTS);

    let connect = |options: &str| psql(&cluster, 1, &["--command=SELECT 1", options]);
    let authority = cluster.directory().join("secrets/authority.pem");
    assert_eq!(
        connect(&format!("sslmode=verify-full sslrootcert={}", authority.display())),
        Ok("1".into())
    );
    assert!(connect("sslmode=disable").is_err());
    assert!(connect("password=guess").unwrap_err().contains("password authentication failed"));
}

#[test]
fn an_instance_that_is_cut_off_refuses_clients_until_it_has_rejoined() {
    let cluster = Testbed::start(PROGRAM, Options { cuttable: true, ..Options::default() });
    open_accounts(&cluster);
    cluster.isolate(Process::Instance(1));
    cluster.await_serving(&[2, 3]);
    psql(&cluster, 2, &["--command=CALL settle(1, 1, 1, 2, 100)"]).unwrap();
    assert!(psql(&cluster, 1, &["--command=SELECT balance FROM accounts WHERE id = 1"]).is_err());
    cluster.heal();
    cluster.await_all_serving();
    assert_books(&cluster, 1, 1);
}

/// Each delete merges thousands of leaves, so the next insert finds all its hints out of date.
#[test]
fn a_table_can_be_filled_through_one_instance_and_emptied_through_another() {
    let cluster = Testbed::start(PROGRAM, Options { instances: 2, ..Options::default() });
    let run = |instance, sql| psql(&cluster, instance, &["--command", sql]).unwrap();
    run(1, "CREATE TABLE t (id bigserial PRIMARY KEY, k uuid UNIQUE, pad text)");
    let fill = "INSERT INTO t (k, pad) SELECT gen_random_uuid(), repeat('x', 300) \
                FROM generate_series(1, 20000)";
    for _ in 0..5 {
        assert_eq!(run(1, fill), "INSERT 0 20000");
        assert_eq!(run(2, "DELETE FROM t"), "DELETE 20000");
    }
    cluster.succeed(["check"]);
}

#[test]
fn a_scrub_that_missed_a_disk_reads_it_when_it_is_back() {
    use std::os::unix::fs::FileExt;

    let cluster = Testbed::start(PROGRAM, Options { instances: 1, ..Options::default() });
    cluster.succeed(["fs", "create", "a", "4MiB"]);
    assert!(cluster.run(["fs", "write", "a", "0"], &[7; 4096]).status.success());
    let files: serde_json::Value =
        serde_json::from_str(&cluster.succeed(["fs", "ls", "--json"])).unwrap();
    let file = files.as_array().unwrap().iter().find(|file| file["name"] == "a").unwrap();
    let [disk, extent] = ["disk", "extent"].map(|it| file["extents"][0][1][it].as_u64().unwrap());
    let await_disk = |state| {
        let has_it = |status: &Status| status.disks[disk as usize - 1].state == state;
        cluster.await_status("the disk has come or gone", has_it);
    };
    kill_disk_for_the_instance(&cluster, disk as u16);
    await_disk(DiskState::Offline);
    let device = std::fs::File::options().write(true).open(cluster.disk_path(disk as u16));
    let extent_size = conclave_storage::Settings::default().extent_size;
    let start = conclave_disk::RESERVED_BYTES + extent * extent_size;
    device.unwrap().write_all_at(&[0xa5; 4096], start).unwrap();
    let partial = cluster.run(["scrub", "--rate", "1GiB"], b"");
    assert!(String::from_utf8_lossy(&partial.stdout).contains("its copies were left out"));
    assert_eq!(partial.status.code(), Some(1));

    cluster.succeed(["scrub", "--detach", "--rate", "1KiB"]);
    cluster.await_status("the file has been passed", |status| {
        status.scrub.iter().flat_map(|it| &it.running).any(|pass| pass.missed_copies)
    });
    cluster.launch(Process::Disk(disk as u16));
    await_disk(DiskState::Online);
    cluster.succeed(["scrub", "--rate", "1GiB"]);
    cluster.succeed(["check"]);
}

#[test]
fn a_scrub_fails_if_each_of_its_passes_has_missed_a_disk() {
    let cluster = Testbed::start(PROGRAM, Options { instances: 1, ..Options::default() });
    // Each pass lasts until it is hurried.
    cluster.succeed(["fs", "create", "a", "64MiB"]);
    let disk = cluster.status().disks.len() as u16;
    let await_disk = |state| {
        let has_it = |status: &Status| status.disks[disk as usize - 1].state == state;
        cluster.await_status("the disk has come or gone", has_it);
    };
    let await_pass = |number: u64, has_missed: bool| {
        cluster.await_status("the pass has come so far", |status| {
            let mut running = status.scrub.iter().flat_map(|it| &it.running);
            running.any(|pass| pass.number == number && (pass.missed_copies || !has_missed))
        });
    };
    let scrub = start(cluster.command(["scrub", "--rate", "1KiB"]));
    for number in 1..=3 {
        await_pass(number, false);
        kill_disk_for_the_instance(&cluster, disk);
        await_disk(DiskState::Offline);
        // A new rate ends the rest, and so brings a step.
        cluster.succeed(["scrub", "--detach", "--rate", "2KiB"]);
        await_pass(number, true);
        cluster.launch(Process::Disk(disk));
        await_disk(DiskState::Online);
        cluster.succeed(["scrub", "--detach", "--rate", "1GiB"]);
    }
    assert!(finish(scrub).unwrap_err().contains("a disk was away in each of 3 passes"));
}

#[test]
fn a_scrub_that_is_repeated_tells_of_all_its_repairs() {
    use std::os::unix::fs::FileExt;

    let cluster = Testbed::start(PROGRAM, Options { instances: 1, ..Options::default() });
    cluster.succeed(["fs", "create", "z", "4MiB"]);
    assert!(cluster.run(["fs", "write", "z", "0"], &[7; 4096]).status.success());
    let files: serde_json::Value =
        serde_json::from_str(&cluster.succeed(["fs", "ls", "--json"])).unwrap();
    let file = files.as_array().unwrap().iter().find(|file| file["name"] == "z").unwrap();
    let [disk, extent] = ["disk", "extent"].map(|it| file["extents"][0][1][it].as_u64().unwrap());
    let await_disk = |state| {
        let has_it = |status: &Status| status.disks[disk as usize - 1].state == state;
        cluster.await_status("the disk has come or gone", has_it);
    };
    kill_disk_for_the_instance(&cluster, disk as u16);
    await_disk(DiskState::Offline);
    cluster.succeed(["scrub", "--detach", "--rate", "1KiB"]);
    cluster.await_status("the disk has been missed", |status| {
        status.scrub.iter().flat_map(|it| &it.running).any(|pass| pass.missed_copies)
    });
    cluster.launch(Process::Disk(disk as u16));
    await_disk(DiskState::Online);
    let device = std::fs::File::options().write(true).open(cluster.disk_path(disk as u16));
    let extent_size = conclave_storage::Settings::default().extent_size;
    let start = conclave_disk::RESERVED_BYTES + extent * extent_size;
    device.unwrap().write_all_at(&[0xa5; 4096], start).unwrap();
    let pass: serde_json::Value =
        serde_json::from_str(&cluster.succeed(["scrub", "--rate", "1GiB", "--json"])).unwrap();
    assert!(pass["repaired"].as_u64() > Some(0), "{pass}");
}

#[test]
fn a_scrub_repairs_a_rotten_disk_beside_payments_and_outlives_its_control_node() {
    use std::os::unix::fs::FileExt;

    let cluster = Testbed::start(PROGRAM, Options::default());
    open_accounts(&cluster);
    settle(&cluster);
    cluster.restart_everything();
    cluster.await_all_serving();
    let files: serde_json::Value =
        serde_json::from_str(&cluster.succeed(["fs", "ls", "--json"])).unwrap();
    let pages = files.as_array().unwrap().iter().find(|file| file["name"] == "db/pages").unwrap();
    let copy = |index: usize, field| pages["extents"][0][index][field].as_u64().unwrap();
    let device =
        std::fs::File::options().write(true).open(cluster.disk_path(copy(1, "disk") as u16));
    let extent_size = conclave_storage::Settings::default().extent_size;
    let start = conclave_disk::RESERVED_BYTES + copy(1, "extent") * extent_size;
    device.unwrap().write_all_at(&vec![0xa5; extent_size as usize], start).unwrap();

    cluster.succeed(["scrub", "--detach", "--rate", "1KiB"]);
    let status = cluster.await_status("the first extent is mended", |status| {
        status.scrub.as_ref().is_some_and(|scrub| scrub.repaired_total > 0)
    });
    assert!(cluster.succeed(["status"]).contains("Scrubbing"));
    cluster.restart(Process::Instance(status.control.unwrap().0));
    cluster.await_all_serving();
    let scrub = self::start(cluster.command(["scrub"]));
    settle(&cluster);
    assert!(finish(scrub).unwrap().contains("0 beyond repair"));
    assert_eq!(cluster.status().scrub.unwrap().last.unwrap().number, 1);
    assert_books(&cluster, 1, 6 * PAYMENTS);
}

/// `status` reads the votes, so it can show a disk offline before the only instance knows of that.
fn kill_disk_for_the_instance(cluster: &Testbed, disk: u16) {
    let event = format!("disk {disk} went offline");
    let times = || cluster.log(Process::Instance(1)).matches(&event).count();
    let before = times();
    cluster.kill(Process::Disk(disk));
    cluster.await_until("the instance knows of it", || (times() > before).then_some(()));
}
