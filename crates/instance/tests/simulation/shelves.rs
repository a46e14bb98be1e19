//! Tables that are filled, thinned out, reshaped and replaced, with a model of their contents.
//!
//! Each has one keeper, who numbers its changes and notes each number in the table `changes`, in
//! the same transaction. So any reader can tell exactly which contents it must find.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::client::{Client, Form, Outcome};
use crate::connection::{Row, Statement};
use crate::run::{Run, SECOND};

const IDS: i64 = 2000;
const TAGS: i64 = 8;

/// A small log or cache sets a limit to a transaction's size.
pub const TOO_LARGE: &str = "54000";

/// For each id, its tag and the length of its body.
type Contents = BTreeMap<i64, (i64, i64)>;

#[derive(Clone)]
pub struct Shelf {
    run: Run,
    number: i64,
    model: Arc<Mutex<Model>>,
}

struct Model {
    /// What each change would leave, or `None` once it is known to have had no effect.
    versions: Vec<Option<Contents>>,
    /// The latest change that anyone has been told of.
    known: usize,
}

impl Shelf {
    pub async fn put_up(run: &Run) -> Vec<Self> {
        let shelves = Vec::from_iter((0..run.shape.shelves).map(|number| {
            let model = Model { versions: vec![Some(Contents::new())], known: 0 };
            Self { run: run.clone(), number, model: Arc::new(Mutex::new(model)) }
        }));
        // A sequence that repeats itself shows as a duplicate key.
        let changes = "CREATE TABLE changes (shelf bigint, number bigint, applied bigint,
            ticket bigserial UNIQUE, PRIMARY KEY (shelf, number))";
        let mut statements = vec![Statement::new(changes, &[])];
        statements.extend(shelves.iter().map(|shelf| shelf.creation().into()));
        Client::new(run, None, &[]).patient().insist(&statements).await;
        shelves
    }

    fn table(&self) -> String {
        format!("shelf{}", self.number)
    }

    fn creation(&self) -> String {
        format!("CREATE TABLE {} (id bigint PRIMARY KEY, tag bigint, body text)", self.table())
    }

    fn note(&self, change: usize, applied: i64, otherwise: &str) -> Statement {
        let text = format!("INSERT INTO changes VALUES ($1, $2, $3) {otherwise}");
        Statement::new(&text, &[self.number, change as i64, applied])
    }

    pub async fn keep(self) {
        let mut client = Client::new(&self.run, None, &[TOO_LARGE]);
        let mut current = Contents::new();
        while self.run.think(2 * SECOND).await {
            let mut next = current.clone();
            let change = self.model.lock().versions.len();
            let mut statements = vec![self.note(change, 1, "")];
            let copy_data = &mut client.connect().await.copy_data;
            statements.extend(self.draw_change(&mut next, copy_data).into_iter().map(Into::into));
            self.model.lock().versions.push(Some(next.clone()));

            let form = *self.run.world.choose(&[Form::Message, Form::Interactive]);
            let is_applied = match client.transact(form, &statements).await {
                Outcome::Unknown => self.resolve(change).await,
                outcome => outcome == Outcome::Committed,
            };
            let mut model = self.model.lock();
            if is_applied {
                (model.known, current) = (change, next);
            } else {
                assert!(model.known < change, "change {change} had no effect, but was seen");
                model.versions[change] = None;
            }
        }
    }

    /// Finds out whether `change` took effect, and makes sure that it cannot do so later.
    async fn resolve(&self, change: usize) -> bool {
        let ask = "SELECT applied FROM changes WHERE shelf = $1 AND number = $2";
        let statements = [
            self.note(change, 0, "ON CONFLICT (shelf, number) DO NOTHING"),
            Statement::new(ask, &[self.number, change as i64]),
        ];
        Client::new(&self.run, None, &[]).patient().insist(&statements).await[1] == [[1]]
    }

    /// Makes a change to `contents`, and returns the statements that make it to the table.
    fn draw_change(&self, contents: &mut Contents, copy_data: &mut String) -> Vec<String> {
        let (run, table) = (&self.run, self.table());
        let (low, tag) = (run.below(IDS), run.below(TAGS));
        let (count, length) =
            *run.world.choose(&[(1, 20), (20, 100), (300, 40), (80, 700), (3, 9000)]);
        let (near, wide) = (low..=low + count, low..=low + run.below(IDS / 2));
        let within = |ids: &std::ops::RangeInclusive<i64>| {
            format!("id BETWEEN {} AND {}", ids.start(), ids.end())
        };
        match run.below(14) {
            0..=3 => {
                contents.extend(near.clone().map(|id| (id, (tag, length))));
                let rows = format!(
                    "SELECT n, {tag}, repeat((n % 10)::text, {length})
                    FROM generate_series({low}, {}) n",
                    near.end()
                );
                vec![
                    format!("DELETE FROM {table} WHERE {}", within(&near)),
                    format!("INSERT INTO {table} (id, tag, body) {rows}"),
                ]
            }
            4 | 5 => {
                let free = Vec::from_iter(near.rev().filter(|id| !contents.contains_key(id)));
                contents.extend(free.iter().map(|&id| (id, (tag, length))));
                let body = |id: i64| (id % 10).to_string().repeat(length as usize);
                *copy_data =
                    free.iter().map(|&id| format!("{id}\t{tag}\t{}\n", body(id))).collect();
                vec![format!("COPY {table} (id, tag, body) FROM STDIN")]
            }
            6..=8 => {
                contents.retain(|id, _| !wide.contains(id));
                vec![format!("DELETE FROM {table} WHERE {}", within(&wide))]
            }
            9 => {
                contents.range_mut(wide.clone()).for_each(|(_, row)| row.0 = tag);
                vec![format!("UPDATE {table} SET tag = {tag} WHERE {}", within(&wide))]
            }
            10 => {
                contents.clear();
                let replace = vec![format!("DROP TABLE {table}"), self.creation()];
                run.world.choose(&[replace, vec![format!("TRUNCATE {table}")]]).clone()
            }
            11 => vec![format!("CREATE INDEX IF NOT EXISTS {table}_tag ON {table} (tag)")],
            _ => {
                let changes = [
                    format!("DROP INDEX IF EXISTS {table}_tag"),
                    format!("ALTER TABLE {table} ADD COLUMN IF NOT EXISTS extra int DEFAULT 7"),
                    format!("ALTER TABLE {table} DROP COLUMN IF EXISTS extra"),
                ];
                vec![run.world.choose(&changes).clone()]
            }
        }
    }

    pub async fn browse(self) {
        let mut client = Client::new(&self.run, None, &[]);
        while self.run.think(2 * SECOND).await {
            let tag = Some(self.run.below(TAGS)).filter(|_| self.run.world.chance(0.5));
            client.connect().await;
            let (least, form) = (self.model.lock().known, *self.run.world.choose(Form::ALL));
            if client.transact(form, &self.reading(tag)).await == Outcome::Committed {
                self.compare(&client.results, least, tag);
            }
        }
    }

    pub async fn verify(&self) {
        let results = Client::new(&self.run, None, &[]).patient().insist(&self.reading(None)).await;
        let least = self.model.lock().known;
        self.compare(&results, least, None);
    }

    fn reading(&self, tag: Option<i64>) -> [Statement; 2] {
        let last = "SELECT coalesce(max(number), 0) FROM changes WHERE shelf = $1 AND applied = 1";
        let rows = format!(
            "SELECT id, tag, length(body), (body = repeat((id % 10)::text, length(body)))::int
            FROM {} {} ORDER BY id",
            self.table(),
            if tag.is_some() { "WHERE tag = $1" } else { "" }
        );
        [Statement::new(last, &[self.number]), Statement::new(&rows, tag.as_slice())]
    }

    fn compare(&self, results: &[Vec<Row>], least: usize, tag: Option<i64>) {
        let (table, change) = (self.table(), results[0][0][0] as usize);
        assert!(change >= least, "{table} is stale: it is at change {change}, not {least}");
        let mut model = self.model.lock();
        model.known = model.known.max(change);
        let Some(contents) = &model.versions[change] else {
            panic!("change {change} of {table} had no effect, but was seen")
        };
        let expected = contents.iter().filter(|(_, row)| tag.is_none_or(|tag| tag == row.0));
        let expected = Vec::from_iter(expected.map(|(&id, row)| vec![id, row.0, row.1, 1]));
        for index in 0..expected.len().max(results[1].len()) {
            let (found, expected) = (results[1].get(index), expected.get(index));
            assert_eq!(found, expected, "{table} is wrong after change {change}");
        }
    }
}
