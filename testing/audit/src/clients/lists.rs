//! Transactions that read lists and append to them. One read of a list shows the order of every
//! write before it, which is what lets the judge work out who depended on whom.

use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU32, Ordering};
use std::time::Duration;

use rand::{random_bool, random_range};

use super::{Client, Crowd, any_form, any_of, numbers, only_row};
use crate::Claim;
use crate::record::{Form, Item, List, Outcome, Shape, Step, Work};
use crate::session::{Request, Rows, Statement};

/// Lists below this number are cold: there are so many that few transactions meet on a page.
pub const COLD_LISTS: i64 = 40_000;

/// Each pair of instances has a range of this many lists to itself.
const WATCHED_RANGE: i64 = 1 << 20;

/// Hot lists are a small window that slides up from here, so that none grows very long.
const FIRST_BUSY: i64 = 1 << 40;
const BUSY_WINDOW: i64 = 3;
const STEPS_PER_SLIDE: i64 = 160;

/// Lists from here on are guarded by the advisory locks of their numbers.
pub const FIRST_GUARDED: i64 = 1 << 50;

/// Every change of schema appends to this list, in the same transaction.
pub const SCHEMA_LIST: List = List(Shape::Text, -1);

/// Both must be the last item of that list.
pub const GENERATIONS: &str = "generation, audit_generation() FROM audit_shifting";

const WIDE_ITEM_DIGITS: usize = 400;

#[derive(Default)]
pub struct Shared {
    items: AtomicU32,
    hot_steps: AtomicI64,
    pub schema_rests: AtomicBool,
}

impl Shared {
    fn append_to(&self, list: List) -> Step {
        Step::Append(list, self.next_item())
    }

    pub fn next_item(&self) -> Item {
        self.items.fetch_add(1, Ordering::Relaxed) + 1
    }

    fn pick(&self, shape: Shape, is_hot: bool) -> List {
        if !is_hot {
            return List(shape, random_range(0..COLD_LISTS));
        }
        let slides = self.hot_steps.fetch_add(1, Ordering::Relaxed) / STEPS_PER_SLIDE;
        List(shape, FIRST_BUSY + slides + random_range(0..BUSY_WINDOW))
    }
}

pub fn first_watched(home: u16, away: u16) -> i64 {
    (i64::from(home) * 100 + i64::from(away)) * WATCHED_RANGE
}

/// Sends random transactions. A hot client's also touch cold lists, which ties the two together.
pub async fn transact(mut client: Client, shapes: &[Shape], is_hot: bool) {
    let crowd = client.crowd.clone();
    let pick = |shape| crowd.lists.pick(shape, is_hot && random_bool(0.8));
    while client.rest(crowd.load.thinking).await {
        let form = any_form();
        let (request, steps) = if form == Form::Routine {
            let (read, append, item) =
                (pick(Shape::Text), pick(Shape::Text), crowd.lists.next_item());
            let call =
                Statement::new("SELECT audit_read_and_append($1, $2, $3)", &[read.1, append.1]);
            let steps = vec![Step::Read(read, Vec::new()), Step::Append(append, item)];
            (Request::new(form, vec![call.and_text(format!(" {item}"))]), steps)
        } else {
            let step = |_| {
                let list = pick(if random_bool(0.2) { Shape::Text } else { any_of(shapes) });
                if random_bool(0.5) {
                    crowd.lists.append_to(list)
                } else {
                    Step::Read(list, Vec::new())
                }
            };
            let steps: Vec<Step> = (0..random_range(1..=4)).map(step).collect();
            let mut request = request_for(form, &steps);
            request.rolls_back = form == Form::Interactive && random_bool(0.05);
            (request, steps)
        };
        client.ask(&request, |results| answered(&crowd, steps, results)).await;
    }
}

/// Lays a trap for stale reads. One instance is left with a page in its cache. Its row is changed
/// through another, which may have to wait for the first to be evicted, and at once read there.
/// Only a private table keeps its page to itself: flushes take away the rows that part the others.
pub async fn watch(mut home: Client, mut away: Client, shape: Shape) {
    let (crowd, first) = (home.crowd.clone(), first_watched(home.instance, away.instance));
    let perform = async |client: &mut Client, step: Step| {
        let request =
            request_for(any_of(&[Form::Pipeline, Form::Message]), std::slice::from_ref(&step));
        client.ask(&request, |results| answered(&crowd, vec![step], results)).await
    };
    for list in (first..).map(|number| List(shape, number)) {
        perform(&mut home, Step::Read(list, Vec::new())).await;
        for _ in 0..64 {
            if !home.rest(Duration::from_millis(300)).await {
                return;
            }
            while perform(&mut away, crowd.lists.append_to(list)).await != Outcome::Committed
                && crowd.is_working()
            {}
            perform(&mut home, Step::Read(list, Vec::new())).await;
        }
    }
}

/// Now and then replaces a table and a function, and otherwise looks at both through a prepared
/// statement. They must match the list, and the judge holds that to real time like any other.
pub async fn shift_schema(mut client: Client) {
    let crowd = client.crowd.clone();
    while client.rest(Duration::from_millis(60) * crowd.instances().into()).await {
        let is_resting = crowd.lists.schema_rests.load(Ordering::Relaxed);
        if crowd.load.changes_schema && !is_resting && random_bool(0.1) {
            let item = crowd.lists.next_item();
            let steps = vec![Step::Append(SCHEMA_LIST, item)];
            let mut request = request_for(any_of(&[Form::Message, Form::Interactive]), &steps);
            request.statements.extend(replace_schema(item).map(|sql| Statement::new(sql, &[])));
            client.ask(&request, |_| Work::Lists(steps)).await;
            continue;
        }
        let steps = vec![Step::Read(SCHEMA_LIST, Vec::new())];
        let mut request = request_for(Form::Pipeline, &steps);
        request.statements.push(Statement::new(format!("SELECT {GENERATIONS}"), &[]));
        let describe = |results: &[Rows]| {
            if let [list, schema] = results
                && let Ok(items) = items_of(Shape::Text, list)
                && let last = items.last().map_or(0, |&item| i64::from(item))
                && only_row(schema) != Some([last, last])
            {
                crowd.object(Claim::Schema, format!("change {last} was seen beside {schema:?}"));
            }
            answered(&crowd, steps, results)
        };
        client.ask(&request, describe).await;
    }
}

/// The column moves about, so a plan that outlived its table would read the wrong one.
fn replace_schema(generation: Item) -> [String; 4] {
    let spare: String =
        (0..generation % 3).map(|n| format!("spare{n} bigint DEFAULT -1, ")).collect();
    [
        "DROP TABLE audit_shifting".to_owned(),
        format!("CREATE TABLE audit_shifting ({spare}generation bigint)"),
        format!("INSERT INTO audit_shifting (generation) VALUES ({generation})"),
        format!(
            "CREATE OR REPLACE FUNCTION audit_generation() RETURNS bigint LANGUAGE plpgsql \
             AS $$ BEGIN RETURN {generation}; END $$"
        ),
    ]
}

pub fn table_of(shape: Shape) -> String {
    let table = match shape {
        Shape::Private(home, away) => return format!("audit_private_{home}_{away}"),
        Shape::Triggered => "audit_triggered",
        Shape::Text => "audit_texts",
        Shape::Wide => "audit_wide",
        Shape::Ranged => "audit_ranged",
        Shape::Indexed => "audit_indexed",
        Shape::Keyless => "audit_keyless",
        Shape::Moving => "audit_moving",
    };
    table.to_owned()
}

pub fn request_for(form: Form, steps: &[Step]) -> Request {
    let statement = |step: &Step| match *step {
        Step::Read(List(shape, list), _) if shape.is_one_row() => {
            let lock =
                if form == Form::Interactive && random_bool(0.1) { " FOR UPDATE" } else { "" };
            Statement::new(
                format!("SELECT items FROM {} WHERE list = $1{lock}", table_of(shape)),
                &[list],
            )
        }
        Step::Read(List(shape, list), _) => {
            let table = table_of(shape);
            Statement::new(
                format!("SELECT place, item FROM {table} WHERE list = $1 ORDER BY place"),
                &[list],
            )
        }
        Step::Append(
            List(shape @ (Shape::Text | Shape::Wide | Shape::Private(..)), list),
            item,
        ) => {
            let table = table_of(shape);
            let sql = format!(
                "INSERT INTO {table} (list, items) VALUES ($1, $2) \
                 ON CONFLICT (list) DO UPDATE SET items = {table}.items || excluded.items"
            );
            let digits = if shape == Shape::Wide { WIDE_ITEM_DIGITS } else { 0 };
            Statement::new(sql, &[list]).and_text(format!(" {item:0digits$}"))
        }
        Step::Append(List(Shape::Triggered, list), item) => {
            Statement::new("INSERT INTO audit_causes VALUES ($1, $2)", &[list, -i64::from(item)])
        }
        Step::Append(List(Shape::Moving, list), item) => {
            Statement::new("SELECT audit_move($1, $2, $3)", &[list, item.into()])
                .and_text(format!(" {item}"))
        }
        Step::Append(List(shape, list), item) => {
            let table = table_of(shape);
            let sql = format!(
                "INSERT INTO {table} (list, item, place) \
                 SELECT $1::bigint, $2::bigint, count(*) FROM {table} WHERE list = $1"
            );
            Statement::new(sql, &[list, item.into()])
        }
    };
    Request::new(form, steps.iter().map(statement).collect())
}

/// Fills in the reads that were answered, and drops the others.
fn answered(crowd: &Crowd, steps: Vec<Step>, results: &[Rows]) -> Work {
    let fill = |(index, step): (usize, Step)| match step {
        Step::Append(..) => Some(step),
        Step::Read(list, _) => match items_of(list.0, results.get(index)?) {
            Ok(items) => Some(Step::Read(list, items)),
            Err(claim) => {
                crowd.object(claim, format!("{list:?} was read as {:?}", results[index]));
                None
            }
        },
    };
    Work::Lists(steps.into_iter().enumerate().filter_map(fill).collect())
}

/// The list that `rows` hold, or the claim that they disprove.
pub fn items_of(shape: Shape, rows: &[Vec<String>]) -> Result<Vec<Item>, Claim> {
    match (shape.is_one_row(), rows) {
        (true, []) => Ok(Vec::new()),
        (true, [row]) => {
            let words = row.iter().flat_map(|text| text.split_whitespace());
            words.map(|word| word.parse().map_err(|_| Claim::Durable)).collect()
        }
        (true, _) => Err(Claim::Once),
        (false, _) => {
            let item = |(row, expected): (&Vec<String>, i64)| match numbers(row) {
                Some([place, item]) if place == expected => Ok(item as Item),
                _ => Err(Claim::NoPhantoms),
            };
            rows.iter().zip(0..).map(item).collect()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_items_that_counted_the_same_range_are_a_phantom() {
        let rows = |rows: [[&str; 2]; 2]| rows.map(|row| row.map(String::from).to_vec());
        assert_eq!(items_of(Shape::Ranged, &rows([["0", "7"], ["1", "5"]])), Ok(vec![7, 5]));
        assert_eq!(
            items_of(Shape::Ranged, &rows([["0", "7"], ["0", "5"]])),
            Err(Claim::NoPhantoms)
        );
    }
}
