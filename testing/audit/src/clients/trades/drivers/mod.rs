//! Applications on real drivers, which are judged by what they conclude, whatever was on the wire.
//!
//! Each is a process, and uses prepared statements. For a ticket it books step 1, and reads the tills three rows at a time.
//! Within savepoints it then books step 1 again and step 2, and moves cash. It skips what fails there, and commits.

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use futures::channel::mpsc;
use futures::{FutureExt, StreamExt};

use super::{Charter, errand};
use crate::Claim;
use crate::clients::Client;
use crate::errands::{Due, Errand, Trade};
use crate::record::{Form, Outcome, Work};

pub const DRIVERS: Charter = Charter {
    setup: "DROP TABLE IF EXISTS audit_bookings, audit_tills;
        CREATE TABLE audit_bookings (ticket bigint, step int, PRIMARY KEY (ticket, step));
        CREATE TABLE audit_tills (id int PRIMARY KEY, cash bigint);
        INSERT INTO audit_tills SELECT generate_series(0, 7), 0;
        CREATE OR REPLACE PROCEDURE audit_move_cash(p bigint) LANGUAGE plpgsql AS $$ BEGIN
            UPDATE audit_tills SET cash = cash - p WHERE id = p % 4;
            UPDATE audit_tills SET cash = cash + p WHERE id = p % 4 + 4;
        END $$",
    tickets: Some("ticket FROM audit_bookings WHERE step = 1"),
    flaws: &[
        ("cash has come or gone", "sum(cash)::bigint FROM audit_tills"),
        (
            "second steps lack their first",
            "count(*) FROM (SELECT FROM audit_bookings GROUP BY ticket HAVING min(step) > 1) it",
        ),
    ],
    staff: |at| {
        let tellers = [(1, PSYCOPG), (2, JDBC), (3, PSYCOPG), (4, JDBC)];
        tellers.map(|(number, driver)| tell(at(number), driver).boxed()).into()
    },
};

struct Driver {
    what: &'static str,
    command: &'static [&'static str],
}

const PSYCOPG: Driver = Driver {
    what: "book through psycopg",
    command: &["/usr/bin/python3", "-c", include_str!("teller.py")],
};

const JDBC: Driver = Driver {
    what: "book through JDBC",
    command: &[
        "java",
        "--class-path=/usr/share/java/postgresql.jar",
        concat!(env!("CARGO_MANIFEST_DIR"), "/src/clients/trades/drivers/Teller.java"),
    ],
};

/// Returns the lines that it prints too.
fn start(client: &Client, driver: &Driver) -> std::io::Result<(Child, mpsc::Receiver<String>)> {
    let target = &client.dialer.target;
    let address = &target.hosts[usize::from(client.instance - 1)];
    let (host, port) = address.rsplit_once(':').unwrap_or((address, "5432"));
    let mut child = Command::new(driver.command[0])
        .args(&driver.command[1..])
        .envs([("PGHOST", host), ("PGPORT", port), ("PGDATABASE", &target.database)])
        .envs([("PGUSER", &target.user), ("PGPASSWORD", &target.password)])
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()?;
    let (output, (mut sender, lines)) = (child.stdout.take().expect("a pipe"), mpsc::channel(1));
    let mut printed = BufReader::new(output).lines().map_while(Result::ok);
    std::thread::spawn(move || printed.try_for_each(|line| sender.try_send(line)));
    Ok((child, lines))
}

async fn tell(mut client: Client, driver: Driver) {
    let (crowd, what) = (client.crowd.clone(), driver.what);
    let (child, mut verdicts) = match start(&client, &driver) {
        Ok(started) => started,
        Err(error) => return crowd.object(Claim::Exercised, format!("cannot {what}: {error}")),
    };
    let mut child = scopeguard::guard(child, |mut it| _ = it.kill().and_then(|()| it.wait()));
    let mut has_committed = false;
    while client.rest(Duration::from_millis(100)).await {
        let (ticket, sent) = (client.next_ticket(), crowd.now());
        // One that has ended gives no verdict.
        _ = writeln!(child.stdin.as_mut().expect("a pipe"), "{ticket}");
        // It has about twenty round trips.
        let patience = crowd.patience_with(client.instance, 4 * crowd.load.patience);
        let verdict = patience.bear(&client.runtime, verdicts.next()).await;
        let verdict = verdict.map(|it| it.unwrap_or("the process has ended".into()));
        let outcome = match verdict.as_ref().map(|it| Vec::from_iter(it.splitn(3, ' '))).as_deref()
        {
            // It could not log in.
            Some(["absent"]) => continue,
            Some(["committed"]) => Outcome::Committed,
            Some(["abandoned"]) => Outcome::Abandoned,
            Some(["unknown"]) => Outcome::Unknown,
            Some(&["refused", code, message]) => {
                Outcome::Refused { code: code.into(), message: message.into() }
            }
            Some(_) => return crowd.object(Claim::Answered, format!("{what}: {verdict:?}")),
            None => Outcome::Unanswered,
        };
        has_committed |= outcome == Outcome::Committed;
        let errand = errand(Trade::Drivers, what, Due::SuccessOrConflict);
        let work = Work::Errand(Errand { ticket: Some(ticket), ..errand });
        client.note(Form::Interactive, sent, outcome, work);
        if verdict.is_none() {
            return;
        }
    }
    if !has_committed {
        crowd.object(
            Claim::Exercised,
            format!("nobody could {what} on instance {}", client.instance),
        );
    }
}
