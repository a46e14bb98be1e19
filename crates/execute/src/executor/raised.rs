//! `RAISE LOG` and `RAISE DEBUG`, whose messages most clients are not sent.

use std::collections::BTreeMap;

use conclave_plan::catalog::Oid;
use conclave_plan::log::Quota;
use conclave_plan::protocol::Severity;
use conclave_plan::stop::Flow;
use conclave_value::SqlError;
use parking_lot::Mutex;

use super::Executor;

const MESSAGE_BYTES_MAX: usize = 1024;
const BURST_LINES: u32 = 1000;

/// For each role that has raised a message lately. The administrator has no identifier.
pub(crate) type RaisedQuotas = Mutex<BTreeMap<Option<Oid>, Quota>>;

fn shortened(text: &str) -> &str {
    &text[..text.floor_char_boundary(MESSAGE_BYTES_MAX)]
}

impl Executor<'_> {
    /// A message that is not sent must not be among the answers, which a second run would have to repeat.
    pub(crate) fn notice_if_verbose(&mut self, severity: Severity, notice: SqlError) -> Flow<()> {
        match self.work.attempt.configuration.is_verbose_for(severity) {
            true => self.notice(severity, notice),
            false => Ok(()),
        }
    }

    /// Writes to the log of the instance that runs the routine, and so again if its transaction runs again.
    pub(crate) fn log_raised(&mut self, notice: &SqlError) -> Flow<()> {
        self.work.transaction.require_committed_reads()?;
        let (role, now) =
            (self.work.attempt.configuration.role.as_ref(), self.engine.runtime().now());
        let (key, mut quotas) = (role.and_then(|it| it.oid), self.engine.raised_quotas().lock());
        if !quotas.contains_key(&key) {
            quotas.retain(|_, quota| !quota.is_as_new(now));
        }
        if let Some(unlogged) = quotas.entry(key).or_default().charge(now, BURST_LINES) {
            let user = role.map_or(&*self.engine.settings().administrator, |it| &it.name);
            let (text, detail) =
                (shortened(&notice.message), notice.detail.as_deref().map(shortened));
            tracing::info!(target: "statement", user, text, detail, unlogged, "raised");
        }
        Ok(())
    }
}
