//! What a hub is told of the session whose work it runs, and what that work may set there.
//!
//! # Invariants
//!
//! - **A hub shows what the session's own instance would, or declines.** It has every parameter as it is shown.
//! - **It sets only labels:** parameters that change nothing but what is shown. Those that outlast the transaction go back
//!   with its answers, and so are in its redo record too.

use std::collections::BTreeMap;
use std::sync::Arc;

use conclave_types::Level;
use serde::{Deserialize, Serialize};

use super::{Configuration, Kind, UserSchema, look_up};
use crate::protocol::User;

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

/// What a [borrowed](Configuration::borrowed) configuration lacks of its session.
#[derive(Serialize, Deserialize)]
pub struct LentSession {
    facts: Arc<SessionFacts>,
    shown: BTreeMap<String, String>,
    temporary_schema: Option<Arc<str>>,
    user_schema: Option<Arc<str>>,
}

/// Labels with their new values.
pub type Labels = Vec<(String, String)>;

/// Whether a parameter, in lower case, changes nothing but what is shown.
pub fn is_label(name: &str) -> bool {
    name.contains('.')
        || name == "synchronous_commit"
        || matches!(look_up(name), Some((_, _, Kind::Label | Kind::Hint | Kind::HintFlag)))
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

    pub fn lend(&self, facts: &Arc<SessionFacts>) -> LentSession {
        LentSession {
            facts: facts.clone(),
            shown: self.shown.clone(),
            temporary_schema: self.temporary_schema.clone(),
            user_schema: self.user_schema().map(Arc::from),
        }
    }

    /// For one that has been borrowed.
    pub fn with_session(&self, lent: LentSession) -> Self {
        let LentSession { facts, shown, temporary_schema, user_schema } = lent;
        let user_schema = user_schema.map_or(UserSchema::Absent, UserSchema::Named);
        Self { lender: Some(facts), shown, temporary_schema, user_schema, ..self.clone() }
    }

    /// Present only on a hub.
    #[inline]
    pub fn lender(&self) -> Option<&Arc<SessionFacts>> {
        self.lender.as_ref()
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
            codec::encode(&configuration.lend(&facts.into())),
            b"\x01u\x01\x01d\x01\x01h\x01\x15session_authorization\x01u\0\0"
        );
    }

    #[test]
    fn fuzz_lent_sessions() {
        conclave_simulator::fuzz_codec!(LentSession);
    }
}
