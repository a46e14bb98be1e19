//! The lines of the audit log that clients cause at will, and the bound on them.
//!
//! Each role has a quota of each kind of line, and all strangers share one. Time refills it. What
//! exceeds it is counted, and the next line of its kind gives the count.

use std::collections::BTreeMap;

use conclave_runtime::Instant;
use conclave_session::{ChangeStage, Quota};
use conclave_value::SqlError;
use parking_lot::Mutex;

const ACCOUNTS_KEPT: usize = 1024;
/// A message may quote what its client has sent.
const MESSAGE_BYTES_MAX: usize = 160;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Account {
    Logins(String),
    Denials(String),
    WrongPasswords,
    /// By the user and the change, so that no flood of one can hide another.
    Changes(String, String),
}

impl Account {
    /// How many lines may come at once. A pool may open all its connections at a time.
    fn burst(&self) -> u32 {
        match self {
            Self::Logins(_) => 20_000,
            Self::Changes(..) => 20,
            Self::Denials(_) | Self::WrongPasswords => 1000,
        }
    }
}

/// Only users who have logged in get accounts. A routine can let one make ever new changes, such as of
/// temporary tables, so an account that is as good as new is dropped when there are many.
#[derive(Default)]
pub(crate) struct Audit(Mutex<BTreeMap<Account, Quota>>);

impl Audit {
    pub fn logged_in(&self, now: Instant, user: &str, peer: &str, pid: u32) {
        if let Some(unlogged) = self.charge(now, Account::Logins(user.to_owned())) {
            tracing::info!(target: "audit", user, peer, pid, unlogged, "logged in");
        }
    }

    pub fn wrong_password(&self, now: Instant, user: &str, peer: &str) {
        if let Some(unlogged) = self.charge(now, Account::WrongPasswords) {
            tracing::info!(target: "audit", user, peer, unlogged, "wrong password");
        }
    }

    pub fn denied(&self, now: Instant, user: &str, pid: u32, error: &SqlError) {
        // A routine's message may have anything in it, such as a row.
        let what = if error.is_raised { "raised by a routine" } else { &error.message };
        let what = &what[..what.floor_char_boundary(MESSAGE_BYTES_MAX)];
        if let Some(unlogged) = self.charge(now, Account::Denials(user.to_owned())) {
            tracing::info!(target: "audit", user, pid, what, unlogged, "denied");
        }
    }

    pub fn changed(&self, now: Instant, user: &str, pid: u32, change: &str, stage: ChangeStage) {
        let account = Account::Changes(user.to_owned(), change.to_owned());
        if let Some(unlogged) = self.charge(now, account) {
            stage.log(user, pid, change, unlogged);
        }
    }

    /// If a line may be written, returns how many have been left out since the last, if any.
    fn charge(&self, now: Instant, account: Account) -> Option<Option<u64>> {
        let (mut accounts, burst) = (self.0.lock(), account.burst());
        if accounts.len().is_multiple_of(ACCOUNTS_KEPT) && !accounts.contains_key(&account) {
            accounts.retain(|_, quota| !quota.is_as_new(now));
        }
        accounts.entry(account).or_default().charge(now, burst)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_exceeds_a_quota_is_counted_and_costs_no_other_role_a_line() {
        let (audit, start) = (Audit::default(), Instant::default());
        let deny = |now, user: &str| audit.charge(now, Account::Denials(user.to_owned()));
        assert_eq!((0..1500).filter_map(|_| deny(start, "bank")).count(), 1000);
        assert_eq!(deny(start, "other"), Some(None));
        assert_eq!(deny(start + Quota::LINE_COST, "bank"), Some(Some(500)));
    }

    #[test]
    fn changes_that_are_never_repeated_are_forgotten() {
        let audit = Audit::default();
        for number in 0..5000 {
            let account = Account::Changes("bank".into(), number.to_string());
            audit.charge(Instant::default() + Quota::LINE_COST * number, account);
        }
        assert!(audit.0.lock().len() <= 1024);
    }
}
