//! What all the sessions of one incarnation share.

use conclave_runtime::Runtime;
use conclave_transaction::Database;
use conclave_value::SqlError;

#[derive(Clone, Debug, Default)]
pub struct Settings {}

/// The SQL layer of one incarnation.
#[derive(Clone)]
pub struct Engine {}

impl Engine {
    /// Starts serving, also the transactions that other instances forward.
    pub fn start(_runtime: Runtime, _database: Database, _settings: Settings) -> Self {
        Self {}
    }

    /// The SCRAM verifier of a role made by `CREATE ROLE`, in PostgreSQL's notation, if it exists
    /// and may log in. The administrator's password is in the cluster's secrets, not here.
    pub async fn verifier(&self, _role: &str) -> Result<Option<String>, SqlError> {
        Ok(None)
    }

    /// Checks every row against its table, and every index against its table. Returns what is wrong.
    pub async fn check(&self) -> Result<Vec<String>, SqlError> {
        todo!()
    }
}
