//! Sound statements with a few words changed. Whatever they come to mean, the instance must stay
//! up, give no internal error, and keep its indexes true.

use std::pin::pin;

use conclave_simulator::{World, simulate};
use futures::future::{Either, select};

use crate::connection::{Connection, Outcome};
use crate::{assert_sound, connect, start};

macro_rules! cases {
    ($($name:literal),*) => {
        [$(include_str!(concat!("../../../conclave/tests/compatibility/cases/", $name, ".sql"))),*]
    };
}

/// Each has one statement to a line, and builds the tables that it uses.
const SCRIPTS: [&str; 5] = cases!("corners", "reports", "routines", "tables", "transactions");

const EDGES: &[&str] =
    &["null", "0", "(-1)", "2147483647", "9223372036854775807", "1.5", "'x'", "''", "true", "$1"];

/// Words, and the single characters between them.
fn tokens(line: &str) -> Vec<&str> {
    let is_in_word = |byte: &u8| byte.is_ascii_alphanumeric() || *byte == b'_' || !byte.is_ascii();
    let runs = line.as_bytes().chunk_by(|a, b| is_in_word(a) && is_in_word(b));
    runs.map(|run| str::from_utf8(run).unwrap()).collect()
}

fn mutate(world: &World, line: &str, others: &[Vec<&str>]) -> String {
    let mut words = tokens(line);
    for _ in 0..world.random_in(1..3) {
        let at = world.random_in(1..words.len().max(2) as u64) as usize;
        let Some(&before) = words.get(at - 1) else { break };
        let donor = world.choose(others);
        // What follows the same word elsewhere is likely to parse here.
        let fitting: Vec<_> = (1..donor.len()).filter(|&from| donor[from - 1] == before).collect();
        let end = words.len().min(at + 1);
        match world.random_in(0..4) {
            0 => words.splice(at..end, [*world.choose(EDGES)]),
            1 => words.splice(at..end, [*world.choose(&tokens(line))]),
            _ if fitting.is_empty() => continue,
            2 => words.splice(at..end, [donor[*world.choose(&fitting)]]),
            _ => {
                words.truncate(at);
                words.extend(&donor[*world.choose(&fitting)..]);
                continue;
            }
        };
    }
    words.concat()
}

/// Cancels a statement that keeps the processor, which takes no simulated time.
async fn attempt(world: &World, connection: &mut Connection, text: &str) -> Outcome {
    let canceller = connection.session.canceller().clone();
    let (mut query, mut polls) = (pin!(connection.query(text)), 0);
    let counted = std::future::poll_fn(|context| {
        polls += 1;
        if polls == 300 {
            canceller.cancel();
        }
        query.as_mut().poll(context)
    });
    match select(pin!(counted), pin!(world.sleep(std::time::Duration::from_secs(3600)))).await {
        Either::Left((outcome, _)) => outcome,
        Either::Right(_) => panic!("no answer to: {text}"),
    }
}

#[test]
fn no_statement_harms_the_instance() {
    simulate(0..5, |world| async move {
        let cluster = start(&world, 1).await;
        let mut connection = connect(&cluster, 1).await;
        let script = SCRIPTS[world.seed() as usize % SCRIPTS.len()];
        let is_runnable = |line: &&str| !line.is_empty() && !line.starts_with("--");
        let lines: Vec<_> = script.lines().filter(is_runnable).collect();
        let all: Vec<_> = lines.iter().map(|line| tokens(line)).collect();
        for line in lines {
            let mutants: Vec<_> = (0..20).map(|_| mutate(&world, line, &all)).collect();
            for text in [line].into_iter().chain(mutants.iter().map(String::as_str)) {
                connection.supply(std::iter::empty(), true);
                tracing::debug!("{text}");
                let state = attempt(&world, &mut connection, text).await.err().unwrap_or_default();
                assert!(!state.starts_with("XX"), "{text}: {:?}", connection.inbox.tags);
            }
        }
        drop(connection);
        assert_sound(&cluster, 1).await;
    });
}
