//! What sessions put into the process's log, and the bounds on that.

use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use conclave_runtime::Instant;
use conclave_syntax::ast::{CopyDirection, Statement};

/// How many lines the process's log has yet to write. Whatever writes the log keeps the count.
pub static LOG_BACKLOG: AtomicUsize = AtomicUsize::new(0);

/// Which of a session's statements are logged.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Logging {
    /// `log_statement`: those of this class or a lower one.
    pub statements: StatementClass,
    /// `log_min_duration_statement`.
    pub duration_min: Option<Duration>,
}

impl Logging {
    #[inline]
    pub fn is_on(self) -> bool {
        self != Self::default()
    }

    /// Logs all that either does.
    pub fn or(self, other: Self) -> Self {
        let duration_min = self.duration_min.into_iter().chain(other.duration_min).min();
        Self { statements: self.statements.max(other.statements), duration_min }
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum StatementClass {
    /// No statement has it.
    #[default]
    None,
    Definition,
    Change,
    Other,
}

impl StatementClass {
    /// The highest that a value of `log_statement` logs.
    pub(crate) fn named(name: &str) -> Option<Self> {
        let names = [
            ("none", Self::None),
            ("ddl", Self::Definition),
            ("mod", Self::Change),
            ("all", Self::Other),
        ];
        names.into_iter().find(|(own, _)| *own == name).map(|(_, class)| class)
    }

    /// As in PostgreSQL, what a routine does is not looked at. Unlike there, a change inside `WITH` counts. A new kind of
    /// statement counts as a definition until it is listed, so that no log misses it.
    pub fn of(statement: &Statement) -> Self {
        use Statement::*;
        match statement {
            Insert(_) | Update(_) | Delete(_) | Truncate { .. } => Self::Change,
            Copy(copy) if matches!(copy.direction, CopyDirection::In { .. }) => Self::Change,
            Query(query) => {
                let inner = query.with.iter().flat_map(|with| &with.tables);
                inner.map(|it| Self::of(&it.statement)).fold(Self::Other, Self::min)
            }
            Explain { analyze: true, statement, .. } => Self::of(statement),
            Prepare { statement, .. } => Self::of(&statement.tree),
            Call(_)
            | Do(_)
            | Copy(_)
            | Explain { .. }
            | Transaction(_)
            | Set { .. }
            | Reset(_)
            | Show(_)
            | DiscardAll
            | DiscardPlans
            | DiscardTemporary
            | Execute { .. }
            | Deallocate(_)
            | Declare { .. }
            | Fetch { .. }
            | Close(_)
            | Vacuum(_)
            | Analyze(_)
            | Reindex(_)
            | Listen(_)
            | Unlisten(_)
            | Notify { .. }
            | SetConstraints { .. }
            | Lock { .. } => Self::Other,
            _ => Self::Definition,
        }
    }
}

/// Bounds lines that a client can cause at will. Time refills it. What exceeds it is counted.
#[derive(Default)]
pub struct Quota {
    full_at: Instant,
    unlogged: u64,
}

impl Quota {
    /// What one line takes from it.
    pub const LINE_COST: Duration = Duration::from_millis(100);

    /// If a line may be written, returns how many have been left out since the last, if any. `burst` lines may come at once.
    pub fn charge(&mut self, now: Instant, burst: u32) -> Option<Option<u64>> {
        if !self.admits(now, burst) {
            return None;
        }
        self.full_at = self.full_at.max(now) + Self::LINE_COST;
        Some(Some(std::mem::take(&mut self.unlogged)).filter(|count| *count > 0))
    }

    /// Whether a line may be written. If not, it is counted as left out.
    pub fn admits(&mut self, now: Instant, burst: u32) -> bool {
        let has_room = self.full_at < now + Self::LINE_COST * burst;
        self.unlogged += u64::from(!has_room);
        has_room
    }

    pub fn is_as_new(&self, now: Instant) -> bool {
        self.full_at <= now && self.unlogged == 0
    }
}
