//! Finding the redo of lost pages, and rebuilding them.
//!
//! A lost page's changes may be in any log, dead or live. The members read a part of every log each,
//! and send the changes to suspect pages to those pages' directors. A director then becomes the owner
//! of each page that has changes and no owner, and opens its share. It rebuilds such a page when it
//! is first asked for, and sweeps up the rest behind the traffic. If the dead member had an
//! understudy, that takes the part of all the directors, and most of the reading is spared.
//!
//! Recovery writes no redo and leaves no state on disk, so it can be stopped anywhere and run again.
//! A start after every process died is the same thing with every share suspect.

mod dead_log;
pub(crate) mod generation;
pub(crate) mod handover;
pub(crate) mod lost;
pub(crate) mod scan;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use conclave_redo::LogSpan;
use conclave_types::NodeId;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;

use crate::page::PageId;
use crate::peers::message::{Message, Selection, ToMember, ToShare};
use crate::peers::roster::{Roster, SHARE_COUNT, Share};
use crate::recovery::generation::Census;
use crate::recovery::lost::LostRedo;
use crate::understudy::{Cover, Study};
use crate::{Error, Instance};

/// The pause before a log that could not be read is tried again.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// How many lost pages an understudy rebuilds at a time. Unchecked, it would use all its processors
/// for that, and the backlog of transactions needs them more.
const GENTLE_SWEEP_PAGES: usize = 32;

type Lost = Vec<(PageId, LostRedo)>;

/// One pass over the logs, as the members have agreed on it.
struct Plan<'a> {
    roster: &'a Arc<Roster>,
    pass: u32,
    logs: &'a [LogSpan],
    /// This member's part of `all_wanted`.
    shares: Vec<Share>,
    all_wanted: Vec<(Share, Selection)>,
}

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

        let offer = self.offer_cover(roster, &logs).await;
        for pass in 0.. {
            let count = suspects.len().min(shares_per_pass.max(1) as usize);
            let wanted: Vec<_> = suspects.drain(..count).collect();
            let shares: Vec<Share> = wanted.iter().map(|&(share, _)| share).collect();
            let cover = offer.as_ref().map(|&(_, cover)| cover);
            let (all_wanted, needs_another, cover) =
                self.agree_on_pass(roster, pass, wanted, !suspects.is_empty(), cover).await;
            if !all_wanted.is_empty() {
                let asked = self.runtime.now() - started;
                let plan = Plan { roster, pass, logs: &logs, shares, all_wanted };
                let lost_pages = match cover {
                    Some(cover) => self.recover_on_understudy(plan, cover, &offer).await?,
                    None => self.recover_on_directors(plan).await?,
                };
                let (opened, understudy) = (self.runtime.now() - started, cover.map(|it| it.0.0));
                tracing::info!(
                    pass,
                    bytes,
                    lost_pages,
                    understudy,
                    ?asked,
                    ?opened,
                    "read the logs"
                );
            }
            if !needs_another {
                break;
            }
            self.runtime.probe("pages: recovery took another pass");
            self.sweep(usize::MAX).await;
        }
        let sweep_pages = if offer.is_some() { GENTLE_SWEEP_PAGES } else { usize::MAX };
        drop(offer);
        self.end_study_of_departed(roster);
        self.last_opened.set(Some(roster.generation));
        self.recovered_at.store(self.runtime.now().as_nanos(), Ordering::Relaxed);
        if !dead_logs.is_empty() {
            self.membership.note_recovery(roster.generation, self.runtime.now() - started);
        }
        self.sweep(sweep_pages).await;
        Ok(())
    }

    /// Returns what all members want of this pass, whether any needs another, and who covers a log.
    async fn agree_on_pass(
        &self,
        roster: &Roster,
        pass: u32,
        wanted: Vec<(Share, Selection)>,
        needs_another: bool,
        cover: Option<Cover>,
    ) -> (Vec<(Share, Selection)>, bool, Option<(NodeId, Cover)>) {
        for (share, selection) in wanted {
            self.tell_all(roster, ToMember::Want(pass, share, selection));
        }
        self.tell_all(roster, ToMember::Asked { pass, needs_another, cover });
        let everyone = roster.nodes();
        self.await_inbox(|it| it.passes.get(&pass).is_some_and(|it| it.asked == everyone)).await;
        self.inbox.update(|inbox| {
            let pass = inbox.pass(pass);
            (std::mem::take(&mut pass.wanted), pass.needs_another, pass.covers.pop_first())
        })
    }

    /// Returns how many pages this member has inherited.
    async fn recover_on_directors(self: &Arc<Self>, plan: Plan<'_>) -> Result<usize, Error> {
        let Plan { roster, pass, logs, shares, all_wanted } = plan;
        self.scan(roster, pass, all_wanted, logs, None).await?;
        let generation = roster.generation;
        let choose = move |instance: &Self, share, (), mut redo: Lost| {
            let directory = instance.directory(share);
            // Those that are kept stay blocked, and so without an owner, until `Recovered`.
            redo.retain(|&(page, _)| directory.may_be_lost(page));
            (directory.roster().generation == generation).then_some(redo)
        };
        self.open_shares(roster, pass, shares.into_iter().map(|it| (it, ())).collect(), choose)
            .await
    }

    /// Likewise. The pages that a director wants stay blocked until it hears from the understudy.
    async fn recover_on_understudy(
        self: &Arc<Self>,
        Plan { roster, pass, logs, shares, all_wanted }: Plan<'_>,
        (understudy, cover): (NodeId, Cover),
        offer: &Option<(Arc<Study>, Cover)>,
    ) -> Result<usize, Error> {
        for share in shares {
            let claimed = ToMember::Claimed(pass, share, self.directory(share).take_claimed());
            self.post.send(roster, understudy, Message::ToMember(claimed));
        }
        let study = offer.clone().filter(|_| understudy == self.me.node);
        let suspects = if study.is_some() { all_wanted.clone() } else { Vec::new() };
        let rest = Vec::from_iter(logs.iter().map(|&log| cover.rest_of(log)));
        self.scan(roster, pass, all_wanted, &rest, Some(understudy)).await?;
        let Some((study, _)) = study else { return Ok(0) };

        self.runtime.probe("pages: an understudy recovered its principal");
        let start = cover.start_among(logs);
        let mut claimed = self.inbox.update(|inbox| std::mem::take(&mut inbox.pass(pass).claimed));
        let with_claimed = |(share, suspects)| {
            (share, (suspects, claimed.remove(&share).expect("it comes before `Scanned`")))
        };
        let choose = move |_: &Self, share, (suspects, claimed), found| {
            Some(study.lost_pages((share, suspects, claimed), found, start))
        };
        self.open_shares(roster, pass, suspects.into_iter().map(with_claimed).collect(), choose)
            .await
    }

    /// Sorts each share's entries by page, lets `choose` say which pages are lost, and inherits
    /// those. Returns how many there were.
    async fn open_shares<T: Send + 'static>(
        self: &Arc<Self>,
        roster: &Arc<Roster>,
        pass: u32,
        shares: Vec<(Share, T)>,
        choose: impl Fn(&Self, Share, T, Lost) -> Option<Lost> + Clone + Send + 'static,
    ) -> Result<usize, Error> {
        let mut found = self.inbox.update(|inbox| std::mem::take(&mut inbox.pass(pass).found));
        let start = move |(share, detail)| {
            let (instance, roster, choose) = (self.clone(), roster.clone(), choose.clone());
            let runs = found.remove(&share).unwrap_or_default();
            self.runtime.spawn_owned(async move {
                let lost = choose(&instance, share, detail, LostRedo::by_page(runs));
                lost.map_or(0, |lost| instance.open_share(&roster, share, lost))
            })
        };
        let tasks = stream::iter(shares).map(start).buffer_unordered(self.scan_workers());
        let total = tasks.try_fold(0, |total, count| std::future::ready(Ok(total + count)));
        total.await.map_err(|_| Error::Evicted)
    }

    /// Makes this instance the owner of a share's lost pages.
    fn open_share(self: &Arc<Self>, roster: &Roster, share: Share, redo: Lost) -> usize {
        let mut holder = self.holder_of(share);
        if holder.roster().generation != roster.generation {
            return 0;
        }
        let pages: Vec<PageId> = redo.iter().map(|&(page, _)| page).collect();
        let count = pages.len();
        // Through the channel, behind anything that this instance has said about these pages before.
        let director = roster.director(share).expect("a roster has members");
        self.post.send(roster, director, Message::ToShare(share, ToShare::Recovered(pages)));
        redo.into_iter().for_each(|(page, redo)| holder.inherit(self, page, redo));
        count
    }

    /// Rebuilds every lost page that is owned here, in order so that neighbours are read together.
    async fn sweep(self: &Arc<Self>, most_at_once: usize) {
        let started = self.runtime.now();
        let limit = self.settings.sweep_pages.min(most_at_once).min(self.cache.capacity() / 8);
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
