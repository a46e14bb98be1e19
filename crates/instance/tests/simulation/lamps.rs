//! A few rows that many clients insert, change, change back and delete, over and over. So each has old
//! values and tombstones in many runs, and any of those that shows through is noticed: a second
//! table counts each lamp's presses, and the count says what the lamp must be.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::client::{Client, Form, Outcome};
use crate::connection::{Row, Statement};
use crate::run::{MILLISECOND, Run, SECOND};

const SCHEMA: &str = "
CREATE TABLE presses (id bigint PRIMARY KEY, times bigint);
CREATE TABLE lamps (id bigint PRIMARY KEY, colour bigint, glass text);
CREATE INDEX lamps_colour ON lamps (colour);
CREATE PROCEDURE press(p_id bigint, p_width bigint) LANGUAGE plpgsql AS $$
DECLARE
    v_times bigint;
BEGIN
    UPDATE presses SET times = times + 1 WHERE id = p_id RETURNING times INTO v_times;
    IF v_times % 6 = 0 THEN
        DELETE FROM lamps WHERE id = p_id;
    ELSIF v_times % 6 = 1 THEN
        INSERT INTO lamps VALUES (p_id, 1, repeat('g', p_width::int));
    ELSE
        UPDATE lamps SET colour = 1 - colour WHERE id = p_id;
    END IF;
END $$";

#[derive(Clone)]
pub struct Lamps {
    run: Run,
    /// The bytes of a lamp's glass. Some overflow their leaf.
    width: i64,
    /// For each lamp, how often it has surely been pressed, and how often it may have been.
    presses: Arc<Mutex<Vec<(i64, i64)>>>,
}

/// What is asked of the lamps from `low` on.
#[derive(Clone, Copy, Debug)]
enum Question {
    One,
    First(usize),
    Last(usize),
    OfColour(i64),
}

impl Lamps {
    pub async fn install(run: &Run) -> Self {
        let (count, width) = *run.world.choose(&[(3, 700), (6, 20), (6, 5000), (40, 200)]);
        let rows = [
            "INSERT INTO presses SELECT n, 1 FROM generate_series(0, $1 - 1) n",
            "INSERT INTO lamps SELECT n, 1, repeat('g', $2) FROM generate_series(0, $1 - 1) n",
        ];
        let mut client = Client::new(run, None, &[]).patient();
        client.insist(&[SCHEMA.to_owned().into()]).await;
        client.insist(&rows.map(|text| Statement::new(text, &[count, width]))).await;
        let presses = Arc::new(Mutex::new(vec![(1, 1); count as usize]));
        Self { run: run.clone(), width, presses }
    }

    fn any_lamp(&self) -> i64 {
        let count = self.presses.lock().len();
        self.run.below(count as i64)
    }

    pub async fn press(self) {
        let mut client = Client::new(&self.run, None, &[]);
        while self.run.think(self.run.shape.press_pause).await {
            let (lamp, form) = (self.any_lamp(), *self.run.world.choose(Form::ALL));
            self.presses.lock()[lamp as usize].1 += 1;
            let press = Statement::new("CALL press($1, $2)", &[lamp, self.width]);
            match client.transact(form, &[press]).await {
                Outcome::Committed => self.presses.lock()[lamp as usize].0 += 1,
                Outcome::Unknown => {}
                _ => self.presses.lock()[lamp as usize].1 -= 1,
            }
        }
    }

    pub async fn watch(self) {
        let (world, mut client) = (&self.run.world, Client::new(&self.run, None, &[]));
        while self.run.think(SECOND).await {
            let limit = *world.choose(&[1, 3, 1000]);
            let colour = Question::OfColour(self.run.below(2));
            let questions = [Question::One, Question::First(limit), Question::Last(limit), colour];
            self.ask(&mut client, self.any_lamp(), *world.choose(&questions)).await;
        }
    }

    /// Nothing writes by now, so a conflict means that a long value has lost some of its pieces.
    pub async fn verify(&self) {
        let (question, before) = (Question::First(1000), self.presses.lock().clone());
        let mut client = Client::new(&self.run, None, &[]).patient();
        loop {
            match client.transact(Form::Message, &question.statements(0)).await {
                Outcome::Committed => return self.judge(&client.results, &before, 0, question),
                outcome => assert!(!outcome.is("40001"), "the lamps cannot be read"),
            }
            self.run.sleep_up_to(200 * MILLISECOND).await;
        }
    }

    async fn ask(&self, client: &mut Client, low: i64, question: Question) {
        let (world, before) = (&self.run.world, self.presses.lock().clone());
        let statements = question.statements(low);
        if world.chance(0.7) {
            client.transact(*world.choose(Form::ALL), &statements).await;
        } else {
            // The lamps move on, and into runs, between the two answers.
            let so_far = async {
                client.begin().await?;
                if world.chance(0.7) {
                    client.step(&Statement::new("SET TRANSACTION READ ONLY", &[])).await?;
                    client.results.clear();
                }
                client.step(&statements[0]).await?;
                self.run.sleep_up_to(SECOND).await;
                client.step(&statements[1]).await.map(drop)
            };
            let so_far = so_far.await;
            client.end(so_far).await;
        }
        self.judge(&client.results, &before, low, question);
    }

    fn judge(&self, results: &[Vec<Row>], before: &[(i64, i64)], low: i64, question: Question) {
        let [counts, lamps] = results else { return };
        let now = self.presses.lock();
        assert_eq!(counts.len(), now.len() - low as usize, "the lamps' counts are {counts:?}");
        for row in counts {
            let bounds = before[row[0] as usize].0..=now[row[0] as usize].1;
            assert!(bounds.contains(&row[1]), "a lamp's count is {row:?}, not in {bounds:?}");
        }
        let expected = question.answer(counts, self.width);
        assert_eq!(*lamps, expected, "the lamps are wrong for {question:?} beside {counts:?}");
    }
}

impl Question {
    /// The counts come first.
    fn statements(self, low: i64) -> [Statement; 2] {
        let rest = match self {
            Self::One => "id = $1".to_owned(),
            Self::First(limit) => format!("id >= $1 ORDER BY id LIMIT {limit}"),
            Self::Last(limit) => format!("id >= $1 ORDER BY id DESC LIMIT {limit}"),
            Self::OfColour(colour) => format!("colour = {colour} AND id + 0 >= $1 ORDER BY id + 0"),
        };
        let lamps = format!("SELECT id, colour, length(glass) FROM lamps WHERE {rest}");
        ["SELECT id, times FROM presses WHERE id >= $1 ORDER BY id", &lamps]
            .map(|text| Statement::new(text, &[low]))
    }

    fn answer(self, counts: &[Row], width: i64) -> Vec<Row> {
        let lamps = counts.iter().filter(|row| row[1] % 6 > 0);
        let lamps = lamps.map(|row| vec![row[0], row[1] % 2, width]);
        match self {
            Self::One => lamps.filter(|lamp| lamp[0] == counts[0][0]).collect(),
            Self::First(limit) => lamps.take(limit).collect(),
            Self::Last(limit) => lamps.rev().take(limit).collect(),
            Self::OfColour(colour) => lamps.filter(|lamp| lamp[1] == colour).collect(),
        }
    }
}
