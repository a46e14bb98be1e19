//! The run under table locks is the last, and makes no round trip for each row.

use std::time::Duration;

use conclave_runtime::Bug;
use conclave_session::Settings;
use conclave_simulator::{NetworkPath, World, catch_bug_by, simulate};

use super::{fill, start, start_with};
use crate::connect;

const ACCOUNTS: i32 = 1500;

fn schema() -> String {
    "CREATE TABLE accounts (id int PRIMARY KEY, balance int);
    CREATE TABLE closings (day int, id int, balance int, PRIMARY KEY (day, id));"
        .to_owned()
        + &fill("accounts", "g, 10", 1, ACCOUNTS)
        + &fill("closings", "0, g, 10", 1, ACCOUNTS)
}

fn payment(world: &World) -> String {
    let [from, to] = [(); 2].map(|()| world.random_in(1..ACCOUNTS as u64));
    format!(
        "UPDATE accounts SET balance = balance - 1 WHERE id = {from};
        UPDATE accounts SET balance = balance + 1 WHERE id = {to}"
    )
}

/// The first statement locks the table, but only against writers.
#[test]
fn a_summary_of_a_busy_table_commits_whatever_has_locked_its_own_before() {
    for first in ["DELETE FROM closings", "LOCK closings", "LOCK closings IN SHARE MODE"] {
        simulate(0..2, move |world| async move {
            let cluster = start(&world).await;
            let (mut payer, mut clerk) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
            payer.run(&schema()).await;
            let pay = async {
                loop {
                    payer.run(&payment(&world)).await;
                }
            };
            let summary = format!("{first}; INSERT INTO closings SELECT 1, * FROM accounts");
            let close = world.within(Duration::from_secs(60), clerk.query(&summary));
            tokio::select! {
                biased;
                outcome = close => assert_eq!(outcome.err(), None, "{first}"),
                () = pay => {}
            }
            let total = clerk.run("SELECT sum(balance) FROM closings WHERE day = 1").await;
            assert_eq!(total, (10 * ACCOUNTS).to_string());
        });
    }
}

async fn look_up_each_account(world: World) {
    let cluster = start_with(&world, Settings::default(), Default::default()).await;
    world.configure(|settings| settings.buggify = false);
    let (mut payer, mut clerk) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
    payer.run(&schema()).await;
    let begin = ["BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY", "BEGIN; LOCK accounts"];
    let is_report = world.seed().is_multiple_of(2);
    clerk.run(&format!("{}; SELECT count(*) FROM accounts", begin[usize::from(!is_report)])).await;
    for _ in (0..100).filter(|_| is_report) {
        payer.run(&payment(&world)).await;
    }
    let (before, _) = world.carried(NetworkPath::Mesh);
    let order = ["i", "n + 1 - i", "i * 7 % n + 1"][world.seed() as usize / 2 % 3];
    let look_up = format!(
        "DO $$ DECLARE n int := {ACCOUNTS}; BEGIN FOR i IN 1..n LOOP
            ASSERT (SELECT balance FROM accounts WHERE id = {order}) = 10;
        END LOOP; END $$"
    );
    clerk.run(&look_up).await;
    let packets = world.carried(NetworkPath::Mesh).0 - before;
    assert!(packets < ACCOUNTS as u64 / 3, "the rows cost {packets} packets");
}

#[test]
fn open_reports_that_have_looked_up_many_rows_take_no_room_from_writers() {
    simulate(0..1, |world| async move {
        let below = conclave_transaction::Settings {
            transaction_memory_bytes: 1 << 20,
            ..Default::default()
        };
        let cluster = start_with(&world, Settings::default(), below).await;
        let mut writer = connect(&cluster, 1).await;
        writer.run("CREATE TABLE notes (id int PRIMARY KEY, pad text)").await;
        for first in (0..1500).step_by(100) {
            writer.run(&fill("notes", "g, repeat('x', 900)", first, first + 99)).await;
        }
        let pad = "(SELECT length(pad) FROM notes WHERE id = k)";
        let mut reports = Vec::new();
        for _ in 0..4 {
            let mut report = connect(&cluster, 1).await;
            report.run("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY").await;
            let total =
                report.run(&format!("SELECT sum({pad}) FROM generate_series(0, 1499) k")).await;
            assert_eq!(total, "1350000");
            reports.push(report);
        }
        writer.run(&fill("notes", "-g, repeat('x', 900)", 1, 300)).await;
    })
    .assert_reached(&["snapshot: a window was fetched"]);
}

#[test]
fn a_snapshots_lookups_share_their_round_trips() {
    simulate(0..6, look_up_each_account).assert_reached(&["snapshot: a window was fetched"]);
    for seed in 0..2 {
        let seeds = seed..seed + 1;
        catch_bug_by(Bug("ReadsFetchNoWindows"), &["the rows cost"], seeds, look_up_each_account);
    }
}
