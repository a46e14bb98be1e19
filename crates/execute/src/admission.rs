//! Which database a client's name opens, and the settings that its session begins with.

use std::sync::Arc;

use conclave_plan::catalog::{Catalog, Edit, MAINTENANCE_DATABASE, Object, write_change};
use conclave_plan::configuration::Configuration;
use conclave_plan::protocol::User;
use conclave_plan::stop::{Flow, error};
use conclave_plan::system::ADMINISTRATOR_OID;
use conclave_syntax::ast::{QueryBody, Statement};
use conclave_value::SqlError;

use crate::Engine;
use crate::work::Work;

/// Where a session is, and how it begins.
#[derive(Clone, Debug, Default)]
pub struct Admission {
    pub database: String,
    pub is_for_maintenance: bool,
    /// Those that administrators have stored.
    pub defaults: Vec<(String, String)>,
    pub may_read_feed: bool,
}

/// The name of the connection on which Debezium copies tables.
pub(crate) const DEBEZIUM: &str = "Debezium General";
const LEVEL: &str = "default_transaction_isolation";

impl Admission {
    /// That of a client with these startup parameters.
    ///
    /// Debezium reads a chunk of a table and writes its signal in one transaction. It counts on PostgreSQL's default level
    /// for that, and after a 40001 it skips the rest of the table.
    pub fn configuration_for(
        &self,
        user: &User,
        options: &[(String, String)],
    ) -> Result<Configuration, SqlError> {
        let is_debezium = self.may_read_feed
            && options.iter().any(|(name, value)| name == "application_name" && value == DEBEZIUM)
            && self.defaults.iter().all(|(name, _)| name != LEVEL);
        let level = is_debezium.then(|| (LEVEL.into(), "read committed".into()));
        let defaults = Vec::from_iter(level.into_iter().chain(self.defaults.iter().cloned()));
        let mut configuration = Configuration::at_startup(user, &defaults, options)?;
        configuration.is_for_maintenance = self.is_for_maintenance;
        configuration.may_only_signal = is_debezium;
        Ok(configuration)
    }
}

impl Work {
    /// Must precede each of the client's planned statements. Debezium's table of signals may have any name, columns and
    /// triggers, but it always inserts one row of three values, or deletes from that table alone.
    #[inline]
    pub fn note_whether_signal(&mut self, statement: Option<&Statement>) {
        if !self.attempt.configuration.may_only_signal {
            return;
        }
        self.attempt.effects.is_signalling = match statement {
            Some(Statement::Insert(it)) if it.with.is_none() && it.on_conflict.is_none() => {
                let body = it.source.as_ref().map(|it| &it.body);
                matches!(body, Some(QueryBody::Values(rows)) if rows.len() == 1 && rows[0].len() == 3)
            }
            Some(Statement::Delete(it)) => {
                it.with.is_none() && it.using.is_empty() && it.filter.is_some()
            }
            _ => false,
        };
    }
}

impl Engine {
    /// For a client that has shown its password. The administrator has no `role`.
    pub async fn admit(&self, database: &str, role: Option<u32>) -> Result<Admission, SqlError> {
        let catalog = self.serving(self.named_catalog()).await?;
        let name = self.database_name_in(&catalog);
        if ![name, MAINTENANCE_DATABASE].contains(&database) {
            return Err(error!(INVALID_CATALOG_NAME, "database \"{database}\" does not exist")
                .with_hint(format!("This cluster's database is \"{name}\".")));
        }
        let defaults = catalog.defaults_of(role.unwrap_or(ADMINISTRATOR_OID), database == name);
        let is_for_maintenance = database != name;
        let may_read_feed = crate::feed::may_read_feed(&catalog, role);
        Ok(Admission { database: database.into(), is_for_maintenance, defaults, may_read_feed })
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
