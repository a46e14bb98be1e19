//! Drawn sequences of the protocol's messages, with cancels, against PostgreSQL.

use crate::Comparison;
use crate::peer::*;
use crate::random::{Random, rounds};

const SCHEMA: &str = "
    create table t (k int primary key, n int check (n >= 0));
    create table e (k int references t on delete cascade deferrable initially deferred);
    create procedure book(inout x int) language plpgsql as $$ begin
        update t set n = n + 1 where k = x; commit; x := 10 / x;
    end $$";
const QUERIES: &str =
    "select k, n from t order by k|select count(*) from e|select n from t where k = #";
const CHANGES: &str = "insert into t values (#, 1)|insert into t values (1#, 2) on conflict do nothing|\
    update t set n = n - 1 where k = #|update t set n = n + 1 where k = # returning n|\
    delete from t where k = # or k > 12|insert into e values (#)|set app.bank = '#'|\
    select current_setting('app.bank')";
const CONTROLS: &str = "begin|begin|begin|commit|commit|rollback|savepoint s|savepoint s|release s|\
    rollback to s|rollback to s";

enum Turn {
    /// They end with the only one that gets a `ReadyForQuery`.
    Plain(Vec<u8>),
    /// The same, but they may come to a sleep, which is cancelled.
    Sleeping(Vec<u8>),
    /// As libpq sends it. It is cancelled once it has asked for its data.
    CancelledCopy,
}

fn flush() -> Vec<u8> {
    message(b'H', b"")
}

fn run(portal: &str, sql: &str, rows: u32) -> Vec<u8> {
    [parse("", sql, &[]), bind(portal, "", &[], false), execute(portal, rows)].concat()
}

fn statement(random: &mut Random) -> String {
    let kind = [QUERIES, CHANGES, CHANGES, CONTROLS][random.below(4)];
    let pattern = random.pick(kind);
    random.digits(pattern)
}

fn copy_data(random: &mut Random) -> Vec<u8> {
    let mut messages = Vec::new();
    for _ in 0..random.below(3) {
        messages.push(message(b'd', random.digits("##\t1\n").as_bytes()));
        messages.extend(random.one_in(3).then(flush));
    }
    messages.push(if random.one_in(5) { message(b'f', b"no\0") } else { message(b'c', b"") });
    messages.concat()
}

/// The messages of a pipeline for one statement.
fn piece(random: &mut Random) -> Vec<u8> {
    let (query, rows) = (random.pick(QUERIES), random.below(3) as u32);
    let query = random.digits(query);
    let prepare = [close("Ss"), parse("s", &query, &[]), describe("Ss")].concat();
    let piece = match random.below(16) {
        0 => prepare,
        1 => [prepare, flush(), bind("", "s", &[], false), execute("", rows)].concat(),
        2 | 3 => [close("Pp"), run("p", &query, 1)].concat(),
        4 => execute("p", rows),
        5 => [run("", &query, 1), execute("", rows), close("P")].concat(),
        6 => [run("", "copy t from stdin", 0), copy_data(random)].concat(),
        7 => run("", "copy (table t order by k) to stdout", rows),
        8 => copy_data(random),
        _ => run("", &statement(random), rows),
    };
    [piece, if random.one_in(5) { flush() } else { Vec::new() }].concat()
}

fn turn(random: &mut Random) -> Turn {
    let pieces = Vec::from_iter((0..=random.below(4)).flat_map(|_| piece(random)));
    let statements = Vec::from_iter((0..random.below(4)).map(|_| statement(random)));
    Turn::Plain(match random.below(40) {
        0 => return Turn::CancelledCopy,
        1 => {
            let sleep = [parse("", "select pg_sleep(600)", &[]), bind("", "", &[], false)].concat();
            return Turn::Sleeping([pieces, sleep, flush(), execute("", 0), sync()].concat());
        }
        2 | 3 => [query("copy t from stdin"), copy_data(random)].concat(),
        4 | 5 => [run("", &random.digits("call book(#)"), random.below(3) as u32), sync()].concat(),
        6..10 => query("rollback; begin; savepoint s"),
        10..14 => query("rollback to s"),
        14..18 => query("commit"),
        18..24 => query(&statements.join(";")),
        _ => [pieces, sync()].concat(),
    })
}

/// `other` is another connection to the same server.
fn take(turn: &Turn, peer: &mut Peer, other: &mut Peer) -> Transcript {
    let pid = u32::from_be_bytes(peer.key[..4].try_into().unwrap());
    let cancel = format!("select pg_cancel_backend(pid) from pg_stat_activity where pid = {pid}");
    let mut transcript = match turn {
        Turn::Plain(messages) => peer.exchange(std::slice::from_ref(messages)),
        Turn::Sleeping(messages) => std::thread::scope(|scope| {
            let answer = scope.spawn(|| peer.exchange(std::slice::from_ref(messages)));
            let cancel = format!("{cancel} and wait_event = 'PgSleep'");
            while !answer.is_finished() && !other.query(&cancel).has("row 't'") {}
            answer.join().unwrap()
        }),
        Turn::CancelledCopy => {
            let mut begun = peer.until_any(b"GZ", &[run("", "copy t from stdin", 0), sync()]);
            if !begun.is_error() {
                // Any sooner, and PostgreSQL would answer the first `Sync` too.
                let cancel = format!("{cancel} and wait_event = 'ClientRead'");
                assert!((0..100_000).any(|_| other.query(&cancel).has("row 't'")));
                let rest = [message(b'd', b"100\t1\n"), message(b'c', b""), sync()];
                begun.lines.extend(peer.exchange(&rest).lines);
            }
            begun
        }
    };
    // A `Close` that an error has skipped takes effect here all the same.
    if transcript.is_error() {
        transcript.lines.extend(peer.exchange(&[close("Pp"), sync()]).lines);
    }
    // PostgreSQL describes the rows of a change only once it has made it.
    let is_moot = |pair: &[String]| pair[0].starts_with("columns") && pair[1].starts_with("ERROR");
    if let Some(position) = transcript.lines.windows(2).position(is_moot) {
        transcript.lines.remove(position);
    }
    // A deferred check takes the place of the last statement's answer here, and follows it there.
    if let Some(error) = transcript.lines.iter().position(|it| it.starts_with("ERROR 23503")) {
        transcript.lines.drain(..error);
    }
    // Either may come first for a portal in a block that has failed.
    if transcript.has("ready E") {
        transcript.lines.iter_mut().for_each(|it| *it = it.replace("ERROR 34000", "ERROR 25P02"));
    }
    transcript
}

#[test]
fn drawn_conversations_get_the_same_replies() {
    let (mut both, mut random) = (Comparison::start(), Random::seeded());
    let mut others = (Peer::log_in(&both.cluster, 2), both._oracle.connect());
    both.statement(SCHEMA);
    both.statement("set app.bank = ''");
    for _ in 0..3000 * rounds() {
        let (turn, differences) = (turn(&mut random), both.differences.len());
        let shown = match &turn {
            Turn::Plain(messages) | Turn::Sleeping(messages) => {
                String::from_utf8_lossy(messages).replace(|it: char| it.is_control(), "")
            }
            Turn::CancelledCopy => "a cancelled copy".into(),
        };
        let ours = take(&turn, &mut both.ours, &mut others.0);
        let theirs = take(&turn, &mut both.theirs, &mut others.1);
        both.judge(&shown, ours, theirs);
        let stored = "select k, n from t union all select k, null from e";
        both.judge("what is stored", others.0.query(stored), others.1.query(stored));
        // Or all later turns would differ too.
        if both.differences.len() > differences {
            for peer in [&mut both.ours, &mut both.theirs] {
                peer.query("rollback; delete from t; set app.bank = ''");
            }
        }
    }
}
