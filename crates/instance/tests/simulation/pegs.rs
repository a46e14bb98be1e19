//! Pegs that several clients move between zones of one table, so that its leaves split and merge
//! under range reads. No peg may ever be missing or doubled, and no zone overfull: a move looks at
//! a whole zone first, so a phantom would overfill it.

use std::collections::BTreeMap;

use crate::client::{Client, Form, Outcome};
use crate::connection::{Row, Statement};
use crate::run::{Run, SECOND};

const PEGS: i64 = 60;
const ZONES: i64 = 20;
const ZONE_SLOTS: i64 = 1 << 20;
const ZONE_PEGS_MAX: i64 = 7;

/// For this long the pegs drift to one half of the zones, and then to the other.
const TIDE_SECONDS: u64 = 5;

#[derive(Clone)]
pub struct Board {
    run: Run,
    /// Begins every key. A long one leaves little room in inner nodes, which makes the tree tall.
    prefix: String,
}

impl Board {
    pub async fn set_up(run: &Run) -> Self {
        let prefix = "k".repeat(*run.world.choose(&[1, 900]));
        let filler = run.world.choose(&[100, 900]);
        let statements = [
            "CREATE TABLE pegs (prefix text, slot bigint, peg bigint UNIQUE, filler text,
                PRIMARY KEY (prefix, slot))"
                .to_owned(),
            format!(
                "INSERT INTO pegs SELECT '{prefix}', n * {}, n, repeat('f', {filler})
                FROM generate_series(0, {}) n",
                ZONE_SLOTS / (ZONE_PEGS_MAX - 1) + 1,
                PEGS - 1
            ),
        ];
        Client::new(run, None, &[]).patient().insist(&statements.map(Into::into)).await;
        Self { run: run.clone(), prefix }
    }

    pub async fn play(self) {
        let (run, prefix) = (&self.run, &self.prefix);
        let text = format!(
            "UPDATE pegs SET slot = $2 WHERE peg = $1 AND {ZONE_PEGS_MAX} > (SELECT count(*)
            FROM pegs WHERE prefix = '{prefix}' AND slot >= $3 AND slot < $4)"
        );
        let any_move = |_| {
            let tide = (run.world.elapsed().as_secs() / TIDE_SECONDS % 2) as i64;
            let low = (tide * ZONES / 2 + run.below(ZONES / 2)) * ZONE_SLOTS;
            let (peg, slot) = (run.below(PEGS), low + run.below(ZONE_SLOTS));
            Statement::new(&text, &[peg, slot, low, low + ZONE_SLOTS])
        };
        // Once in a long while, the slot is taken.
        let mut client = Client::new(run, None, &["23505"]);
        while run.think(SECOND).await {
            let moves = Vec::from_iter((0..=run.below(4)).map(any_move));
            client.transact(*run.world.choose(Form::ALL), &moves).await;
        }
    }

    pub async fn count(self) {
        let mut client = Client::new(&self.run, None, &[]);
        while self.run.think(2 * SECOND).await {
            let form = *self.run.world.choose(Form::ALL);
            if client.transact(form, &[self.listing()]).await == Outcome::Committed {
                judge(&client.results[0]);
            }
        }
    }

    pub async fn verify(&self) {
        judge(&Client::new(&self.run, None, &[]).patient().insist(&[self.listing()]).await[0]);
    }

    fn listing(&self) -> Statement {
        let ways = ["", "ORDER BY prefix DESC, slot DESC", "WHERE peg >= 0 ORDER BY peg"];
        format!("SELECT peg, slot FROM pegs {}", self.run.world.choose(&ways)).into()
    }
}

fn judge(rows: &[Row]) {
    let mut pegs = Vec::from_iter(rows.iter().map(|row| row[0]));
    pegs.sort_unstable();
    assert_eq!(pegs, Vec::from_iter(0..PEGS), "pegs are missing or doubled");
    let mut zones = BTreeMap::<i64, i64>::new();
    rows.iter().for_each(|row| *zones.entry(row[1] / ZONE_SLOTS).or_default() += 1);
    assert!(zones.values().all(|&pegs| pegs <= ZONE_PEGS_MAX), "a zone is overfull: {zones:?}");
}
