//! A gateway that pipelines its calls, each a transaction of its own.
//!
//! Each connection has a *tab* that nobody else touches, so every answer follows from the order in which the calls were
//! sent. No call has a key that would keep it from taking effect twice.

use std::collections::BTreeMap;

use crate::Rows;

/// Makes the tables, replacing those of an earlier run.
pub const SCHEMA: &str = "
DROP TABLE IF EXISTS audit_tabs, audit_tab_entries;
CREATE TABLE audit_tabs (id bigint PRIMARY KEY, balance bigint CHECK (balance >= 0));
CREATE TABLE audit_tab_entries (serial bigserial PRIMARY KEY, tab bigint, call bigint);
INSERT INTO audit_tabs VALUES (0, 0);
CREATE OR REPLACE FUNCTION audit_book(p_tab bigint, p_call bigint, p_amount bigint) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    v_balance bigint;
BEGIN
    IF p_call % 8 = 0 THEN
        PERFORM pg_advisory_xact_lock(8, 8);
        UPDATE audit_tabs SET balance = balance + 1 WHERE id = 0;
    END IF;
    INSERT INTO audit_tabs VALUES (p_tab, 0) ON CONFLICT DO NOTHING;
    UPDATE audit_tabs SET balance = balance + p_amount WHERE id = p_tab RETURNING balance INTO v_balance;
    INSERT INTO audit_tab_entries (tab, call) VALUES (p_tab, p_call);
    RETURN v_balance;
END $$";

/// The judge needs its result, once nothing changes any more.
pub const FINAL_QUERY: &str = "SELECT tab, call FROM audit_tab_entries ORDER BY serial";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Call {
    Book(i64),
    Read,
    /// A read that needs its session, and so ends a chain.
    ReadAtHome,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    Balance(i64),
    Overdraft,
    NoEffect,
    Unknown,
}

impl Answer {
    pub fn of_error(code: &str) -> Self {
        match code {
            "23514" => Self::Overdraft,
            "08007" => Self::Unknown,
            _ => Self::NoEffect,
        }
    }
}

/// All that one connection has sent and got. The outcomes of calls without answers are unknown.
#[derive(Clone, Debug, Default)]
pub struct Tab {
    /// Positive, and its own.
    pub id: i64,
    pub calls: Vec<Call>,
    pub answers: Vec<Answer>,
}

impl Tab {
    /// Notes a new call, and returns its text and values. Many debits are refused that the next credit would cover.
    pub fn add_call(&mut self, mut below: impl FnMut(usize) -> usize) -> (&'static str, Vec<i64>) {
        let (number, amount) = (self.calls.len() as i64, 1 + below(100) as i64);
        let call = match below(40) {
            0 => Call::ReadAtHome,
            1..8 => Call::Read,
            8..20 => Call::Book(amount),
            _ => Call::Book(-amount),
        };
        self.calls.push(call);
        match call {
            Call::Book(amount) => ("SELECT audit_book($1, $2, $3)", vec![self.id, number, amount]),
            Call::Read => {
                ("SELECT coalesce(max(balance), 0) FROM audit_tabs WHERE id = $1", vec![self.id])
            }
            Call::ReadAtHome => (
                "SELECT coalesce(max(balance), 0) + 0 * pg_backend_pid() FROM audit_tabs WHERE id = $1",
                vec![self.id],
            ),
        }
    }

    pub fn unanswered(&self) -> usize {
        self.calls.len() - self.answers.len()
    }

    /// `booked` are the calls that have taken effect, in the order in which they did.
    fn breach(&self, booked: &[i64]) -> Option<String> {
        let (mut booked, mut balance) = (booked.iter().peekable(), 0);
        for (number, &call) in self.calls.iter().enumerate() {
            let answer = self.answers.get(number).copied().unwrap_or(Answer::Unknown);
            let is_booked = booked.next_if_eq(&&(number as i64)).is_some();
            let amount = if let Call::Book(amount) = call { amount } else { 0 };
            let is_right = match answer {
                Answer::Balance(shown) => shown == balance + amount && is_booked == (amount != 0),
                Answer::Overdraft => balance + amount < 0 && !is_booked,
                Answer::NoEffect => !is_booked,
                Answer::Unknown => true,
            };
            if !is_right {
                return Some(format!(
                    "call {number}, {call:?} on {balance}, got {answer:?}; booked in its turn: {is_booked}"
                ));
            }
            balance += if is_booked { amount } else { 0 };
        }
        booked.next().map(|number| format!("call {number} was booked out of turn, or twice"))
    }
}

/// What shows that calls did not take effect once, in order and as they were answered.
pub fn judge(tabs: &[Tab], entries: &Rows) -> Vec<String> {
    let mut booked = BTreeMap::<i64, Vec<i64>>::new();
    entries.iter().for_each(|row| booked.entry(row[0]).or_default().push(row[1]));
    let breach = |tab: &Tab| {
        let evidence = tab.breach(booked.get(&tab.id).map_or(&[], Vec::as_slice))?;
        Some(format!("tab {} is out of order: {evidence}", tab.id))
    };
    tabs.iter().filter_map(breach).collect()
}

#[cfg(test)]
mod tests {
    use super::Answer::*;
    use super::*;

    #[test]
    fn only_what_one_run_in_order_gives_is_right() {
        let is_right = |answers: &[Answer], booked: &[i64]| {
            let calls = vec![Call::Book(-5), Call::Book(9), Call::Read];
            Tab { id: 1, calls, answers: answers.to_vec() }.breach(booked).is_none()
        };
        assert!(is_right(&[Overdraft, Balance(9), Balance(9)], &[1]));
        assert!(is_right(&[NoEffect], &[1]) && is_right(&[], &[]));
        assert!(!is_right(&[Balance(4), Balance(9)], &[1, 0]), "it succeeded behind the credit");
        assert!(!is_right(&[Unknown, Balance(9)], &[1, 0]), "it was overtaken");
        assert!(!is_right(&[Overdraft, Balance(9)], &[1, 1]), "twice");
        assert!(!is_right(&[Overdraft, Balance(9)], &[]), "lost");
        assert!(!is_right(&[Overdraft, Balance(9), Balance(0)], &[1]), "stale");
        assert!(!is_right(&[Overdraft, NoEffect], &[1]));
    }
}
