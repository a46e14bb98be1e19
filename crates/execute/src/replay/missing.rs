//! Nobody is told that a name is missing which exists by now.
//!
//! A transaction goes by the catalog of an earlier request, and a snapshot includes the catalog. PostgreSQL looks each name
//! up in the latest. So before such an error or null is used, the transaction runs again if it can, and otherwise gets 40001.

use conclave_plan::catalog::{Catalog, Object, is_temporary, schema_name};
use conclave_plan::stop::{Abort, Flow, RetryCause, Stop, not_serializable};
use conclave_runtime::Bug;
use conclave_syntax::ast::unqualified;
use conclave_value::{SqlError, SqlState};

use super::promise::Promise;
use crate::Engine;
use crate::executor::Executor;
use crate::work::Work;

const STATES: [SqlState; 5] = [
    SqlState::UNDEFINED_TABLE,
    SqlState::UNDEFINED_COLUMN,
    SqlState::UNDEFINED_FUNCTION,
    SqlState::UNDEFINED_OBJECT,
    SqlState::INVALID_SCHEMA_NAME,
];

fn mentions(text: &str, name: &str) -> bool {
    let goes_on = |it: char| it.is_alphanumeric() || it == '_';
    !name.is_empty()
        && text.match_indices(name).any(|(at, _)| {
            !text[..at].ends_with(goes_on) && !text[at + name.len()..].starts_with(goes_on)
        })
}

/// A text that has the missing name.
#[derive(Clone, Copy)]
struct Missing<'a> {
    text: &'a str,
    is_column: bool,
}

/// Whether the object has a name that is `meant`, and that it lacks in the `earlier` catalog. Its columns may count too.
fn has_new_name(
    object: &Object,
    earlier: &Catalog,
    with_columns: bool,
    is_meant: impl Fn(&str) -> bool,
) -> bool {
    let old = || earlier.object(&object.key());
    if is_temporary(schema_name(object.name())) {
        return false;
    } else if is_meant(unqualified(object.name()))
        && old().is_none_or(|it| it.name() != object.name())
    {
        return true;
    }
    let Object::Table(table) = object else { return false };
    let is_new = |name| matches!(old(), Some(Object::Table(old)) if old.column(name).is_err());
    with_columns && table.live_columns().any(|(_, it)| is_meant(&it.name) && is_new(&it.name))
}

impl Work {
    /// Having read nothing new, a step would not have its catalog checked before its error leaves.
    async fn doubt_catalog(&mut self, engine: &Engine) -> Flow<()> {
        self.note_statement_for_promise();
        if self.promise() == Promise::Serial
            && self.has_read()
            && !self.transaction.is_on_snapshot()
            && self.has_old_catalog(engine).await?
        {
            self.transaction.rely_on_reads();
        }
        Ok(())
    }

    /// Whether nothing else would move it on to a later catalog.
    fn keeps_old_catalog(&self) -> bool {
        let is_old = self.transaction.has_anchor()
            || (self.transaction.is_on_snapshot() && self.answers.given().is_some());
        is_old
            && !self.answers.is_replaying()
            && matches!(self.promise(), Promise::Serial | Promise::Snapshot)
    }

    async fn require_name_still_missing(
        &mut self,
        engine: &Engine,
        missing: Missing<'_>,
    ) -> Flow<()> {
        let Missing { text, is_column } = missing;
        let own = match &self.bulk_transaction {
            Some(bulk_transaction) => &bulk_transaction.base,
            // It may have dropped that itself. Another's change of the name has it run again.
            None if self.attempt.catalog.is_private => return Ok(()),
            None => &self.attempt.catalog,
        };
        let (latest, folded) = (engine.current_catalog().await?, text.to_ascii_lowercase());
        let is_meant = |name: &str| mentions(text, name) || mentions(&folded, name);
        if latest.version == own.version
            || !latest.objects().any(|it| has_new_name(it, own, is_column, is_meant))
        {
            return Ok(());
        } else if self.promise() == Promise::Serial {
            return Err(Stop::Retry(RetryCause::StaleSnapshot));
        }
        let detail = "It names something that was created after its snapshot.";
        Err(Stop::Abort(Abort::Lost(not_serializable(detail))))
    }
}

impl Executor<'_> {
    /// Must precede the use of an error, by the client or by a handler.
    pub async fn doubt_catalog_for(&mut self, error: &SqlError) -> Flow<()> {
        if STATES.contains(&error.state) {
            // The first word only tells the kind of thing.
            let text = error.message.trim_start_matches(|it: char| it.is_ascii_lowercase());
            let is_column = error.state == SqlState::UNDEFINED_COLUMN;
            self.doubt_missing(Missing { text, is_column }).await
        } else {
            Ok(())
        }
    }

    /// The same for any answer that the object which `text` names is missing.
    pub(crate) async fn doubt_catalog(&mut self, text: &str) -> Flow<()> {
        self.doubt_missing(Missing { text, is_column: false }).await
    }

    async fn doubt_missing(&mut self, missing: Missing<'_>) -> Flow<()> {
        // That bug would otherwise be made good here.
        let is_blind = || self.engine.runtime().planted(Bug("FirstQueryKeepsEarlyReads"));
        if self.work.keeps_old_catalog() && !is_blind() {
            Box::pin(self.work.require_name_still_missing(self.engine, missing)).await?;
        }
        // Once is enough for a step.
        match std::mem::take(&mut self.may_have_old_catalog) {
            true => Box::pin(self.work.doubt_catalog(self.engine)).await,
            false => Ok(()),
        }
    }
}
