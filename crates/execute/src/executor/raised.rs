//! `RAISE LOG` and `RAISE DEBUG`, whose messages most clients are not sent.

use std::collections::BTreeMap;

use conclave_plan::catalog::Oid;
use conclave_plan::log::Quota;
use conclave_plan::protocol::Severity;
use conclave_plan::stop::Flow;
use conclave_runtime::Instant;
use conclave_value::SqlError;
use parking_lot::Mutex;

use super::Executor;
use crate::replay::outside::Grounds;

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

    /// Writes to the log of the instance that runs the routine. A statement that has yet to be answered may do so again.
    pub(crate) async fn log_raised(&mut self, notice: &SqlError) -> Flow<()> {
        if self.is_mute || self.work.answers.is_replaying() {
            return Ok(());
        }
        // A line that is only counted need not wait.
        let has_room = self.with_quota(|quota, now| quota.admits(now, BURST_LINES));
        if has_room {
            let grounds = self.ground().await?;
            self.write_raised(notice, grounds);
        }
        Ok(())
    }

    fn with_quota<T>(&self, ask: impl FnOnce(&mut Quota, Instant) -> T) -> T {
        let key = self.work.attempt.configuration.role.as_ref().and_then(|it| it.oid);
        let (now, mut quotas) = (self.engine.runtime().now(), self.engine.raised_quotas().lock());
        if !quotas.contains_key(&key) {
            quotas.retain(|_, quota| !quota.is_as_new(now));
        }
        ask(quotas.entry(key).or_default(), now)
    }

    fn write_raised(&self, notice: &SqlError, _: Grounds) {
        if let Some(unlogged) = self.with_quota(|quota, now| quota.charge(now, BURST_LINES)) {
            let role = self.work.attempt.configuration.role.as_ref();
            let user = role.map_or(&*self.engine.settings().administrator, |it| &it.name);
            let (text, detail) =
                (shortened(&notice.message), notice.detail.as_deref().map(shortened));
            tracing::info!(target: "statement", user, text, detail, unlogged, "raised");
            self.engine.runtime().probe("sql: a routine wrote to the log");
        }
    }
}
