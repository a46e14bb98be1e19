//! The error that a client is shown.

use std::fmt;
use std::ops::{Deref, DerefMut};

use serde::{Deserialize, Serialize};

use crate::SqlState;

pub type Result<T, E = SqlError> = std::result::Result<T, E>;

/// Boxed, so that a `Result<Value>` is no larger than a `Value`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SqlError(Box<ErrorFields>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErrorFields {
    pub state: SqlState,
    pub message: String,
    pub detail: Option<String>,
    pub hint: Option<String>,
    /// In the statement's text, in characters, counted from 1.
    pub position: Option<u32>,
    /// What was going on, such as the routine or the line of a `COPY`.
    pub context: Option<String>,
    pub table: Option<String>,
    pub column: Option<String>,
    pub constraint: Option<String>,
    /// The table whose values the detail shows. Its name may be another's too.
    pub table_oid: Option<u32>,
    /// A routine has chosen its state and its texts.
    pub is_raised: bool,
}

/// A zero byte parts a schema from a name, and would end a message on the wire.
fn readable(text: String) -> String {
    if text.contains('\0') { text.replace('\0', ".") } else { text }
}

impl SqlError {
    #[cold]
    pub fn new(state: SqlState, message: impl Into<String>) -> Self {
        Self(Box::new(ErrorFields {
            state,
            message: readable(message.into()),
            detail: None,
            hint: None,
            position: None,
            context: None,
            table: None,
            column: None,
            constraint: None,
            table_oid: None,
            is_raised: false,
        }))
    }

    /// 0A000: "`feature` is not supported".
    pub fn unsupported(feature: impl fmt::Display) -> Self {
        Self::new(SqlState::FEATURE_NOT_SUPPORTED, format!("{feature} is not supported"))
    }

    #[must_use]
    pub fn with_detail(mut self, detail: impl Into<String>) -> Self {
        self.detail = Some(readable(detail.into()));
        self
    }

    #[must_use]
    pub fn with_hint(mut self, hint: impl Into<String>) -> Self {
        self.hint = Some(hint.into());
        self
    }

    /// Adds a line of context, outside any that is there.
    #[must_use]
    pub fn with_context(mut self, context: impl fmt::Display) -> Self {
        self.context = Some(readable(match self.context.take() {
            Some(inner) => format!("{inner}\n{context}"),
            None => context.to_string(),
        }));
        self
    }

    /// Sets the position, unless a more precise one has been set already.
    #[must_use]
    pub fn at(mut self, position: u32) -> Self {
        self.position.get_or_insert(position);
        self
    }

    /// Roughly.
    pub fn memory_size(&self) -> usize {
        let texts = [&self.detail, &self.hint, &self.context].into_iter().flatten();
        size_of::<ErrorFields>() + self.message.len() + texts.map(String::len).sum::<usize>()
    }

    pub(crate) fn division_by_zero() -> Self {
        Self::new(SqlState::DIVISION_BY_ZERO, "division by zero")
    }

    pub(crate) fn out_of_range(message: impl Into<String>) -> Self {
        Self::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message)
    }

    pub(crate) fn invalid_parameter(message: impl Into<String>) -> Self {
        Self::new(SqlState::INVALID_PARAMETER_VALUE, message)
    }

    pub(crate) fn invalid_input(type_name: impl fmt::Display, text: &str) -> Self {
        Self::new(
            SqlState::INVALID_TEXT_REPRESENTATION,
            format!("invalid input syntax for type {type_name}: \"{text}\""),
        )
    }
}

impl Deref for SqlError {
    type Target = ErrorFields;

    fn deref(&self) -> &ErrorFields {
        &self.0
    }
}

impl DerefMut for SqlError {
    fn deref_mut(&mut self) -> &mut ErrorFields {
        &mut self.0
    }
}

impl fmt::Display for SqlError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}", self.state, self.message)
    }
}

impl std::error::Error for SqlError {}
