//! Several instances load one table at once, beside writers that keep it busy.

use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, join_all};

use super::{Charter, long_errand};
use crate::clients::Client;
use crate::deeds::Ticket;
use crate::errands::{Due, Errand, Trade};
use crate::session::Request;

/// With their index entries, enough to be sorted where they arrive. The flaws have this number too.
const ROWS: i64 = 20_000;

pub const LOADS: Charter = Charter {
    setup: "DROP TABLE IF EXISTS audit_loaded;
        CREATE TABLE audit_loaded (id bigint PRIMARY KEY, ticket bigint, line bigint, UNIQUE (ticket, line));
        INSERT INTO audit_loaded SELECT -g, 0, g FROM generate_series(1, 5000) g",
    tickets: Some("ticket FROM audit_loaded WHERE line + 0 = 0"),
    flaws: &[
        (
            "loads are torn, or have overwritten each other",
            "count(*) FROM (SELECT FROM audit_loaded WHERE id >= 0 GROUP BY ticket HAVING count(*) NOT IN (1, 20000)) torn",
        ),
        ("keys are there twice", "count(*) - count(DISTINCT id) FROM audit_loaded"),
    ],
    staff: |at| {
        let writers = (1..=4).map(|number| write(at(number)).boxed());
        writers.chain([load_together([at(1), at(2), at(3)], at(4)).boxed()]).collect()
    },
};

/// The keys of the three interleave. The first and the last share one, so only one of them may commit.
/// The rival inserts another key of each of those meanwhile, in every second turn.
async fn load_together(mut loaders: [Client; 3], mut rival: Client) {
    for turn in 0.. {
        if !rival.rest(Duration::from_secs(5)).await {
            return;
        }
        let id = |place, line| {
            (turn * ROWS + line) * 3 + if line == ROWS / 2 { place % 2 } else { place }
        };
        let loads = loaders.iter_mut().zip(0..).map(|(loader, place)| {
            let due = if place == 1 { Due::SuccessOrConflict } else { Due::AnyAnswer };
            load(loader, move |line| id(place, line), due)
        });
        let contest = async {
            for place in [0, 2] {
                if turn % 2 == 0 && rival.rest(Duration::from_millis(150)).await {
                    let what = "take a key of a load";
                    insert(&mut rival, |_| id(place, 1), what, Due::AnyAnswer).await;
                }
            }
        };
        join(join_all(loads), contest).await;
    }
}

async fn load(loader: &mut Client, id: impl Fn(i64) -> i64, due: Due) {
    let ticket = loader.next_ticket();
    let input =
        String::from_iter((0..ROWS).map(|line| format!("{}\t{ticket}\t{line}\n", id(line))));
    let errand = long_errand(Trade::Loads, "load beside other loads", due);
    let request = Request { input, ..Request::script("COPY audit_loaded FROM STDIN") };
    loader.run(Errand { ticket: Some(ticket), ..errand }, request).await;
    loader.move_on();
}

async fn write(mut client: Client) {
    while client.rest(Duration::from_millis(20)).await {
        insert(&mut client, |ticket| -5000 - ticket, "write beside loads", Due::Success).await;
    }
}

async fn insert(client: &mut Client, id: impl Fn(Ticket) -> i64, what: &'static str, due: Due) {
    let ticket = client.next_ticket();
    let sql = format!("INSERT INTO audit_loaded VALUES ({}, {ticket}, 0)", id(ticket));
    let errand = Errand { ticket: Some(ticket), ..long_errand(Trade::Loads, what, due) };
    client.run(errand, Request::script(sql)).await;
}
