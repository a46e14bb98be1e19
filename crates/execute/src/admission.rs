//! Which database a client's name opens, and the settings that its session begins with.

use std::sync::Arc;

use conclave_plan::catalog::{Catalog, Edit, MAINTENANCE_DATABASE, Object, Rights, write_change};
use conclave_plan::configuration::Configuration;
use conclave_plan::protocol::User;
use conclave_plan::stop::{Flow, error};
use conclave_plan::system::ADMINISTRATOR_OID;
use conclave_syntax::ast::Privilege;
use conclave_value::SqlError;

use crate::Engine;

/// Where a session is, and how it begins.
#[derive(Clone, Debug, Default)]
pub struct LoginDefaults {
    pub database: String,
    pub is_for_maintenance: bool,
    /// Those that administrators have stored.
    pub defaults: Vec<(String, String)>,
    /// Its user is a role with `SUPERUSER`.
    pub is_superuser: bool,
}

impl LoginDefaults {
    /// That of a client with these startup parameters.
    pub fn configuration_for(
        &self,
        user: &User,
        options: &[(String, String)],
    ) -> Result<Configuration, SqlError> {
        let is_superuser = user.is_administrator || self.is_superuser;
        let mut configuration =
            Configuration::at_startup(user, &self.defaults, options, is_superuser)?;
        configuration.is_for_maintenance = self.is_for_maintenance;
        Ok(configuration)
    }
}

impl Engine {
    /// For a client that has shown its password. The administrator has no `role`.
    pub async fn admit(
        &self,
        database: &str,
        role: Option<u32>,
    ) -> Result<LoginDefaults, SqlError> {
        let catalog = self.serving(self.named_catalog()).await?;
        let name = self.database_name_in(&catalog);
        if ![name, MAINTENANCE_DATABASE].contains(&database) {
            return Err(error!(INVALID_CATALOG_NAME, "database \"{database}\" does not exist")
                .with_hint(format!("This cluster's database is \"{name}\".")));
        }
        let defaults = catalog.defaults_of(role.unwrap_or(ADMINISTRATOR_OID), database == name);
        let is_for_maintenance = database != name;
        let owner = role.and_then(|oid| catalog.owner_of(oid));
        if let (Some(Object::Role(role)), false) = (owner, is_for_maintenance)
            && !Rights::of(role).allow_on_database(&catalog, Privilege::Connect)
        {
            return Err(error!(
                INSUFFICIENT_PRIVILEGE,
                "permission denied for database \"{name}\""
            )
            .with_detail("User does not have CONNECT privilege."));
        }
        let is_superuser = matches!(owner, Some(Object::Role(it)) if it.is_superuser);
        Ok(LoginDefaults { database: database.into(), is_for_maintenance, defaults, is_superuser })
    }

    pub(crate) fn database_name_in<'a>(&'a self, catalog: &'a Catalog) -> &'a str {
        catalog.database_name().unwrap_or(&self.settings().database)
    }

    /// Stores the configured name if there is none yet, so that all instances and backups agree on it.
    async fn named_catalog(&self) -> Flow<Arc<Catalog>> {
        let catalog = self.current_catalog().await?;
        if catalog.database_name().is_some() {
            return Ok(catalog);
        }
        // Another login may come first. And full disks must not keep out whoever would make room.
        match Box::pin(self.store_name()).await {
            Err(stop) if !stop.is_conflict() => Ok(catalog),
            _ => self.current_catalog().await,
        }
    }

    async fn store_name(&self) -> Flow<()> {
        let mut transaction = self.database().begin();
        let catalog = self.read_catalog(&mut transaction).await?;
        if catalog.database_name().is_none() {
            let name = Object::Database(self.settings().database.as_str().into());
            write_change(&mut transaction, &catalog, Edit::Put(name)).await?;
        }
        Ok(transaction.commit().await?)
    }
}
