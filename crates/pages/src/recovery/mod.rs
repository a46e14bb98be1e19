//! Finding the redo of lost pages, and rebuilding them.
//!
//! A lost page's changes may be in any log. Past images stand for those of the living (`locks::past`). The members
//! read a `share` of the rest each, or have read it `ahead`, and send the changes to suspect pages
//! to those pages' lock masters. A lock master then becomes the owner
//! of each page that has changes and no owner, and opens its partition. It rebuilds such a page when it
//! is first asked for, and sweeps up the rest behind the traffic. It passes them on (`pass_on`) to the member that wants them. If the dead member had an
//! warm spare, that takes the part of all the lock masters, and most of the reading is spared.
//!
//! Recovery writes no redo and leaves no state on disk, so it can be stopped anywhere and run again.
//! A start after every process died is the same thing with every partition suspect.

mod ahead;
pub(crate) mod dead_log;
mod inbox;
mod pass_on;
mod reconfigure;
mod scan;
mod share;
mod sweep;

use std::sync::Arc;

use conclave_cluster::{Awaited, Stage};
use conclave_redo::{LogSpan, Redo};
use conclave_runtime::Watched;
use conclave_types::{Epoch, NodeId};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use crate::context::Context;
use crate::error::Error;
use crate::file::DataFile;
use crate::locks::Locks;
use crate::page::PageId;
use crate::peers::meeting::await_members;
use crate::peers::message::{Message, Post, Selection, ToRecovery};
use crate::peers::report::Cover;
use crate::peers::roster::{NodeSet, PARTITION_COUNT, Partition, Roster};
use crate::recovery::ahead::ReadAhead;
use crate::recovery::inbox::Inbox;
use crate::recovery::reconfigure::Reconfiguration;
use crate::replay::{Lost, LostRedo};
use crate::warm_spare::{Replica, WarmSpare};

/// One pass over the logs, as the members have agreed on it.
struct Plan<'a> {
    roster: &'a Arc<Roster>,
    pass: u32,
    logs: &'a [LogSpan],
    /// This member's part of `all_wanted`.
    partitions: Vec<Partition>,
    all_wanted: Vec<(Partition, Selection)>,
}

pub(crate) struct Recovery {
    context: Context,
    redo: Redo,
    file: Arc<DataFile>,
    post: Arc<Post>,
    locks: Arc<Locks>,
    warm_spare: Arc<WarmSpare>,
    inbox: Watched<Inbox>,
    ahead: ReadAhead,
    /// The members that are sent the work of others.
    pub homes: Mutex<Vec<NodeId>>,
    /// The last generation whose recovery got far enough for every page to be served.
    last_opened: Watched<Option<Epoch>>,
}

impl Recovery {
    pub fn start(
        context: &Context,
        redo: &Redo,
        file: &Arc<DataFile>,
        post: &Arc<Post>,
        locks: &Arc<Locks>,
        warm_spare: &Arc<WarmSpare>,
    ) -> Arc<Self> {
        let (inbox, ahead, homes, last_opened) = Default::default();
        let recovery = Arc::new(Self {
            context: context.clone(),
            redo: redo.clone(),
            file: file.clone(),
            post: post.clone(),
            locks: locks.clone(),
            warm_spare: warm_spare.clone(),
            inbox,
            ahead,
            homes,
            last_opened,
        });
        context.spawn(recovery.clone().announce_log());
        context.spawn(recovery.clone().read_ahead());
        recovery
    }

    pub fn adopt(&self, generation: Epoch) {
        self.inbox.set(Inbox { generation, ..Inbox::default() });
    }

    pub fn receive(&self, generation: Epoch, from: NodeId, message: ToRecovery) {
        if let ToRecovery::Unfollowed(log) = message {
            return self.ahead.note(log);
        }
        self.inbox.update(|inbox| {
            if inbox.generation == generation {
                inbox.note(from, message);
            }
        });
    }

    /// Returns once every page can be served, in `generation` or a later one.
    pub async fn opened(&self, generation: Epoch) {
        self.last_opened.wait_until(|&opened| opened >= Some(generation)).await;
    }

    fn tell_all(&self, roster: &Roster, message: ToRecovery) {
        self.post.broadcast(roster, Message::ToRecovery(message));
    }

    /// Waits until every member is among those who have `said` something.
    async fn await_all(&self, roster: &Roster, said: impl Fn(&Inbox) -> NodeSet) {
        let everyone = roster.nodes();
        await_members(&self.context.recovery, &self.inbox, |it| everyone.without(said(it))).await;
    }

    /// The sealed logs of those who are not in `roster`.
    pub async fn dead_logs(&self, roster: &Roster) -> Result<Vec<LogSpan>, Error> {
        let _waiting = self.context.recovery.wait(Awaited::Logs);
        let mut logs = self.context.persist(|| self.redo.sealed_logs()).await?;
        logs.retain(|log| !roster.contains(log.member));
        Ok(logs)
    }

    /// Returns once every member has found its lost pages, and this one has rebuilt its own.
    pub async fn recover(
        self: &Arc<Self>,
        roster: &Arc<Roster>,
        Reconfiguration { started, mut suspects, mut live_logs }: Reconfiguration,
        dead_logs: &[LogSpan],
    ) -> Result<(), Error> {
        live_logs.extend(dead_logs);
        let logs = live_logs;
        let bytes: u64 = logs.iter().map(LogSpan::bytes).sum();
        let mut partitions_per_pass =
            self.context.settings.recovery_bytes / (bytes / PARTITION_COUNT as u64).max(1);
        if self.context.runtime.buggify("pages: recover in several passes") {
            partitions_per_pass = self.context.runtime.random_in(64..512);
        }

        let offer = self.warm_spare.offer_cover(roster, &logs);
        let offer = self.context.recovery.during(Awaited::Logs, offer).await;
        let (mut has_stood_in, mut inherited) = (false, Vec::new());
        for pass in 0.. {
            let count = suspects.len().min(partitions_per_pass.max(1) as usize);
            let wanted: Vec<_> = suspects.drain(..count).collect();
            let partitions: Vec<Partition> =
                wanted.iter().map(|&(partition, _)| partition).collect();
            let cover = offer.as_ref().map(|(_, cover)| cover.clone());
            let (all_wanted, needs_another, cover) =
                self.agree_on_pass(roster, pass, wanted, !suspects.is_empty(), cover).await;
            if !all_wanted.is_empty() {
                let asked = self.context.runtime.now() - started;
                let plan = Plan { roster, pass, logs: &logs, partitions, all_wanted };
                let warm_spare = cover.as_ref().map(|&(node, _)| node);
                has_stood_in |= warm_spare == Some(self.context.me.node);
                let lost_pages = match cover {
                    Some(cover) => self.recover_on_warm_spare(plan, cover, &offer).await?,
                    None => self.recover_on_masters(plan).await?,
                };
                let (opened, warm_spare) =
                    (self.context.runtime.now() - started, warm_spare.map(|it| it.0));
                tracing::info!(
                    pass,
                    bytes,
                    lost_pages,
                    warm_spare,
                    ?asked,
                    ?opened,
                    "read the logs"
                );
            }
            if !needs_another {
                break;
            }
            self.context.runtime.probe("pages: recovery took another pass");
            let backlog = self.locks.backlog();
            inherited.extend(&backlog);
            self.sweep(backlog, false).await;
        }
        drop(offer);
        let spent =
            self.warm_spare.end_replica_of_departed(roster, (!has_stood_in).then_some(dead_logs));
        self.last_opened.set(Some(roster.generation));
        self.context.membership.reach(roster.generation, Stage::PagesOpen);
        self.locks.note_recovered();
        dead_logs.iter().for_each(|&log| self.ahead.note(log));
        if !dead_logs.is_empty() {
            self.context
                .membership
                .note_recovery(roster.generation, self.context.runtime.now() - started);
        }
        if let Some(replica) = spent {
            replica.release(&self.context.runtime).await;
        }
        self.sweep_and_pass_on(inherited, has_stood_in).await;
        self.locks.forget_marks();
        Ok(())
    }

    /// Some pages may have been `inherited` in earlier passes. The passing on outlasts the generation.
    async fn sweep_and_pass_on(
        self: &Arc<Self>,
        mut inherited: Vec<(PageId, usize)>,
        has_stood_in: bool,
    ) {
        let backlog = self.locks.backlog();
        inherited.extend(&backlog);
        if !inherited.is_empty() {
            self.context.runtime.spawn(self.clone().pass_on(inherited, has_stood_in));
        }
        self.sweep(backlog, has_stood_in).await;
    }

    /// Returns what all members want of this pass, whether any needs another, and who covers a log.
    async fn agree_on_pass(
        &self,
        roster: &Roster,
        pass: u32,
        wanted: Vec<(Partition, Selection)>,
        needs_another: bool,
        cover: Option<Cover>,
    ) -> (Vec<(Partition, Selection)>, bool, Option<(NodeId, Cover)>) {
        for (partition, selection) in wanted {
            self.tell_all(roster, ToRecovery::Want(pass, partition, selection));
        }
        self.tell_all(roster, ToRecovery::Asked { pass, needs_another, cover });
        let asked = |it: &Inbox| it.passes.get(&pass).map(|it| it.asked).unwrap_or_default();
        self.await_all(roster, asked).await;
        self.inbox.update(|inbox| {
            let pass = inbox.pass(pass);
            let covers = std::mem::take(&mut pass.covers).into_iter();
            let cover = covers.min_by_key(|(node, cover)| (cover.is_second, *node));
            (std::mem::take(&mut pass.wanted), pass.needs_another, cover)
        })
    }

    /// Returns how many pages this member has inherited.
    async fn recover_on_masters(self: &Arc<Self>, plan: Plan<'_>) -> Result<usize, Error> {
        let Plan { roster, pass, logs, partitions, all_wanted } = plan;
        self.scan(roster, pass, all_wanted, logs, None).await?;
        let generation = roster.generation;
        let choose = move |locks: &Locks, partition, (), found| {
            locks.lost_among(generation, partition, found)
        };
        self.open_partitions(
            (roster, pass),
            partitions.into_iter().map(|it| (it, ())).collect(),
            choose,
        )
        .await
    }

    /// Likewise. The pages that a lock master wants stay blocked until it hears from the warm spare.
    async fn recover_on_warm_spare(
        self: &Arc<Self>,
        Plan { roster, pass, logs, partitions, all_wanted }: Plan<'_>,
        (warm_spare, cover): (NodeId, Cover),
        offer: &Option<(Arc<Replica>, Cover)>,
    ) -> Result<usize, Error> {
        for partition in partitions {
            let claimed = ToRecovery::Claimed(pass, partition, self.locks.take_claimed(partition));
            self.post.send(roster, warm_spare, Message::ToRecovery(claimed));
        }
        let replica = offer.clone().filter(|_| warm_spare == self.context.me.node);
        let suspects = if replica.is_some() { all_wanted.clone() } else { Vec::new() };
        let rest = Vec::from_iter(logs.iter().map(|&log| cover.rest_of(log)));
        self.scan(roster, pass, all_wanted, &rest, Some(warm_spare)).await?;
        self.warm_spare.note_heir(&cover, roster.member(warm_spare));
        let Some((replica, _)) = replica else { return Ok(0) };

        self.context.runtime.probe("pages: a standby recovered its primary");
        let start = cover.start_among(logs);
        let mut claimed = self.inbox.update(|inbox| std::mem::take(&mut inbox.pass(pass).claimed));
        let with_claimed = |(partition, suspects)| {
            (partition, (suspects, claimed.remove(&partition).expect("it comes before `Scanned`")))
        };
        let choose = move |_: &Locks, partition, (suspects, claimed), found| {
            Some(replica.lost_pages((partition, suspects, claimed), found, start))
        };
        self.open_partitions(
            (roster, pass),
            suspects.into_iter().map(with_claimed).collect(),
            choose,
        )
        .await
    }

    /// Sorts each partition's entries by page, lets `choose` say which pages are lost, and inherits
    /// those. Returns how many there were.
    async fn open_partitions<T: Send + 'static>(
        self: &Arc<Self>,
        (roster, pass): (&Arc<Roster>, u32),
        partitions: Vec<(Partition, T)>,
        choose: impl Fn(&Locks, Partition, T, Lost) -> Option<Lost> + Clone + Send + 'static,
    ) -> Result<usize, Error> {
        let mut found = self.inbox.update(|inbox| std::mem::take(&mut inbox.pass(pass).found));
        let start = move |(partition, detail)| {
            let (locks, roster, choose) = (self.locks.clone(), roster.clone(), choose.clone());
            let runs = found.remove(&partition).unwrap_or_default();
            self.context.runtime.spawn_owned(async move {
                let lost = choose(&locks, partition, detail, LostRedo::by_page(runs));
                lost.map_or(0, |lost| locks.inherit(&roster, partition, lost))
            })
        };
        let tasks = stream::iter(partitions).map(start).buffer_unordered(self.scan_workers());
        let total = tasks.try_fold(0, |total, count| std::future::ready(Ok(total + count)));
        total.await.map_err(|_| Error::Evicted)
    }
}
