//! Lock reconfiguration: each lock master learns who holds the pages that it is unsure of.

use conclave_cluster::Awaited;
use conclave_redo::LogSpan;
use conclave_runtime::Instant;
use futures::{FutureExt, StreamExt, stream};

use crate::page::PageId;
use crate::peers::message::{Selection, ToRecovery};
use crate::peers::roster::{Partition, Roster};
use crate::recovery::Recovery;

/// Each is read from five disks, and the seal shares the link.
pub(super) const SHEETS_AT_ONCE: usize = 32;
const SHEETS_AHEAD_MAX: usize = 2048;

/// What the reconfiguration leaves for recovery.
pub(crate) struct Reconfiguration {
    pub(super) started: Instant,
    /// The pages of this instance's partitions that may be lost.
    pub(super) suspects: Vec<(Partition, Selection)>,
    /// Each member's log, as far as it can hold changes to pages that the member has passed on and has no past image of.
    pub(super) live_logs: Vec<LogSpan>,
}

impl Recovery {
    /// Promises that this member will send nothing more of an earlier generation.
    pub fn say_begun(&self, roster: &Roster) {
        self.tell_all(roster, ToRecovery::Begun);
    }

    /// `settled_log` gives this member's log, once no cut and no write for another member is under way.
    pub async fn reconfigure(
        &self,
        roster: &Roster,
        settled_log: impl Future<Output = LogSpan>,
    ) -> Reconfiguration {
        let started = self.context.runtime.now();
        self.await_all(roster, |inbox| inbox.begun).await;
        self.locks.renew_requests();
        for (master, partition, pages) in self.inbox.update(|it| std::mem::take(&mut it.queries)) {
            self.locks.answer_query(roster, master, partition, pages);
        }
        let log = self.context.recovery.during(Awaited::Logs, settled_log).await;
        self.tell_all(roster, ToRecovery::Answered(self.locks.needed_of(log)));

        self.await_all(roster, |inbox| inbox.answered).await;
        let suspects = self.locks.end_reconfiguration();
        let live_logs = self.inbox.read(|inbox| inbox.live_logs.clone());
        // Every member has said what it holds, so nobody writes a lost page until it has been recovered.
        self.read_marks_ahead(self.warm_spare.pages_to_mark(roster));
        Reconfiguration { started, suspects, live_logs }
    }

    /// While the log is being sealed. Otherwise the first commits would wait for them.
    fn read_marks_ahead(&self, pages: Vec<PageId>) {
        let (locks, file) = (self.locks.clone(), self.file.clone());
        self.context.runtime.spawn(async move {
            let read = |page| locks.marks.mark(file.witness(), page).map(drop);
            let pages = stream::iter(pages).take(SHEETS_AHEAD_MAX);
            pages.for_each_concurrent(SHEETS_AT_ONCE, read).await;
        });
    }
}
