//! Finding the redo of lost pages, and rebuilding them.
//!
//! A lost page's changes may be in any log, dead or live. The members read a part of every log each,
//! and send the changes to suspect pages to those pages' directors. A director then becomes the owner
//! of each page that has changes and no owner, and opens its share. It rebuilds such a page when it
//! is first asked for, and sweeps up the rest behind the traffic.
//!
//! Recovery writes no redo and leaves no state on disk, so it can be stopped anywhere and run again.
//! A start after every process died is the same thing with every share suspect.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use conclave_redo::{LogPosition, LogSpan};
use conclave_types::Member;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;

use crate::entry::{self, Entry};
use crate::generation::Census;
use crate::lost::LostRedo;
use crate::message::{Message, Selection, ToMember, ToShare};
use crate::page::PageId;
use crate::roster::{Roster, SHARE_COUNT, Share};
use crate::{Error, Instance, Pages};

/// The pause before a log that could not be read is tried again.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

impl Instance {
    /// The sealed logs of those who are not in `roster`.
    pub(crate) async fn dead_logs(&self, roster: &Roster) -> Result<Vec<LogSpan>, Error> {
        let mut logs = self.persist(|| self.redo.sealed_logs()).await?;
        logs.retain(|log| !roster.contains(log.member));
        Ok(logs)
    }

    /// Without its redo no lost page can be served, so there is nothing to do but wait for it.
    pub(crate) async fn persist<T, F: Future<Output = Result<T, conclave_redo::Error>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> Result<T, Error> {
        loop {
            match attempt().await.map_err(Error::from) {
                Err(Error::Evicted) => return Err(Error::Evicted),
                Err(error) => tracing::error!(%error, "recovery cannot use a log, and will retry"),
                Ok(value) => return Ok(value),
            }
            self.runtime.sleep(RETRY_PAUSE).await;
        }
    }

    /// Returns once every member has found its lost pages, and this one has rebuilt its own.
    pub(crate) async fn recover(
        self: &Arc<Self>,
        roster: &Arc<Roster>,
        Census { started, mut suspects, mut live_logs }: Census,
        dead_logs: &[LogSpan],
    ) -> Result<(), Error> {
        live_logs.extend(dead_logs);
        let logs = live_logs;
        let bytes: u64 = logs.iter().map(LogSpan::bytes).sum();
        let mut shares_per_pass =
            self.settings.recovery_bytes / (bytes / SHARE_COUNT as u64).max(1);
        if self.runtime.buggify("pages: recover in several passes") {
            shares_per_pass = self.runtime.random_in(64..512);
        }

        for pass in 0.. {
            let count = suspects.len().min(shares_per_pass.max(1) as usize);
            let wanted: Vec<_> = suspects.drain(..count).collect();
            let shares: Vec<Share> = wanted.iter().map(|&(share, _)| share).collect();
            let (all_wanted, needs_another) =
                self.ask(roster, pass, wanted, !suspects.is_empty()).await;
            if !all_wanted.is_empty() {
                let asked = self.runtime.now() - started;
                self.scan(roster, pass, all_wanted, &logs).await?;
                let scanned = self.runtime.now() - started;
                let lost_pages = self.open_shares(roster, pass, shares).await?;
                let opened = self.runtime.now() - started;
                tracing::info!(pass, bytes, lost_pages, ?asked, ?scanned, ?opened, "read the logs");
            }
            if !needs_another {
                break;
            }
            self.runtime.probe("pages: recovery took another pass");
            self.sweep().await;
        }
        self.last_opened.set(Some(roster.generation));
        self.recovered_at.store(self.runtime.now().as_nanos(), Ordering::Relaxed);
        if !dead_logs.is_empty() {
            self.membership.note_recovery(roster.generation, self.runtime.now() - started);
        }
        self.sweep().await;
        Ok(())
    }

    /// Returns what all members want of this pass, and whether any needs another.
    async fn ask(
        &self,
        roster: &Roster,
        pass: u32,
        wanted: Vec<(Share, Selection)>,
        needs_another: bool,
    ) -> (Vec<(Share, Selection)>, bool) {
        for (share, selection) in wanted {
            self.tell_all(roster, ToMember::Want(pass, share, selection));
        }
        self.tell_all(roster, ToMember::Asked { pass, needs_another });
        let everyone = roster.nodes();
        self.await_inbox(|it| it.passes.get(&pass).is_some_and(|it| it.asked == everyone)).await;
        self.inbox.update(|inbox| {
            let pass = inbox.pass(pass);
            (std::mem::take(&mut pass.wanted), pass.needs_another)
        })
    }

    /// Returns how many pages were lost.
    async fn open_shares(
        self: &Arc<Self>,
        roster: &Arc<Roster>,
        pass: u32,
        shares: Vec<Share>,
    ) -> Result<usize, Error> {
        let mut found = self.inbox.update(|inbox| std::mem::take(&mut inbox.pass(pass).found));
        let start = |share| {
            let (instance, roster) = (self.clone(), roster.clone());
            let runs = found.remove(&share).unwrap_or_default();
            self.runtime.spawn_owned(async move { instance.open_share(&roster, share, runs) })
        };
        let tasks = stream::iter(shares).map(start).buffer_unordered(self.scan_workers());
        let total = tasks.try_fold(0, |total, count| std::future::ready(Ok(total + count)));
        total.await.map_err(|_| Error::Evicted)
    }

    /// Sorts a share's entries by page, and makes this instance the owner of the lost ones.
    fn open_share(self: &Arc<Self>, roster: &Roster, share: Share, runs: Vec<Vec<u8>>) -> usize {
        let mut redo = LostRedo::by_page(runs);
        {
            let directory = self.directory(share);
            if directory.roster().generation != roster.generation {
                return 0;
            }
            // Those that are kept stay blocked, and so without an owner, until `Recovered`.
            redo.retain(|&(page, _)| directory.may_be_lost(page));
        }
        let mut holder = self.holder_of(share);
        if holder.roster().generation != roster.generation {
            return 0;
        }
        let pages: Vec<PageId> = redo.iter().map(|&(page, _)| page).collect();
        let count = pages.len();
        // Through the channel, behind anything that this instance has said about these pages before.
        self.post.send(roster, self.me.node, Message::ToShare(share, ToShare::Recovered(pages)));
        redo.into_iter().for_each(|(page, redo)| holder.inherit(self, page, redo));
        count
    }

    /// Rebuilds every lost page that is owned here, in order so that neighbours are read together.
    async fn sweep(self: &Arc<Self>) {
        let started = self.runtime.now();
        let limit = self.settings.sweep_pages.min(self.cache.capacity() / 8);
        let permits = Arc::new(Semaphore::new(limit));
        let mut pages: Vec<_> = Share::all().flat_map(|it| self.holder_of(it).backlog()).collect();
        pages.sort_unstable();
        for run in pages.chunk_by(|&a, &b| Share::of(a) == Share::of(b)) {
            for run in run.chunks(limit) {
                let all = permits.clone().acquire_many_owned(run.len() as u32).await;
                let mut all = all.expect("it is never closed");
                let mut holder = self.holder(run[0]);
                for &page in run {
                    holder.sweep(self, page, all.split(1).expect("a permit for each page"));
                }
            }
        }
        drop(permits.acquire_many(limit as u32).await);
        if !pages.is_empty() {
            let elapsed = self.runtime.now() - started;
            tracing::info!(pages = pages.len(), ?elapsed, "rebuilt the lost pages");
        }
    }
}

impl Pages {
    /// The notes in the records of `dead`'s sealed log that end after `since`, or `None` if some of
    /// those records have been discarded. Waits until `dead` has been evicted.
    pub async fn notes_of(
        &self,
        dead: Member,
        since: LogPosition,
    ) -> Result<Option<Vec<Vec<u8>>>, Error> {
        let instance = &self.0;
        let mut view = instance.membership.view();
        while view.contains(dead) {
            view = instance.membership.view_after(view.epoch).await?;
        }
        let logs = instance.redo.sealed_logs().await?;
        let Some(log) = logs.iter().find(|log| log.member == dead && log.start <= since) else {
            return Ok(None);
        };
        let mut notes = Vec::new();
        let mut keep = |entry: Entry| {
            if let Entry::Note(note) = entry {
                notes.push(note.to_vec());
            }
        };
        match instance.read_dead_log(log, since, &mut keep).await {
            Err(conclave_redo::Error::Cut) => Ok(None),
            outcome => Ok(outcome.map(|()| Some(notes))?),
        }
    }
}

impl Instance {
    /// Shows `look`, in order, the entries of the records that end after `since`.
    pub(crate) async fn read_dead_log(
        &self,
        log: &LogSpan,
        since: LogPosition,
        look: &mut (impl FnMut(Entry) + Send),
    ) -> Result<(), conclave_redo::Error> {
        let span = LogSpan { start: since.min(log.end), ..*log };
        let chunks: Vec<_> = span.chunks(self.settings.scan_chunk_bytes).collect();
        let reads = stream::iter(chunks).map(|chunk| self.redo.read(chunk));
        let mut reads = reads.buffered(self.scan_workers());
        while let Some(records) = reads.next().await {
            records?.iter().flat_map(|(_, record)| entry::entries(record)).for_each(&mut *look);
        }
        Ok(())
    }
}
