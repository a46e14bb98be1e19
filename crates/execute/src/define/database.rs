//! The database's name, and the settings that sessions begin with.

use std::sync::Arc;

use conclave_plan::catalog::{Audience, Defaults, MAINTENANCE_DATABASE, Object, Oid};
use conclave_plan::configuration::Configuration;
use conclave_plan::stop::{Flow, fail, unsupported};
use conclave_plan::system::ADMINISTRATOR_OID;
use conclave_syntax::ast::{ObjectKind, SetDefault, Statement, WhichRole};
use conclave_value::SqlError;

use super::AccessDefiner;

/// For one audience. A session takes those of four, which must leave it room for its own.
const SETTINGS_MAX: usize = 64;
const SETTING_BYTES_MAX: usize = 8 << 10;

impl AccessDefiner<'_, '_> {
    pub(super) fn database_name(&self) -> &str {
        self.executor.engine.database_name_in(self.executor.catalog())
    }

    /// What the maintenance database changes must be common to both, since it has no catalog of its own.
    pub(super) fn require_database_for(&self, statement: &Statement) -> Flow<()> {
        use Statement::{AlterRole, CreateRole, Drop, RenameDatabase, SetDefault};
        use conclave_syntax::ast::AccessStatement::{Membership, OnDatabases, SetDatabaseOwner};
        match statement {
            _ if !self.executor.catalog().is_for_maintenance() => Ok(()),
            CreateRole { .. } | AlterRole { .. } | RenameDatabase { .. } | SetDefault(_) => Ok(()),
            Drop(drop) if drop.kind == ObjectKind::Role => Ok(()),
            Statement::Access(it)
                if matches!(
                    **it,
                    Membership { .. } | OnDatabases { .. } | SetDatabaseOwner { .. }
                ) =>
            {
                Ok(())
            }
            _ => {
                let what = format!("changing the database \"{MAINTENANCE_DATABASE}\"");
                let hint = format!("Connect to the database \"{}\".", self.database_name());
                Err(SqlError::unsupported(what).with_hint(hint).into())
            }
        }
    }

    pub(super) fn require_database_named(&self, name: &str) -> Flow<()> {
        match name {
            _ if name == self.database_name() => Ok(()),
            MAINTENANCE_DATABASE => unsupported!("changing the database \"{name}\""),
            _ => fail!(INVALID_CATALOG_NAME, "database \"{name}\" does not exist"),
        }
    }

    pub(super) async fn rename_database(&mut self, from: &str, to: &str) -> Flow<()> {
        self.require_database_named(from)?;
        if from == to {
            fail!(DUPLICATE_DATABASE, "database \"{to}\" already exists");
        }
        self.executor.put_object(Object::Database(to.into())).await
    }

    pub(super) async fn set_default(&mut self, statement: &SetDefault) -> Flow<&'static str> {
        let SetDefault { role, database, name, value } = statement;
        database.iter().try_for_each(|name| self.require_database_named(name))?;
        let audience = Audience { role: self.find_role(role)?, is_in_database: database.is_some() };
        let old =
            self.executor.catalog().defaults(audience).into_iter().flat_map(|it| &it.settings);
        let kept = old.filter(|(own, _)| name.as_ref().is_some_and(|name| name != own));
        let settings = Vec::from_iter(kept.cloned().chain(name.clone().zip(value.clone())));
        let bytes: usize = settings.iter().map(|(name, value)| name.len() + value.len()).sum();
        if settings.len() > SETTINGS_MAX || bytes > SETTING_BYTES_MAX {
            fail!(
                CONFIGURATION_LIMIT_EXCEEDED,
                "at most {SETTINGS_MAX} settings can be stored, in {SETTING_BYTES_MAX} bytes"
            );
        }
        if let (Some(name), Some(value)) = (name, value) {
            Configuration::check_default(name, value, &self.executor.identity()?.user)?;
        }
        if settings.is_empty() {
            self.drop_defaults(audience).await?;
        } else {
            let defaults = Arc::new(Defaults { audience, settings });
            self.executor.put_object(Object::Defaults(defaults)).await?;
        }
        let is_of_database = *role == WhichRole::All && database.is_some();
        Ok(if is_of_database { "ALTER DATABASE" } else { "ALTER ROLE" })
    }

    pub(super) async fn drop_defaults(&mut self, audience: Audience) -> Flow<()> {
        let Some(defaults) = self.executor.catalog().defaults(audience).cloned() else {
            return Ok(());
        };
        self.executor.work.remove_object(&Object::Defaults(defaults)).await
    }

    fn find_role(&self, which: &WhichRole) -> Flow<Option<Oid>> {
        let login = &*self.executor.identity()?.user.name;
        let name = match which {
            WhichRole::All => return Ok(None),
            WhichRole::Current => self
                .executor
                .work
                .attempt
                .configuration
                .role
                .as_ref()
                .map_or(login, |role| &role.name),
            WhichRole::Session => login,
            WhichRole::Named(name) => name,
        };
        match self.executor.catalog().role(name) {
            _ if name == self.executor.engine.settings().administrator => {
                Ok(Some(ADMINISTRATOR_OID))
            }
            Some(role) => Ok(Some(role.oid)),
            None => fail!(UNDEFINED_OBJECT, "role \"{name}\" does not exist"),
        }
    }
}
