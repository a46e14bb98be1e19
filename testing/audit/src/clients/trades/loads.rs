//! Several instances load one table at once, beside a writer that keeps it busy.

use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;

use super::{Charter, long_errand};
use crate::clients::Client;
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
            "count(*) FROM (SELECT FROM audit_loaded WHERE id >= 0 GROUP BY ticket HAVING count(*) <> 20000) torn",
        ),
        ("keys are there twice", "count(*) - count(DISTINCT id) FROM audit_loaded"),
    ],
    staff: |at| vec![load_together([at(1), at(2), at(3)]).boxed(), write(at(4)).boxed()],
};

/// The keys of the three interleave. The first and the last share one, so only one of them may commit.
async fn load_together(mut loaders: [Client; 3]) {
    for turn in 0.. {
        if !loaders[0].rest(Duration::from_secs(8)).await {
            return;
        }
        let loads = loaders.iter_mut().zip(0..).map(|(loader, place)| {
            let id = move |line| {
                (turn * ROWS + line) * 3 + if line == ROWS / 2 { place % 2 } else { place }
            };
            load(loader, id, if place == 1 { Due::SuccessOrConflict } else { Due::AnyAnswer })
        });
        join_all(loads).await;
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
        let ticket = client.next_ticket();
        let sql = format!("INSERT INTO audit_loaded VALUES (-5000 - {ticket}, {ticket}, 0)");
        let errand = long_errand(Trade::Loads, "write beside loads", Due::Success);
        client.run(Errand { ticket: Some(ticket), ..errand }, Request::script(sql)).await;
    }
}
