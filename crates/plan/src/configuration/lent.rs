//! What a hub is told of the session whose work it runs, and what that work may set there.
//!
//! # Invariants
//!
//! - **A hub shows what the session's own instance would, or declines.** It has every parameter as it is shown.
//! - **It sets only labels:** parameters that change nothing but what is shown. Those that outlast the transaction go back
//!   with its answers, and so are in its redo record too. It also takes a local `lock_timeout`, but leaves long waits under that to the origin.

use std::collections::BTreeMap;
use std::sync::Arc;

use conclave_types::Level;
use conclave_value::{DateOrder, Encoding};
use serde::{Deserialize, Serialize};

use super::{Configuration, Kind, UserSchema, look_up};
use crate::protocol::{Severity, User};
use crate::routine::Readings;

/// Of names and values. They go along with every request, and a session that has more lends nothing.
const LENT_BYTES_MAX: usize = 8 << 10;

/// What no statement changes of its session.
#[derive(Clone, Serialize, Deserialize)]
pub struct SessionFacts {
    pub user: User,
    /// As its client has named it.
    pub database: String,
    pub client_host: Option<String>,
}

/// The part of a lent session that is no parameter.
#[derive(Serialize, Deserialize)]
pub struct Lender {
    pub facts: Arc<SessionFacts>,
    pub readings: Readings,
}

/// What a [borrowed](Configuration::borrowed) configuration lacks of its session.
#[derive(Serialize, Deserialize)]
pub struct LentSession {
    lender: Arc<Lender>,
    shown: BTreeMap<String, String>,
    temporary_schema: Option<Arc<str>>,
    user_schema: Option<Arc<str>>,
    date_order: DateOrder,
    encoding: Encoding,
    verbosity: Option<Severity>,
}

/// Labels with their new values.
pub type Labels = Vec<(String, String)>;

/// Whether a parameter, in lower case, changes nothing but what is shown.
fn is_label(name: &str) -> bool {
    name.contains('.')
        || name == "synchronous_commit"
        || matches!(look_up(name), Some((_, _, Kind::Label | Kind::Hint | Kind::HintFlag)))
}

/// Whether a hub can set the parameter for a transaction that arrives whole.
pub fn is_set_by_hubs(name: &str, is_local: bool) -> bool {
    match name {
        // Clients are told of a change of the first.
        "application_name" | "lock_timeout" => is_local,
        _ => is_label(name),
    }
}

/// Whether a hub can show the parameter. These two follow from more than it is told.
pub fn is_shown_by_hubs(name: &str) -> bool {
    !matches!(name, "transaction_isolation" | "in_hot_standby")
}

impl Configuration {
    pub fn can_be_lent(&self, level: Level) -> bool {
        level >= Level::V0_6 && self.shown_bytes() <= LENT_BYTES_MAX
    }

    /// Whether it surely can still be lent after this setting.
    pub fn can_be_lent_with(&self, name: &str, value: &str) -> bool {
        let replaced = self.shown.get(name).map_or(0, |it| name.len() + it.len());
        self.shown_bytes() - replaced + name.len() + value.len() <= LENT_BYTES_MAX
    }

    pub fn lend(&self, lender: Lender) -> LentSession {
        LentSession {
            lender: Arc::new(lender),
            shown: self.shown.clone(),
            temporary_schema: self.temporary_schema.clone(),
            user_schema: self.user_schema().map(Arc::from),
            date_order: self.date_order,
            encoding: self.encoding,
            verbosity: self.verbosity,
        }
    }

    /// For one that has been borrowed.
    pub fn with_session(&self, lent: LentSession) -> Self {
        Self {
            lender: Some(lent.lender),
            shown: lent.shown,
            temporary_schema: lent.temporary_schema,
            user_schema: lent.user_schema.map_or(UserSchema::Absent, UserSchema::Named),
            date_order: lent.date_order,
            encoding: lent.encoding,
            verbosity: lent.verbosity,
            ..self.clone()
        }
    }

    /// Present only on a hub.
    #[inline]
    pub fn lender(&self) -> Option<&Lender> {
        self.lender.as_deref()
    }

    /// Whether a parameter of the application's own would be new to the session.
    pub fn lacks_name(&self, name: &str) -> bool {
        name.contains('.') && !self.shown.contains_key(name)
    }

    pub fn labels_changed_since(&self, earlier: &Self) -> Labels {
        let changed = self.shown.iter().filter(|&(name, it)| earlier.shown.get(name) != Some(it));
        let labels = changed.filter(|(name, _)| is_label(name));
        labels.map(|(name, value)| (name.clone(), value.clone())).collect()
    }

    /// For labels that a hub has checked.
    pub fn with_labels(self: &Arc<Self>, labels: Labels) -> Arc<Self> {
        let mut changed = self.clone();
        if !labels.is_empty() {
            Arc::make_mut(&mut changed).shown.extend(labels);
        }
        changed
    }
}

#[cfg(test)]
mod tests {
    use conclave_types::codec;

    use super::*;

    #[test]
    fn golden_bytes_of_a_lent_session() {
        let user = User { name: "u".into(), is_administrator: true };
        let configuration = Configuration::of(&user);
        let facts = SessionFacts { user, database: "d".into(), client_host: Some("h".into()) };
        assert_eq!(
            codec::encode(
                &configuration.lend(Lender { facts: facts.into(), readings: Readings::default() })
            ),
            b"\x01u\x01\x01d\x01\x01h\0\x01\x15session_authorization\x01u\0\0\0\0\0"
        );
    }

    #[test]
    fn fuzz_lent_sessions() {
        conclave_simulator::fuzz_codec!(LentSession);
    }
}
