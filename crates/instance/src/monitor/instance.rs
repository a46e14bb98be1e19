//! An instance's metrics. Those of the cluster as a whole come from the control node alone.

use std::io;
use std::time::Duration;

use conclave_cluster::{DiskState, EpochSummary, Role, View};
use conclave_session::snake_case;
use conclave_types::BLOCK_SIZE;
use conclave_wire::Failure;

use super::exposition::{Exposition, label, seconds, unix_seconds};
use super::http::{self, Subject};
use super::{PerWait, Profile, Readiness, Vitals};
use crate::Stack;
use crate::config::Address;
use crate::scrub::Scrub;

/// A scrape goes without the disks' usage rather than wait for a takeover.
const USAGE_PATIENCE: Duration = Duration::from_millis(300);

pub(crate) fn serve_instance(address: &Address, vitals: Vitals) -> io::Result<()> {
    http::serve(&vitals.runtime.clone(), address, vitals)
}

impl Subject for Vitals {
    fn is_ready(&self) -> Result<(), String> {
        match self.readiness() {
            Readiness::Ready if self.clients.is_shedding() => Err("shedding its clients".into()),
            Readiness::Ready if self.is_cold() => Err("warming up".into()),
            Readiness::Ready => Ok(()),
            other => Err(other.to_string()),
        }
    }

    fn is_hub(&self) -> bool {
        self.clients.is_hub()
    }

    async fn metrics(&self) -> String {
        let mut page = Exposition::new(&self.runtime, &self.credentials, "instance", self.node.0);
        clients(&mut page, self);
        let Some(stack) = self.stack() else { return page.finish() };
        membership(&mut page, &stack);
        requests(&mut page, &stack.profiler.profile());
        transactions(&mut page, &stack);
        attempts(&mut page, &stack);
        pages(&mut page, &stack.pages.statistics());
        runs(&mut page, &stack.compactor.statistics());
        flush_policy(&mut page, &stack);
        page.one(
            "conclave_instance_disk_ios_total",
            "Its reads and writes of the disks, counting each copy.",
            stack.group.ios(),
        );
        let view = stack.membership.view();
        let scrubbed = stack.scrubber.report().filter(|_| stack.membership.in_contact());
        scrubbed.inspect(|state| scrub(&mut page, state));
        if view.control == stack.membership.me() && stack.membership.in_contact() {
            cluster(&mut page, &stack.membership.view_with_whole_logs());
            standbys(&mut page, &stack, stack.pages.clock().day().now().into());
            last_eviction(&mut page, &stack.membership.history());

            stack
                .stream
                .status()
                .inspect(|it| backups(&mut page, it, stack.pages.clock().day().now().into()));
            if let Ok(Ok(usage)) = self.runtime.timeout(USAGE_PATIENCE, stack.group.status()).await
            {
                space(&mut page, &usage);
            }
        }
        page.finish()
    }
}

fn lowercase(variant: impl std::fmt::Debug) -> String {
    format!("{variant:?}").to_lowercase()
}

#[rustfmt::skip]
fn clients(page: &mut Exposition, vitals: &Vitals) {
    let clients = &vitals.clients;
    let errors = Failure::ALL.map(|kind| (label("kind", lowercase(kind)), clients.errors(kind)));
    page.one("conclave_instance_ready", "Whether it takes new work.", u8::from(vitals.is_ready().is_ok()));
    page.one("conclave_connections", "Clients that are logged in.", clients.connections());
    page.one("conclave_connections_limit", "The most that may be.", clients.connections_max());
    page.one("conclave_requests_blocked", "Requests that have waited for over a second, and are not long by nature.", vitals.progress().blocked);
    page.each("conclave_errors_total", "Errors sent to clients.", errors);
}

#[rustfmt::skip]
fn membership(page: &mut Exposition, Stack { membership, .. }: &Stack) {
    let (me, view) = (membership.me(), membership.view());
    page.one("conclave_instance_incarnation", "Rises each time that it joins.", me.incarnation);
    page.one("conclave_instance_epoch", "The epoch that it is in.", view.epoch);
    page.one("conclave_instance_is_control", "Whether it is the control node.", u8::from(view.control == me));
    page.one("conclave_heartbeat_seconds", "How long most vote disks took to answer the last heartbeat.", membership.heartbeat_latency().as_secs_f64());
}

#[rustfmt::skip]
fn requests(page: &mut Exposition, Profile { latency, own, for_others, under_way }: &Profile) {
    let spent = |origin: &'static str, spent: &PerWait| spent.iter().map(move |(wait, time)| {
        (format!("{},{}", label("origin", origin), label("wait", wait.name())), seconds(time))
    });
    let under_way = under_way.iter().map(|(wait, count)| (label("wait", wait.name()), count));
    page.histogram("conclave_request_duration_seconds", "Of its own clients' requests; from a sample.", latency, seconds(own.total()));
    page.each("conclave_request_wait_seconds_total", "Where requests have spent their time; from a sample.", spent("client", own).chain(spent("instance", for_others)));
    page.each("conclave_requests_under_way", "What requests are waiting for now; from a sample.", under_way);
}

#[rustfmt::skip]
fn transactions(page: &mut Exposition, Stack { router, membership, .. }: &Stack) {
    let counts = router.statistics();
    page.one("conclave_commits_total", "Transactions that wrote here, for any instance's client.", counts.commits);
    page.one("conclave_read_checks_total", "Transactions that answered without, or before, a commit of writes.", counts.checks);
    page.one("conclave_conflicts_total", "Runs of transactions that were thrown away.", counts.conflicts);
    page.one("conclave_forwarded_total", "Transactions sent to the hub.", counts.forwarded);
    page.one("conclave_instance_is_hub", "Whether the hot rows are kept here.", u8::from(counts.hub == Some(membership.me())));
}

#[rustfmt::skip]
fn attempts(page: &mut Exposition, Stack { engine, .. }: &Stack) {
    let causes = engine.retry_counts().causes().map(|(cause, count)| (label("cause", snake_case(cause)), count));
    let declines = engine.retry_counts().declines().map(|(reason, count)| (label("reason", snake_case(reason)), count));
    page.each("conclave_failed_attempts_total", "Attempts at SQL transactions that ended early here. Most are repeated unseen.", causes);
    page.each("conclave_declines_total", "Forwarded transactions that it gave back to their origin.", declines);
}

#[rustfmt::skip]
fn pages(page: &mut Exposition, pages: &conclave_pages::Statistics) {
    let bytes = |pages| pages * BLOCK_SIZE as u64;
    page.one("conclave_cache_capacity_bytes", "Room for pages.", bytes(pages.cache_capacity));
    page.one("conclave_cache_used_bytes", "Pages in the cache.", bytes(pages.cached_pages));
    page.one("conclave_cache_misses_total", "Locks asked of the directory.", pages.lock_requests);
    page.one("conclave_pages_received_total", "Pages received from other caches.", pages.transfers_in);
    page.one("conclave_pages_sent_total", "Pages sent to other caches.", pages.transfers_out);
    page.one("conclave_pages_read_total", "Pages read from the disks.", pages.pages_read);
    page.one("conclave_pages_written_total", "Pages written to the disks.", pages.pages_written);
    page.one("conclave_pages_evicted_total", "Pages dropped to make room.", pages.evicted_pages);
    page.one("conclave_pages_offloaded_total", "Pages written to another pair of disks, since their own was slow.", pages.offloaded_pages);
    page.one("conclave_pages_repaired_total", "Pages found with a damaged copy, and repaired.", pages.repaired_pages);
    page.one("conclave_pages_rebuilt_total", "Lost pages rebuilt from the logs.", pages.rebuilt_pages);
    page.one("conclave_checkpoints_total", "Checkpoints completed.", pages.checkpoints);
    page.one("conclave_redo_used_bytes", "Of its log, what no checkpoint covers yet.", pages.redo_bytes);
    page.one("conclave_redo_capacity_bytes", "How much its log can hold, packed as it is.", pages.redo_capacity);
    page.one("conclave_redo_writes_total", "Group commits.", pages.redo_writes);
    page.one("conclave_instance_recovering", "Whether a change of members may be blocking pages.", u8::from(pages.is_recovering));
}

#[rustfmt::skip]
fn runs(page: &mut Exposition, runs: &conclave_compaction::Statistics) {
    let store = &runs.store;
    page.one("conclave_runs", "The runs of all trees.", runs.runs);
    page.one("conclave_runs_bytes", "Their size, in one copy.", runs.run_bytes);
    page.one("conclave_runs_depth", "The most runs that a look-up in any tree has to consider.", runs.depth);
    page.one("conclave_compaction_debt_bytes", "What waits to be compacted, in all trees.", runs.debt_bytes);
    page.one("conclave_flushes_total", "Runs that it has made of leaves.", runs.flushes);
    page.one("conclave_flushed_bytes_total", "Their size.", runs.flushed_bytes);
    page.one("conclave_compactions_total", "Compactions that it has published.", runs.compactions);
    page.one("conclave_compacted_bytes_total", "What its compactions have written.", runs.compacted_bytes);
    page.one("conclave_compaction_failures_total", "Its flushes and compactions that ended in an error.", runs.failures);
    page.one("conclave_run_reads_total", "Its reads of runs from the disks.", store.reads);
    page.one("conclave_run_read_bytes_total", "Their size.", store.read_bytes);
    page.one("conclave_filter_false_positives_total", "Looks into a run's block for a key that was not there.", store.false_positives);
    page.one("conclave_filter_memory_bytes", "Filters and prefix ends in its memory.", store.resident_bytes);
    page.one("conclave_run_cache_used_bytes", "Blocks of runs in its memory.", store.cached_bytes);
}

#[rustfmt::skip]
fn flush_policy(page: &mut Exposition, Stack { compactor, database, .. }: &Stack) {
    let causes = compactor.flushes_started().map(|(cause, count)| (label("cause", cause.name()), count));
    let limits = compactor.throttled_time().map(|(limit, time)| (label("limit", limit.name()), time.as_secs_f64()));
    page.each("conclave_flushes_started_total", "Flushes that it has begun. Each may make many runs.", causes);
    page.each("conclave_throttled_seconds_total", "For how long it has held back new transactions, so that flushes keep up.", limits);
    page.one("conclave_large_commits_throttled", "Whether large commits wait, as flushes are behind on some home.", u8::from(database.meters().growth.is_too_fast()));
}

#[rustfmt::skip]
fn cluster(page: &mut Exposition, view: &View) {
    let states = view.disks.iter().flat_map(|(id, disk)| {
        let now = if view.refilling_vote_slots().any(|it| it == *id) { DiskState::Resyncing } else { disk.state };
        [DiskState::Online, DiskState::Resyncing, DiskState::Offline].map(|state| {
            (format!("{},{}", label("disk", id), label("state", lowercase(state))), u8::from(now == state))
        })
    });
    let present = view.vote_disks().filter(|&disk| view.has_whole_logs(disk)).count() as i64;
    let needed = view.vote_disks().count() as i64 / 2 + 1;
    page.one("conclave_cluster_members", "Instances that are members.", view.members.len());
    page.one("conclave_cluster_spare_votes", "How many more vote disks may be lost.", present - needed);
    page.each("conclave_cluster_disk_state", "One for the state that each disk is in.", states);
}

#[rustfmt::skip]
fn standbys(page: &mut Exposition, stack: &Stack, now: conclave_stream::Time) {
    let (role, status) = (stack.membership.view().role(), stack.stream.status().unwrap_or_default());
    let roles = [Role::Primary, Role::Demoted, Role::Standby].map(|it| (label("role", lowercase(it)), u8::from(it == role)));
    let (broken, sound): (Vec<_>, Vec<_>) = status.of_kind(conclave_stream::Kind::Standby).partition(|it| it.1.is_broken);
    let hindmost = sound.iter().map(|it| it.1.through).chain(stack.standby.progress().map(|it| it.through)).min();
    page.each("conclave_cluster_role", "One for the role that the cluster has.", roles);
    page.one("conclave_cluster_standbys", "Standby clusters that the change stream is kept for.", sound.len());
    page.one("conclave_cluster_standbys_broken", "Those for which it no longer is.", broken.len());
    page.one("conclave_cluster_standby_lag_seconds", "How far this standby, or this primary's hindmost, is behind.", now.since(hindmost.unwrap_or(now)).as_secs_f64());
}

#[rustfmt::skip]
fn last_eviction(page: &mut Exposition, history: &[EpochSummary]) {
    let last = history.iter().rev().find_map(|epoch| Some((epoch, epoch.detection()?)));
    let Some((epoch, detection)) = last else { return };
    let steps = [("detection", Some(detection)), ("fencing", epoch.timing.fencing), ("recovery", epoch.timing.recovery)];
    let steps = steps.into_iter().filter_map(|(step, took)| Some((label("step", step), took?.as_secs_f64())));
    page.one("conclave_cluster_last_eviction_timestamp_seconds", "When an instance was last evicted.", unix_seconds(epoch.proposed_at()));
    page.each("conclave_cluster_last_eviction_duration_seconds", "How long each step of that took.", steps);
}

#[rustfmt::skip]
fn scrub(page: &mut Exposition, scrub: &Scrub) {
    let remaining = scrub.running.as_ref().map_or(0, |pass| pass.total_bytes - pass.done_bytes);
    page.one("conclave_cluster_scrub_remaining_bytes", "What the running scrub has yet to check.", remaining);
    page.one("conclave_cluster_scrub_repairs_total", "Blocks that had a damaged copy, and were repaired.", scrub.repaired_total);
    page.one("conclave_cluster_scrub_unrepairable_blocks", "Damage that the running or the last scrub could not mend.", scrub.unrepairable());
    if let Some(ended) = scrub.last.as_ref().and_then(|pass| pass.ended_unix_ms) {
        page.one("conclave_cluster_last_scrub_timestamp_seconds", "When a scrub last finished.", ended / 1000);
    }
}

#[rustfmt::skip]
fn backups(page: &mut Exposition, status: &conclave_stream::Status, now: conclave_stream::Time) {
    let (archives, seconds) = (|| status.of_kind(conclave_stream::Kind::Archive).map(|it| it.1), |time: Option<conclave_stream::Time>| time.unwrap_or_default().0 / 1_000_000);
    let lag = archives().map(|it| now.since(it.through)).max().unwrap_or_default();
    let last_break = archives().filter_map(|it| Some(it.last_break?.0)).max();
    page.one("conclave_cluster_last_backup_timestamp_seconds", "The instant of the last backup that was finished, or 0.", seconds(status.last_backup));
    page.one("conclave_cluster_archives", "Archives that the change stream is kept for.", archives().count());
    page.one("conclave_cluster_archives_unusable", "Those that are broken, or have no backup to build on.", archives().filter(|it| !it.has_base).count());
    page.one("conclave_cluster_archive_lag_seconds", "How far the hindmost archive is behind.", lag.as_secs_f64());
    page.one("conclave_cluster_last_archive_break_timestamp_seconds", "When an archive was last broken, or 0.", seconds(last_break));
    let slots = || status.of_kind(conclave_stream::Kind::Slot).map(|it| it.1);
    let lag = slots().filter(|it| !it.is_broken).map(|it| now.since(it.through)).max().unwrap_or_default();
    page.one("conclave_cluster_slots", "Replication slots.", slots().count());
    page.one("conclave_cluster_slots_lost", "Those that the change stream is no longer kept for.", slots().filter(|it| it.is_broken).count());
    page.one("conclave_cluster_slot_lag_seconds", "How far the hindmost of the others is behind.", lag.as_secs_f64());
}

#[rustfmt::skip]
fn space(page: &mut Exposition, usage: &conclave_storage::Status) {
    let each = |value: fn(&conclave_storage::DiskUsage) -> u64| usage.disks.iter().map(move |disk| (label("disk", disk.disk), value(disk)));
    page.each("conclave_cluster_disk_capacity_bytes", "Room for extents on each disk.", each(|disk| disk.capacity_bytes));
    page.each("conclave_cluster_disk_used_bytes", "Extents that belong to files.", each(|disk| disk.used_bytes));
    page.each("conclave_cluster_disk_headroom_bytes", "Each disk's share of the room that only deleting and compacting may use.", each(|disk| disk.headroom_bytes));
    page.each("conclave_cluster_disk_resync_remaining_bytes", "What a resync has yet to copy.", each(|disk| disk.resync.map_or(0, |it| it.total_bytes.saturating_sub(it.done_bytes))));
}

#[cfg(test)]
mod tests {
    use conclave_compaction::{FlushCause, ThrottleLimit};
    use conclave_session::RetryCounts;

    use super::*;

    /// The labels are made from the names of variants, and dashboards rest on them.
    #[test]
    fn the_manual_explains_every_cause_and_reason() {
        let (manual, counts) =
            (include_str!("../../../../docs/monitoring.md"), RetryCounts::default());
        let (causes, reasons) = manual.split_once("| reason |").unwrap();
        let causes = counts.causes().map(|(cause, _)| (snake_case(cause), causes));
        for (label, table) in
            causes.chain(counts.declines().map(|(it, _)| (snake_case(it), reasons)))
        {
            assert!(table.contains(&format!("`{label}`")), "{label}");
        }
    }

    #[test]
    fn the_manual_explains_why_tables_are_flushed_and_work_is_throttled() {
        let manual = include_str!("../../../../docs/monitoring.md");
        let (causes, limits) =
            (FlushCause::ALL.map(FlushCause::name), ThrottleLimit::ALL.map(ThrottleLimit::name));
        for label in causes.iter().chain(&limits) {
            assert!(manual.contains(&format!("| `{label}` |")), "{label}");
        }
    }
}
