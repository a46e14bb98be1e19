//! The scripts in `cases/`. Each line is one message, unless it ends inside `$$`.

use crate::Comparison;

fn compare(script: &str) {
    compare_in(Comparison::start(), script);
}

fn compare_in(mut comparison: Comparison, script: &str) {
    let mut sql = String::new();
    for line in script.lines().filter(|line| !line.is_empty() && !line.starts_with("--")) {
        sql += line;
        if sql.matches("$$").count() % 2 == 1 {
            sql += "\n";
            continue;
        }
        if let Some(refused) = sql.strip_prefix("refused: ") {
            let answer = comparison.ours.query(refused);
            comparison.differences.extend(
                (!answer.is_refusal()).then(|| format!("{refused}\n  was not refused: {answer}")),
            );
        } else {
            comparison.statement(&sql);
        }
        sql.clear();
    }
    comparison.cluster.succeed(["check"]);
}

#[test]
fn syntax() {
    compare(include_str!("cases/syntax.sql"));
}

#[test]
fn tables() {
    compare(include_str!("cases/tables.sql"));
}

#[test]
fn reports() {
    compare(include_str!("cases/reports.sql"));
}

#[test]
fn routines() {
    compare(include_str!("cases/routines.sql"));
}

#[test]
fn transactions() {
    compare(include_str!("cases/transactions.sql"));
}

#[test]
fn visibility() {
    compare(include_str!("cases/visibility.sql"));
}

#[test]
fn corners() {
    compare(include_str!("cases/corners.sql"));
}

#[test]
fn sessions() {
    compare(include_str!("cases/sessions.sql"));
}

#[test]
fn values() {
    compare(include_str!("cases/values.sql"));
}

#[test]
fn objects() {
    let mut comparison = Comparison::start();
    comparison.statement(include_str!("drivers/bank.sql"));
    compare_in(comparison, include_str!("cases/objects.sql"));
}
