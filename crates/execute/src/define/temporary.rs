//! Temporary objects. They are ordinary ones, in a schema that only one session searches and that is
//! dropped when that session has ended (`session::sweeper`).

use std::sync::Arc;

use conclave_plan::bind::bind_view;
use conclave_plan::catalog::*;
use conclave_plan::protocol::Severity;
use conclave_plan::stop::{Flow, error, fail, unsupported};
use conclave_syntax::ast::{
    ConstraintKind, OnCommit, Statement, TEMPORARY, qualified, schema_of, unqualified,
};
use conclave_transaction::Allowance;
use conclave_value::Result;

use super::Definer;
use super::meanings::Fate;
use super::types::contents_of;
use crate::executor::temporary_schema_name;
use crate::work::Work;

fn created_name(statement: &mut Statement) -> Option<&mut String> {
    use Statement::*;
    match statement {
        CreateTable(table) | CreateTableAs { table, .. } => Some(&mut table.name),
        CreateRoutine(routine) => Some(&mut routine.name),
        CreateView { name, .. } | CreateSequence { name, .. } | CreateType { name, .. } => {
            Some(name)
        }
        _ => None,
    }
}

/// Whether it only adds a temporary table that refers to none, which no running statement can be using.
pub(super) fn disturbs_nothing(statement: &Statement) -> bool {
    let Statement::CreateTable(table) = statement else { return false };
    schema_of(&table.name).is_some_and(|it| it == TEMPORARY || is_temporary(it))
        && !table.constraints.iter().any(|it| matches!(it.kind, ConstraintKind::ForeignKey(_)))
}

/// A foreign key stays among temporary tables, or among lasting ones.
pub(super) fn require_same_life(child: &str, parent: &str) -> Result<()> {
    match [child, parent].map(|key| is_temporary(schema_name(key))) {
        [own, other] if own == other => Ok(()),
        [own, _] => {
            let life = if own { "temporary" } else { "permanent" };
            fail!(
                INVALID_TABLE_DEFINITION,
                "constraints on {life} tables may reference only {life} tables"
            )
        }
    }
}

/// A column or a field cannot always be dropped along with its type, and the end of a session must not fail.
pub(super) fn require_lasting_types(catalog: &Catalog, before: &Catalog) -> Result<()> {
    let lasts = |key: &str| !is_temporary(schema_name(key));
    let fleeting_types = |object: &Object| {
        let name = |it| match catalog.domains_of(it).next() {
            Some(domain) => Some(domain.name.clone()),
            None => it.base.user().map(|it| it.name.clone()),
        };
        Vec::from_iter(object.declarations().into_iter().filter_map(name).filter(|it| !lasts(it)))
    };
    for object in catalog.objects_changed_since(before) {
        let types = fleeting_types(&object);
        if lasts(object.name()) && !types.is_empty() {
            let known = before.owner_of(object.oid()).map(fleeting_types).unwrap_or_default();
            if types.len() > known.len() {
                unsupported!("a temporary type in {}, which is not temporary,", object.title());
            }
        }
    }
    Ok(())
}

impl Work {
    /// The session's tables that a commit must drop or empty.
    pub fn tables_ending_with_commit(&self) -> Vec<Arc<Table>> {
        // A change in bulk leaves no trace in `written`.
        let may_have_rows = |table: &Table| {
            self.attempt.catalog.is_private
                || self.is_bulk_transaction()
                || self.attempt.written.contains(&table.storage_id())
        };
        let ending = |object: &Object| match object {
            Object::Table(it) if it.on_commit != OnCommit::PreserveRows && may_have_rows(it) => {
                Some(it.clone())
            }
            _ => None,
        };
        self.attempt.catalog.temporary_relations().into_iter().filter_map(ending).collect()
    }
}

impl Definer<'_, '_> {
    /// Makes the session's temporary schema if the statement needs it. A view of anything temporary
    /// is moved there.
    pub(super) async fn provide_for_temporary(&mut self, statement: &mut Statement) -> Flow<()> {
        if let Statement::CreateView { name, query, .. } = statement
            && let Some(own) = self.catalog().temporary_schema()
            && schema_of(name) != Some(TEMPORARY)
        {
            let (_, basis) = self.catalog().derive(|it| bind_view(it, &query.tree));
            let is_own = |key: &&String| schema_name(key) == own;
            if basis.names().filter(is_own).any(|key| self.catalog().is_name_taken(key)) {
                if schema_of(name).is_some() {
                    fail!(
                        INVALID_TABLE_DEFINITION,
                        "cannot create temporary relation in non-temporary schema"
                    );
                }
                let notice =
                    error!(SUCCESSFUL_COMPLETION, "view \"{name}\" will be a temporary view");
                self.executor.notice(Severity::Notice, notice)?;
                *name = qualified(TEMPORARY, unqualified(name));
            }
        }
        if created_name(statement).is_some_and(|name| schema_of(name) == Some(TEMPORARY)) {
            self.begin_change(disturbs_nothing(statement))?;
            self.require_on_database(conclave_syntax::ast::Privilege::Temporary)?;
            self.await_turn().await?;
            self.create_temporary_schema().await?;
        }
        Ok(())
    }

    async fn create_temporary_schema(&mut self) -> Flow<()> {
        let name = temporary_schema_name(self.executor.engine, self.executor.identity()?);
        let work = &mut *self.executor.work;
        if work.attempt.catalog.temporary_schema().is_none() {
            let lasting = work.attempt.lasting.as_ref().unwrap_or(&work.attempt.configuration);
            let [current, lasting] = [&work.attempt.configuration, lasting]
                .map(|it| it.with_temporary_schema(Some(&name)));
            work.configure(Arc::new(current), Some(Arc::new(lasting)));
        }
        if work.attempt.catalog.schema(&name).is_some() {
            return Ok(());
        }
        let (name, host) = (name.to_string(), Some(self.executor.engine.database().me()));
        let mut grants = Grants::default();
        grants.set(Grants::EVERYONE, conclave_syntax::ast::Privilege::Usage, true);
        self.executor
            .put_object(Object::Schema(Arc::new(Schema { oid: NEW_OID, name, grants, host })))
            .await
    }

    /// `DISCARD TEMP`.
    pub async fn discard_temporary(&mut self) -> Flow<()> {
        if self.catalog().temporary_schema().is_none() {
            return Ok(());
        }
        self.executor.work.read_catalog(self.executor.engine).await?;
        let contents = self.catalog().temporary_schema().map(|it| contents_of(self.catalog(), it));
        self.drop_with_dependents(&contents.unwrap_or_default()).await
    }

    pub async fn end_with_commit(&mut self, tables: Vec<Arc<Table>>) -> Flow<()> {
        self.executor.identity()?;
        self.await_turn_to_empty(&tables).await?;
        let (dropped, emptied): (Vec<_>, _) =
            tables.into_iter().partition(|table| table.on_commit == OnCommit::Drop);
        self.drop_with_dependents(&Vec::from_iter(dropped.into_iter().map(Object::Table))).await?;
        for table in emptied {
            let table = self.catalog().table(&table.name)?.clone();
            let keeps_rows = |it: &Referrer| it.child.on_commit == OnCommit::PreserveRows;
            if self.catalog().referrers(&table).iter().any(keeps_rows) {
                fail!(FEATURE_NOT_SUPPORTED, "unsupported ON COMMIT and foreign key combination");
            }
            self.executor.await_access(&table).await?;
            table.trees().try_for_each(|tree| self.executor.work.transaction.drop_tree(tree))?;
            self.put_empty(Table::clone(&table), Allowance::Reserve).await?;
        }
        Ok(())
    }

    async fn drop_with_dependents(&mut self, objects: &[Object]) -> Flow<()> {
        let before = self.executor.work.attempt.catalog.clone();
        for object in objects {
            self.executor.work.expect_writes();
            // A table takes its sequences along.
            if self.catalog().object(&object.key()).is_some() {
                self.remove(object).await?;
            }
        }
        for object in objects {
            self.drop_dependents(object, true).await?;
        }
        let fate = Fate::Drop { what: "temporary objects", cascade: true };
        Box::pin(self.keep_meanings(&before, fate)).await
    }
}
