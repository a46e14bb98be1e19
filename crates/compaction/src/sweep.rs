//! Deleting the runs that nothing lists. It also keeps this member's copies of the manifests fresh.

use conclave_cluster::FORMATTER;
use conclave_runs::RunId;
use conclave_runtime::Bug;
use conclave_transaction::Result;

use crate::Compactor;

impl Compactor {
    pub(crate) async fn keep_sweeping(self) {
        loop {
            let pause = match self.sweep().await {
                // The ingested runs of bulk transactions that ran again may be what takes the room.
                Ok(()) if self.statistics().runs > 0 && self.may_be_crowded() => {
                    self.settings.retry_pause
                }
                Ok(()) => self.database().settings().reclaim_interval,
                Err(error) => {
                    tracing::debug!(%error, "a sweep of the runs was put off");
                    self.settings.retry_pause
                }
            };
            let least = pause.min(self.settings.retry_pause);
            self.runtime().sleep(least).await;
            _ = self.runtime().timeout(pause - least, self.database().await_dropped_trees()).await;
        }
    }

    pub async fn sweep(&self) -> Result<()> {
        let (database, store) = (self.database(), self.database().runs());
        let is_control = self.membership().view().control == database.me();
        let is_beyond_listing = |run: &RunId| match run.maker == database.me() {
            true => {
                !store.may_yet_list(*run) || self.runtime().planted(Bug("SweepUnpublishedRuns"))
            }
            // A restore makes runs too, and has ended before any instance joins.
            false => is_control && (database.has_evicted(run.maker) || run.maker.node == FORMATTER),
        };
        let mut files = if is_control { store.files().await? } else { store.own_files().await? };
        files.retain(is_beyond_listing);
        let listed = database.remove_dead_manifests().await?;
        for run in files.into_iter().filter(|run| !listed.contains(run)) {
            self.runtime().probe("sweep: a run that nothing listed was deleted");
            store.delete(run).await?;
        }
        Ok(())
    }
}
