//! Literals whose value depends on when, and in which time zone, they are read.
//!
//! Plans are shared by sessions, so such a literal is read as its statement runs. PostgreSQL reads it when
//! a session plans, and keeps that. Whatever outlives one run must therefore remember its [`Moment`].

use conclave_value::{Context, DateOrder, TimeZone};
use serde::{Deserialize, Serialize};

use super::Expression;

/// All that the value of a literal may depend on.
#[derive(Clone, Serialize, Deserialize)]
pub struct Moment {
    zone: TimeZone,
    now: i64,
    /// A plan that is made for any but the default is not forwarded.
    #[serde(skip)]
    pub date_order: DateOrder,
}

impl Moment {
    pub fn of(context: &Context) -> Self {
        Self { zone: context.zone.clone(), now: context.now, date_order: context.date_order }
    }

    /// Whether a literal has no zone of its own, or is a word such as `'now'`.
    pub(crate) fn matters_to(literal: &Expression) -> bool {
        const DAYS_HOURS_AND_MINUTES: i64 = ((400 * 24 + 1) * 60 + 1) * 60_000_000;
        let zone = TimeZone::parse("5").expect("it is an offset");
        !Self { zone, now: DAYS_HOURS_AND_MINUTES, date_order: DateOrder::Mdy }
            .agrees_with(&Context::default(), std::slice::from_ref(literal))
            || DateOrder::others()
                .iter()
                .any(|it| literal.evaluate(&[], it) != literal.evaluate(&[], &Context::default()))
    }

    pub fn context(&self) -> Context {
        Context {
            zone: self.zone.clone(),
            now: self.now,
            date_order: self.date_order,
            ..Context::default()
        }
    }

    /// Whether the literals are in `context` what they were then.
    pub fn agrees_with(&self, context: &Context, literals: &[Expression]) -> bool {
        let then = self.context();
        literals.iter().all(|it| it.evaluate(&[], &then) == it.evaluate(&[], context))
    }
}
