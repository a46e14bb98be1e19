//! A primary and its standby cluster as real processes, under settlement load and kills.

#![allow(clippy::disallowed_methods, reason = "this drives real processes in real time")]

use std::process::Stdio;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use conclave_testbed::{Options, Process, Testbed};

const PROGRAM: &str = env!("CARGO_BIN_EXE_conclave");
const BENCH: &str = "bench --quiet --accounts=2000 --connections=6";
const TICKET: &str = "INSERT INTO tickets DEFAULT VALUES RETURNING id";

fn bench(cluster: &Testbed, more: &str) -> std::process::Command {
    let mut command = cluster.command(BENCH.split(' ').chain(more.split(' ')));
    command.stdout(Stdio::null());
    command
}

/// What `psql` prints, or else the SQLSTATE.
fn answer(mut psql: std::process::Command, sql: &str) -> Result<String, String> {
    let output = psql.args(["-XqAt", "--set=VERBOSITY=sqlstate", "-c", sql]).output().unwrap();
    let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).trim().to_owned();
    if output.status.success() { Ok(text(&output.stdout)) } else { Err(text(&output.stderr)) }
}

/// Through whichever instance of either cluster libpq finds to be a primary's.
fn draw_ticket(clusters: [&Testbed; 2]) -> Option<String> {
    let addresses = || clusters.iter().flat_map(|it| [1, 2].map(|id| it.sql_address(id)));
    let mut psql = clusters[0].client("psql", 1);
    psql.env("PGHOST", Vec::from_iter(addresses().map(|it| it.host.clone())).join(","));
    psql.env("PGPORT", Vec::from_iter(addresses().map(|it| it.port.to_string())).join(","));
    psql.envs([
        ("PGUSER", "clerk"),
        ("PGPASSWORD", "quill"),
        ("PGTARGETSESSIONATTRS", "read-write"),
    ]);
    answer(psql, TICKET).ok()
}

fn start_both() -> (Testbed, Testbed) {
    let first = Testbed::start(PROGRAM, Options { disks: 4, ..Options::default() });
    assert!(bench(&first, "--steps=load").status().unwrap().success());
    let schema =
        "CREATE TABLE tickets (id serial PRIMARY KEY); CREATE ROLE clerk LOGIN PASSWORD 'quill';
        GRANT ALL ON tickets TO clerk; GRANT ALL ON SEQUENCE tickets_id_seq TO clerk";
    answer(first.client("psql", 1), schema).unwrap();
    let mut payments = bench(&first, "--steps=run --rate=500 --duration=3s").spawn().unwrap();
    let second =
        first.create_standby(Options { instances: 2, disks: 3, tls: true, ..Options::default() });
    assert!(payments.wait().unwrap().success());
    (first, second)
}

#[test]
fn switchovers_there_and_back_lose_nothing_though_processes_and_commands_are_killed() {
    let ((first, second), tickets) = (&start_both(), Mutex::new(Vec::new()));
    let is_over = AtomicBool::new(false);
    let await_tickets = || {
        let count = tickets.lock().unwrap().len();
        first.await_until("tickets are drawn", || {
            (tickets.lock().unwrap().len() > count + 3).then_some(())
        });
    };
    thread::scope(|scope| {
        let _ending = scopeguard::guard((), |()| is_over.store(true, Ordering::Relaxed));
        scope.spawn(|| {
            while !is_over.load(Ordering::Relaxed) {
                let ticket = draw_ticket([first, second]);
                tickets.lock().unwrap().extend(ticket);
            }
        });
        for (old, new) in [(first, second), (second, first)] {
            let mut payments = bench(old, "--steps=run --rate=1000 --duration=6s").spawn().unwrap();
            for cluster in [new, old] {
                let _relay = first.start_standby_command("follow", second);
                await_tickets();
                cluster.restart(Process::Instance(cluster.await_all_serving().control.unwrap().0));
            }
            let _relay = first.start_standby_command("follow", second);
            drop([old, new].map(Testbed::await_all_serving));
            assert!(new.standby_command("compare", old).unwrap().contains("Differences: 0"));
            payments.wait().unwrap();

            let interrupted = new.start_standby_command("switchover", old);
            old.await_status("it is demoted", |it| {
                it.role != Some(conclave_cluster::Role::Primary)
            });
            drop(interrupted);
            new.await_until("the switchover is finished", || {
                new.standby_command("switchover", old).ok()
            });
            await_tickets();
            assert!(bench(new, "--steps=verify").status().unwrap().success());
            let is_following = |it: &conclave_instance::status::Status| {
                it.all_serve() && it.standby_through.is_some()
            };
            old.await_status("the old primary follows", is_following);
        }
    });
    second.standby_command("compare", first).unwrap();
    for cluster in [first, second] {
        cluster.await_all_serving();
        let stored = answer(cluster.client("psql", 2), "TABLE tickets").unwrap();
        assert!(tickets.lock().unwrap().iter().all(|it| stored.lines().any(|line| line == it)));
        cluster.succeed(["check"]);
    }
}

#[test]
fn a_standby_can_be_read_and_dumped_and_is_promoted_only_when_the_loss_is_accepted() {
    let (first, second) = &start_both();
    let (relay, sql) = (second.start_standby_command("follow", first), |sql| {
        answer(second.client("psql", 2), sql)
    });
    let ticket = draw_ticket([second, first]).unwrap();
    second
        .await_until("the ticket arrives", || sql("TABLE tickets").ok().filter(|it| *it == ticket));
    let role = "SELECT pg_is_in_recovery(), current_setting('in_hot_standby'), current_setting('transaction_read_only')";
    assert_eq!(sql(role).unwrap(), "t|on|on");
    assert_eq!(
        [TICKET, "BEGIN READ WRITE"].map(|it| sql(it).unwrap_err()),
        ["ERROR:  25006", "ERROR:  0A000"]
    );
    let dump = second.client("pg_dump", 1).output().unwrap();
    assert!(dump.status.success(), "{}", String::from_utf8_lossy(&dump.stderr));
    assert!(second.succeed(["status"]).contains("This cluster is a standby, and"));
    assert!(first.succeed(["status"]).contains("The standby cluster"));
    let metrics =
        second.get(Process::Instance(second.status().control.unwrap().0), "/metrics").unwrap().1;
    assert!(
        metrics.lines().any(|it| it.contains("role=\"standby\"") && it.ends_with(" 1")),
        "{metrics}"
    );
    let refusal = second.run(["backup".as_ref(), second.scratch_path("other").as_os_str()], &[]);
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("back up the primary"));

    drop(relay);
    draw_ticket([second, first]).unwrap();
    first.kill_all(&[first.instances(), first.disks()].concat());
    let warning = second.run(["standby", "promote"], &[]);
    assert!(
        warning.status.code() == Some(1)
            && String::from_utf8_lossy(&warning.stdout).contains("every commit up to")
    );
    assert_eq!(sql(role).unwrap(), "t|on|on");
    second.succeed(["standby", "promote", "--accept-loss"]);
    second.await_until("it takes writes", || sql(role).ok().filter(|it| it == "f|off|off"));
    assert_eq!(sql("TABLE tickets").unwrap(), ticket);
    assert!(
        bench(second, "--steps=run,verify --rate=500 --duration=1s").status().unwrap().success()
    );

    first.restart_everything();
    for command in ["follow", "switchover", "compare"] {
        assert!(first.standby_command(command, second).unwrap_err().contains("standby of"));
    }
    first.succeed(["standby", "forget", &second.config().id.to_string()]);
    assert!(!first.succeed(["status"]).contains("The standby cluster"));
}

#[test]
fn a_replication_slot_gets_the_last_commits_before_a_switchover_and_is_then_lost() {
    const CREATE: &str =
        "SELECT slot_name FROM pg_create_logical_replication_slot('s', 'pgoutput')";
    const DROP: &str = "SELECT pg_drop_replication_slot('s')";
    let ((first, second), sql) =
        (&start_both(), |cluster: &Testbed, sql| answer(cluster.client("psql", 1), sql));
    sql(first, "CREATE TABLE words (word text); CREATE PUBLICATION p FOR TABLE words").unwrap();
    sql(first, CREATE).unwrap();
    let arguments =
        "-d conclave -S s --start --no-loop -f - -o proto_version=1 -o publication_names=p";
    let client = first
        .client("pg_recvlogical", 2)
        .args(arguments.split(' '))
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    first.await_until("the slot is read", || {
        sql(first, "SELECT active FROM pg_replication_slots").ok().filter(|it| it == "t")
    });
    sql(first, "INSERT INTO words VALUES ('farewell')").unwrap();
    second.standby_command("switchover", first).unwrap();
    assert!(
        String::from_utf8_lossy(&client.wait_with_output().unwrap().stdout).contains("farewell")
    );

    let _relay = first.start_standby_command("follow", second);
    let is_missed =
        || String::from_utf8_lossy(&first.run(["status"], &[]).stdout).contains("slot s is lost");
    first.await_until("the slot is missed", || is_missed().then_some(()));
    first.await_until("it refuses", || sql(first, DROP).err().filter(|it| it == "ERROR:  25006"));
    assert_eq!(sql(second, "SELECT wal_status FROM pg_replication_slots").unwrap(), "lost");
    drop([DROP, CREATE].map(|it| sql(second, it).unwrap()));
    first.await_until("the slot is forgotten", || (!is_missed()).then_some(()));
    assert!(second.standby_command("compare", first).unwrap().contains("Differences: 0"));
}
