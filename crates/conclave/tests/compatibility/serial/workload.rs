//! The statements of `workload.sql`, and drawing them with their values.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use crate::peer::{bind, execute, parse, sync};
use crate::random::Random;

const PARAMETERS: [&str; 5] = [":key", ":other", ":high", ":bank", ":amount"];
const INT4: u32 = 23;
const HOT_KEYS: usize = 12;

static SECTIONS: LazyLock<BTreeMap<&str, Vec<String>>> = LazyLock::new(|| {
    let sections = include_str!("workload.sql").split("\n-- [").skip(1);
    let parse = |section: &'static str| {
        let (name, text) = section.split_once("]\n").expect("a section begins with its name");
        let joined = text.replace("\n    ", " ");
        let statements = joined.lines().filter(|it| !it.is_empty() && !it.starts_with("--"));
        (name, statements.map(String::from).collect())
    };
    sections.map(parse).collect()
});

pub fn section(name: &str) -> &'static [String] {
    &SECTIONS[name]
}

/// One statement with its values.
#[derive(Clone)]
pub struct Step {
    /// With its values as literals.
    pub text: String,
    /// The name under which every connection has prepared it, and its values, if it is to be sent so.
    prepared: Option<(String, Vec<String>)>,
}

impl Step {
    pub fn plain(text: &str) -> Self {
        Self { text: text.into(), prepared: None }
    }

    pub fn is_prepared(&self) -> bool {
        self.prepared.is_some()
    }

    /// In the extended protocol, without a `Sync`.
    pub fn messages(&self) -> Vec<u8> {
        let binding = match &self.prepared {
            Some((name, values)) => {
                bind("", name, &Vec::from_iter(values.iter().map(|it| Some(it.as_bytes()))), false)
            }
            None => [parse("", &self.text, &[]), bind("", "", &[], false)].concat(),
        };
        [binding, execute("", 0)].concat()
    }
}

/// The table in which a client leaves the number of each of its transactions. Each has its own, since large work keeps
/// others out of the tables that it writes.
fn marks_of(client: usize) -> String {
    format!("marks_{client}")
}

pub fn mark(client: usize, number: usize, is_prepared: bool) -> Step {
    Step {
        text: format!("INSERT INTO {} VALUES ({number})", marks_of(client)),
        prepared: is_prepared.then(|| (marks_of(client), vec![number.to_string()])),
    }
}

/// What one round draws from.
pub struct Workload {
    pub schema: String,
    clients: usize,
    rows: usize,
    /// Few kinds meet each other more often, so some rounds leave most out.
    common: Vec<&'static str>,
}

impl Workload {
    pub fn draw(random: &mut Random, clients: usize, has_all_kinds: bool) -> Self {
        let rows = [30, 300, 2000][random.below(3)];
        let mut schema = Vec::from(section("schema"));
        schema.extend(section("options").iter().filter(|_| random.one_in(2)).cloned());
        let marks = Vec::from_iter((0..clients).map(marks_of));
        schema.extend(marks.iter().map(|it| format!("CREATE TABLE {it} (number int PRIMARY KEY)")));
        schema.push(format!("CREATE PUBLICATION marks FOR TABLE {}", marks.join(", ")));
        let all = section("common");
        let sure = random.below(all.len());
        let is_kept = |(index, _): &_| has_all_kinds || *index == sure || random.one_in(4);
        let common = all.iter().enumerate().filter(is_kept).map(|it| it.1.as_str()).collect();
        Self {
            schema: schema.join(";\n").replace(":rows", &rows.to_string()),
            clients,
            rows,
            common,
        }
    }

    /// What each connection sends first.
    pub fn preparations(&self) -> Vec<Vec<u8>> {
        let own = self.common.iter().enumerate().map(|(index, text)| {
            let text = substitute(
                text,
                &Vec::from_iter((1..=PARAMETERS.len()).map(|it| format!("${it}"))),
            );
            parse(&format!("common_{index}"), &text, &[INT4; PARAMETERS.len()])
        });
        let marks = (0..self.clients)
            .map(marks_of)
            .map(|it| parse(&it, &format!("INSERT INTO {it} VALUES ($1)"), &[INT4]));
        own.chain(marks).chain([sync()]).collect()
    }

    fn values(&self, random: &mut Random) -> Vec<String> {
        let mut draw_key = || {
            let bound = if random.one_in(4) { self.rows } else { HOT_KEYS };
            random.below(bound)
        };
        let (key, other) = (draw_key(), draw_key());
        let values = [key, other, key + 1 + random.below(8), random.below(4), random.below(100)];
        values.iter().map(usize::to_string).collect()
    }

    pub fn common_step(&self, random: &mut Random, is_prepared: bool) -> Step {
        let (index, values) = (random.below(self.common.len()), self.values(random));
        let text = substitute(self.common[index], &values);
        Step { text, prepared: is_prepared.then(|| (format!("common_{index}"), values)) }
    }

    pub fn step_of(&self, name: &str, random: &mut Random) -> Step {
        let text = &section(name)[random.below(section(name).len())];
        Step::plain(&substitute(text, &self.values(random)))
    }
}

fn substitute(text: &str, values: &[String]) -> String {
    PARAMETERS.iter().zip(values).fold(text.into(), |text, (name, value)| text.replace(name, value))
}
