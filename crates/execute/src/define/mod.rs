//! Statements that change the catalog. Each is part of its transaction like any other write.

mod alter;
mod alter_type;
mod audit;
mod columns;
mod database;
mod domains;
mod drop;
mod extensions;
mod grants;
mod groups;
mod labels;
mod likeness;
mod literals;
mod meanings;
mod names;
mod objects;
mod owners;
mod permission;
mod publication;
mod quota;
mod retention;
mod retype;
mod roles;
mod routines;
mod table;
mod temporary;
mod triggers;
mod types;
mod views;

use conclave_plan::bind::tables_of_view;
use conclave_plan::catalog::{Catalog, Object, Oid, beside, is_temporary, schema_name};
use conclave_plan::plan::{Body, Plan};
use conclave_plan::protocol::{Outcome, Severity};
use conclave_plan::stop::{Flow, error, fail, unsupported};
use conclave_syntax::ast::{
    AccessStatement, LockMode, ObjectKind, Privilege, Statement, unqualified,
};
use conclave_value::SqlError;

use self::meanings::Fate;
pub use self::names::{TextKind, resolve_text};
pub use self::objects::store_vintages;
pub(crate) use self::quota::ROLE_BYTES_MAX;
use crate::change::Changer;
use crate::executor::{Executor, Frame};
use crate::notify;

/// Runs one statement that changes the schema.
pub struct Definer<'e, 'a> {
    executor: &'e mut Executor<'a>,
}

/// The part of a [`Definer`] for roles, their grants and defaults, and the database that they log in to.
struct AccessDefiner<'e, 'a> {
    executor: &'e mut Executor<'a>,
}

/// The part of a [`Definer`] for domains, other types and schemas.
struct TypeDefiner<'e, 'a> {
    executor: &'e mut Executor<'a>,
}

impl Executor<'_> {
    pub(crate) async fn put_object(&mut self, object: Object) -> Flow<()> {
        self.work.put_object(self.engine, object).await
    }

    /// For an object with this key, whose identifier is needed before it can be put.
    async fn next_oid(&mut self, key: &str) -> Flow<Oid> {
        Ok(self.work.free_oids(self.engine, 1, is_temporary(schema_name(key))).await?[0])
    }
}

impl<'e, 'a> Definer<'e, 'a> {
    pub fn new(executor: &'e mut Executor<'a>) -> Self {
        Self { executor }
    }

    fn catalog(&self) -> &Catalog {
        self.executor.catalog()
    }

    fn changer(&mut self) -> Changer<'_, 'a> {
        Changer::new(self.executor)
    }

    fn access(&mut self) -> AccessDefiner<'_, 'a> {
        AccessDefiner { executor: self.executor }
    }

    fn types(&mut self) -> TypeDefiner<'_, 'a> {
        TypeDefiner { executor: self.executor }
    }
}

impl Definer<'_, '_> {
    pub async fn define(&mut self, plan: &Plan, frame: &mut Frame) -> Flow<Outcome> {
        let Body::Define(statement, _) = &plan.body else { unreachable!("it defines nothing") };
        let (statement, count) = (&mut Statement::clone(statement), self.catalog().changes.len());
        let outcome = self.carry_out(statement, plan, frame).await?;
        self.name_command(statement, outcome.verb, count);
        Ok(outcome)
    }

    async fn carry_out(
        &mut self,
        statement: &mut Statement,
        plan: &Plan,
        frame: &mut Frame,
    ) -> Flow<Outcome> {
        Box::pin(self.provide_for_temporary(statement)).await?;
        match statement {
            // They name no object, and are part of many a payment.
            Statement::Set { .. } | Statement::Notify { .. } | Statement::SetConstraints { .. } => {
            }
            _ => self.executor.without_impostors(
                None,
                |it| names::resolve_names(it, statement, self.executor.rights()),
                |_| &[],
            )??,
        }
        match statement {
            Statement::Lock { tables, mode, waits } => {
                Box::pin(self.lock(tables, *mode, *waits)).await?;
                return Ok(Outcome::of("LOCK TABLE"));
            }
            Statement::SetConstraints { names, is_deferred } => {
                return self
                    .set_constraints(names, *is_deferred)
                    .await
                    .map(|()| Outcome::of("SET CONSTRAINTS"));
            }
            Statement::Vacuum(tables) | Statement::Analyze(tables) => {
                tables
                    .iter()
                    .try_for_each(|name| self.catalog().relation(name).map(std::mem::drop))?;
                let is_vacuum = matches!(statement, Statement::Vacuum(_));
                return Ok(Outcome::of(if is_vacuum { "VACUUM" } else { "ANALYZE" }));
            }
            Statement::Reindex(name) => {
                match name {
                    Some(name) => self.require_owner_of_relation(name)?,
                    None => self.require_administrator()?,
                }
                if let Some(name) = name.as_ref().filter(|it| !self.catalog().is_name_taken(it)) {
                    fail!(UNDEFINED_TABLE, "relation \"{name}\" does not exist");
                }
                return Ok(Outcome::of("REINDEX"));
            }
            Statement::Notify { channel, payload } => {
                return notify::notify(self.executor, channel, payload)
                    .map(|()| Outcome::of("NOTIFY"));
            }
            Statement::Listen(channel) => {
                let listening: futures::future::BoxFuture<_> =
                    Box::pin(notify::listen(self.executor, channel));
                return listening.await.map(|()| Outcome::of("LISTEN"));
            }
            Statement::Unlisten(channel) => {
                return notify::unlisten(self.executor, channel.as_deref())
                    .map(|()| Outcome::of("UNLISTEN"));
            }
            Statement::Set { name, value, local } => {
                return self
                    .executor
                    .set_parameter(name, value.as_deref(), *local)
                    .await
                    .map(|()| Outcome::of("SET"));
            }
            Statement::Reset(Some(name)) => {
                return self
                    .executor
                    .set_parameter(name, None, false)
                    .await
                    .map(|()| Outcome::of("RESET"));
            }
            _ => {}
        }
        Box::pin(self.change(statement, plan, frame)).await
    }

    async fn change(
        &mut self,
        statement: &Statement,
        plan: &Plan,
        frame: &mut Frame,
    ) -> Flow<Outcome> {
        self.authorize_definition(statement)?;
        self.access().require_database_for(statement)?;
        self.begin_change(temporary::disturbs_nothing(statement))?;
        if self.executor.rights().are_limited() && self.is_throttled(statement) {
            Box::pin(self.await_turn()).await?;
        }
        let before = self.executor.work.attempt.catalog.clone();
        if let Statement::CreateTableAs { table, columns, has_data, .. } = statement {
            let outcome =
                Box::pin(self.create_table_as(table, columns, *has_data, plan, frame)).await?;
            return self.charge_for_changes(&before).map(|()| outcome);
        }
        let outcome = self.change_schema(statement).await?;
        self.outwait_writers(statement, &before);
        Box::pin(self.keep_meanings(&before, Fate::Refuse)).await?;
        // Its triggers may have changed the schema with rights of their own.
        if !matches!(statement, Statement::Truncate { .. }) {
            self.authorize_names(&before)?;
            temporary::require_lasting_types(self.catalog(), &before)?;
            self.charge_for_changes(&before)?;
        }
        Ok(outcome)
    }

    /// In PostgreSQL these statements wait for their table's open writers, and most for its readers. So a migration may take it that no row with
    /// an earlier serial key is yet to come. Here the commit waits, and then checks what the transaction has read.
    fn outwait_writers(&mut self, statement: &Statement, before: &Catalog) {
        use conclave_syntax::ast::AlterAction::*;
        let passes_readers = |action| {
            matches!(
                action,
                &(ValidateConstraint(_)
                    | Tune(_)
                    | SetRetention(_)
                    | ResetRetention
                    | EnableTrigger { .. })
            )
        };
        let (name, passes_readers) = match statement {
            Statement::AlterTable(alter) => (&alter.name, alter.actions.iter().all(passes_readers)),
            Statement::CreateIndex(create) => (&create.table, true),
            Statement::CreateTrigger(create) => (&create.table, true),
            _ => return,
        };
        if let Some(tree) =
            before.table(name).ok().and_then(|it| self.executor.work.tree_to_lock(it))
        {
            if !passes_readers {
                self.executor.work.transaction.outwait_sharers_of(tree);
            }
            self.executor.work.transaction.outwait_lockers_of(tree);
        }
    }

    /// Keeping writers out costs everybody a change of schema, so only an owner may.
    async fn lock(&mut self, names: &[String], mode: LockMode, waits: bool) -> Flow<()> {
        use Privilege::{Delete, Insert, Select, Truncate, Update};
        let (mut tables, is_weak) = (Vec::new(), mode <= LockMode::RowExclusive);
        let sufficient: &[_] = match mode {
            LockMode::AccessShare => &[Select],
            LockMode::RowExclusive => &[Insert, Update, Delete, Truncate],
            _ => &[Update, Delete, Truncate],
        };
        for name in names {
            self.executor.authorize_naming(name)?;
            let relation = self.catalog().relation(name)?;
            sufficient
                .iter()
                .map(|it| self.executor.authorize(relation, *it))
                .reduce(Result::or)
                .transpose()?;
            match relation {
                Object::Table(table) => tables.push(table.clone()),
                Object::View(view) if is_weak => {
                    tables.extend(tables_of_view(self.catalog(), view, sufficient)?)
                }
                _ if is_weak => fail!(WRONG_OBJECT_TYPE, "cannot lock relation \"{name}\""),
                _ => unsupported!("this mode of LOCK on anything but a table"),
            }
        }
        if !is_weak {
            tables.iter().try_for_each(|it| self.require_owner(&Object::Table(it.clone())))?;
            let configuration = &self.executor.work.attempt.configuration;
            if configuration.is_read_only && !configuration.is_in_recovery {
                unsupported!("this mode of LOCK in a read-only transaction");
            }
            self.begin_change(false)?;
            Box::pin(self.await_turn()).await?;
        }
        self.executor.locking().lock_tables(&tables, mode, waits).await
    }

    fn begin_change(&mut self, disturbs_nothing: bool) -> Flow<()> {
        self.executor.identity()?;
        self.executor.refuse_if_read_only("a change of schema")?;
        if self.executor.open_statements > 0 && !disturbs_nothing {
            unsupported!("changing the schema while a statement is reading tables");
        }
        self.executor.work.expect_writes();
        Ok(())
    }

    async fn change_schema(&mut self, statement: &Statement) -> Flow<Outcome> {
        let verb = match statement {
            Statement::CreateTable(create) => {
                self.create_table(create).await.map(|()| "CREATE TABLE")
            }
            Statement::AlterTable(alter) => Box::pin(self.alter_table(alter))
                .await
                .map(|()| if alter.says_view { "ALTER VIEW" } else { "ALTER TABLE" }),
            Statement::CreateIndex(create) => {
                self.create_index(create).await.map(|()| "CREATE INDEX")
            }
            Statement::CreateSequence { name, if_not_exists, options } => {
                if self.claim_name(name, *if_not_exists)? {
                    self.create_sequence(name, options, None).await?;
                }
                Ok("CREATE SEQUENCE")
            }
            Statement::AlterSequence { name, if_exists, options } => {
                self.alter_sequence(name, *if_exists, options).await.map(|()| "ALTER SEQUENCE")
            }
            Statement::CreateView { name, or_replace, columns, query } => {
                self.create_view(name, *or_replace, columns, query).await.map(|()| "CREATE VIEW")
            }
            Statement::CreateRoutine(create) => {
                let verb = if create.aggregate.is_some() {
                    "CREATE AGGREGATE"
                } else if create.is_procedure {
                    "CREATE PROCEDURE"
                } else {
                    "CREATE FUNCTION"
                };
                self.create_routine(create).await.map(|()| verb)
            }
            Statement::Drop(drop) => self
                .drop_objects(drop)
                .await
                .map(|tag| if drop.says_aggregate { "DROP AGGREGATE" } else { tag }),
            Statement::Truncate { tables, restart_identity, cascade } => {
                self.truncate(tables, *restart_identity, *cascade).await.map(|()| "TRUNCATE TABLE")
            }
            Statement::CreateRole { name, options } => {
                self.access().create_role(name, options).await.map(|()| "CREATE ROLE")
            }
            Statement::AlterRole { name, options } => {
                self.access().alter_role(name, options).await.map(|()| "ALTER ROLE")
            }
            Statement::Grant(grant) => self.access().grant(grant, true).await.map(|()| "GRANT"),
            Statement::Revoke(grant) => self.access().grant(grant, false).await.map(|()| "REVOKE"),
            _ => Box::pin(self.change_rarer_part(statement)).await,
        };
        verb.map(Outcome::of)
    }

    async fn change_rarer_part(&mut self, statement: &Statement) -> Flow<&'static str> {
        match statement {
            Statement::CreateType { name, definition } => {
                self.types().create_type(name, definition).await
            }
            Statement::AlterDomain { name, action } => {
                self.types().alter_domain(name, action).await.map(|()| "ALTER DOMAIN")
            }
            Statement::AlterType { name, action } => {
                self.types().alter_type(name, action).await.map(|()| "ALTER TYPE")
            }
            Statement::AddLabel(add) => self.types().add_label(add).await.map(|()| "ALTER TYPE"),
            Statement::CreateTrigger(create) => {
                self.create_trigger(create).await.map(|()| "CREATE TRIGGER")
            }
            Statement::Access(statement) => Box::pin(self.change_access(statement)).await,
            Statement::CreateSchema { name, owner, if_not_exists } => {
                let owner = self.access().role_named(owner.as_deref().unwrap_or("current_user"))?;
                self.require_membership(owner.as_deref())?;
                let name = name
                    .as_ref()
                    .or(owner.as_ref())
                    .unwrap_or(&self.executor.engine.settings().administrator);
                self.types()
                    .create_schema(name, owner.as_deref(), *if_not_exists)
                    .await
                    .map(|()| "CREATE SCHEMA")
            }
            Statement::RenameDatabase { from, to } => {
                self.access().rename_database(from, to).await.map(|()| "ALTER DATABASE")
            }
            Statement::SetDefault(statement) => self.access().set_default(statement).await,
            Statement::Publication(statement) => {
                Box::pin(self.change_publications(statement)).await
            }
            Statement::Extension(statement) => self.change_extensions(statement).await,
            Statement::Comment { kind, object, text } => {
                self.comment(*kind, object, text.as_deref()).await.map(|()| "COMMENT")
            }
            Statement::SetOwner { kind, object, owner } => {
                self.set_owner(*kind, object, owner).await.map(|()| tags(*kind)[0])
            }
            Statement::Rename { kind, from, to, if_exists } => self
                .rename(*kind, from, &beside(from, to), *if_exists)
                .await
                .map(|()| tags(*kind)[0]),
            Statement::AlterRoutine { kind, object, attributes } => {
                self.alter_routine(*kind, object, attributes).await.map(|()| tags(*kind)[0])
            }
            Statement::RenameRoutine { kind, object, to } => {
                let name = beside(&object.name, to);
                self.rename_routine((*kind, object), &name).await.map(|()| tags(*kind)[0])
            }
            Statement::SetSchema { kind, object, schema, if_exists } => {
                let moving = self.set_schema((*kind, object), schema, *if_exists);
                Box::pin(moving).await.map(|()| tags(*kind)[0])
            }
            _ => unsupported!("this statement here"),
        }
    }

    async fn change_access(&mut self, statement: &AccessStatement) -> Flow<&'static str> {
        use AccessStatement::*;
        let verb = |is_granted| if is_granted { "GRANT" } else { "REVOKE" };
        match statement {
            Membership { membership, is_granted } => {
                self.access().change_membership(membership, *is_granted).await?;
                Ok(if *is_granted { "GRANT ROLE" } else { "REVOKE ROLE" })
            }
            OnDatabases { names, grant, is_granted } => self
                .access()
                .grant_on_databases(names, grant, *is_granted)
                .await
                .map(|()| verb(*is_granted)),
            Defaults { owners, schemas, grant, is_granted } => {
                self.access().grant_by_default((owners, schemas), grant, *is_granted).await?;
                Ok("ALTER DEFAULT PRIVILEGES")
            }
            SetDatabaseOwner { name, owner } => {
                self.set_database_owner(name, owner).await.map(|()| "ALTER DATABASE")
            }
            ReassignOwned { roles, to } => {
                self.reassign_owned(roles, to).await.map(|()| "REASSIGN OWNED")
            }
            DropOwned { roles, cascade } => {
                self.drop_owned(roles, *cascade).await.map(|()| "DROP OWNED")
            }
        }
    }

    /// Turns the error into a notice if the statement said `IF EXISTS` or `IF NOT EXISTS`.
    fn excuse(&mut self, mut error: SqlError, is_excused: bool) -> Flow<()> {
        if !is_excused {
            return Err(error.into());
        }
        error.message.push_str(", skipping");
        if !error.message.contains("already exists") {
            error.state = conclave_value::SqlState::SUCCESSFUL_COMPLETION;
        }
        self.executor.notice(Severity::Notice, error)
    }

    /// Whether to go on and create a relation of this name.
    fn claim_name(&mut self, name: &str, if_not_exists: bool) -> Flow<bool> {
        // A query would take the catalog's under any search path, and a change the user's.
        if conclave_plan::system::relation(None, unqualified(name)).is_some() {
            unsupported!("a relation with the name of one of the catalog's");
        }
        let is_taken = self.catalog().is_name_taken(name);
        if is_taken {
            self.excuse(
                error!(DUPLICATE_TABLE, "relation \"{name}\" already exists"),
                if_not_exists,
            )?;
        }
        Ok(!is_taken)
    }
}

/// The command tags for altering and for dropping an object of this kind.
fn tags(kind: ObjectKind) -> [&'static str; 2] {
    match kind {
        ObjectKind::Table | ObjectKind::Column | ObjectKind::Constraint => {
            ["ALTER TABLE", "DROP TABLE"]
        }
        ObjectKind::Index => ["ALTER INDEX", "DROP INDEX"],
        ObjectKind::Sequence => ["ALTER SEQUENCE", "DROP SEQUENCE"],
        ObjectKind::View => ["ALTER VIEW", "DROP VIEW"],
        ObjectKind::Function => ["ALTER FUNCTION", "DROP FUNCTION"],
        ObjectKind::Procedure => ["ALTER PROCEDURE", "DROP PROCEDURE"],
        ObjectKind::Routine => ["ALTER ROUTINE", "DROP ROUTINE"],
        ObjectKind::Role => ["ALTER ROLE", "DROP ROLE"],
        ObjectKind::Type => ["ALTER TYPE", "DROP TYPE"],
        ObjectKind::Domain => ["ALTER DOMAIN", "DROP DOMAIN"],
        ObjectKind::Schema => ["ALTER SCHEMA", "DROP SCHEMA"],
        ObjectKind::Trigger => ["ALTER TRIGGER", "DROP TRIGGER"],
    }
}

/// Makes up a name as PostgreSQL does: the parts, a suffix, and a number if need be.
fn invent_name(parts: &[&str], suffix: &str, is_taken: impl Fn(&str) -> bool) -> String {
    const NAME_LENGTH_MAX: usize = 63;
    let (first, rest) = (parts[0], &*parts[1..].join("_"));
    let mut names = (0..).map(|number| {
        let suffix = if number == 0 { suffix.to_owned() } else { format!("{suffix}{number}") };
        let room = NAME_LENGTH_MAX - suffix.len() - 1 - usize::from(!rest.is_empty());
        // The longer of the two is cut first.
        let rest_length = rest.len().min((room / 2).max(room.saturating_sub(first.len())));
        let kept = [(first, room - rest_length), (rest, rest_length)]
            .map(|(part, length)| &part[..part.floor_char_boundary(length)]);
        match kept {
            [first, ""] => format!("{first}_{suffix}"),
            [first, rest] => format!("{first}_{rest}_{suffix}"),
        }
    });
    names.find(|name| !is_taken(name)).expect("numbers do not run out")
}
