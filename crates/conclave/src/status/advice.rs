//! Whether all is well and, if not, what to do.

use std::time::{Duration, SystemTime};

use conclave_cluster::{DiskWait, Need, Slowness};
use conclave_instance::config::ByteSize;
use conclave_instance::monitor::Progress;
use conclave_instance::status::{
    DiskState, DiskStatus, InstanceState, InstanceStatus, Logs, Status,
};
use conclave_stream::{Kind, Time};
use conclave_types::{DiskId, Level};

use super::{age, since};

const SLOW_HEARTBEAT_MS: f64 = 250.0;
const STUCK_DEVICE_MS: f64 = 1000.0;
const FULL_DISK: f64 = 0.85;
/// As in the alert. A tree whose runs lie a little deeper is no longer flushed.
const DEEP_RUNS: u64 = 20;
const FULL_LOG: f64 = 0.9;

/// As in the alert.
const CERTIFICATE_WARNING: Duration = Duration::from_hours(30 * 24);

/// An eviction is pointed out for this long, even if the instance is back.
const RECENT: Duration = Duration::from_secs(3600);

/// One line for a glance.
pub fn headline(status: &Status, now: SystemTime) -> String {
    if status.disks.iter().all(|disk| disk.unreachable.is_some()) {
        if let Some(release) = status.disks.iter().find_map(|disk| disk.other_release.as_ref()) {
            return format!(
                "Not known: the disk servers run {release}, which this program cannot talk to. Ask \
                 with that release, and see docs/upgrading.md."
            );
        }
        if let Some(why) = status.disks.iter().find_map(refusal_of) {
            return format!(
                "Not known: {why}. The cluster may well be serving. Copy its current secrets to this host."
            );
        }
        return match status.serving {
            None => "Not known: no disk server has answered this host in time.".into(),
            _ => "No disk server answers. Start them: `conclave up`, or `conclave disk ID`.".into(),
        };
    }
    let (Some(epoch), Some(true)) = (status.epoch, status.formatted) else {
        return "The disks that answer are not formatted. Start all, then `conclave format`."
            .into();
    };
    let (instances, disks) = (status.instances.len(), status.disks.len());
    let serving = count_in(status, InstanceState::Serving);
    let disks_in = |state| status.disks.iter().filter(|disk| disk.state == state).count();
    let online = disks_in(DiskState::Online);
    let unknown = count_in(status, InstanceState::Unknown) + disks_in(DiskState::Unknown);
    let has_logs = |logs| status.disks.iter().any(|disk| disk.logs == Some(logs));
    let health = match status.serving {
        Some(false) => "Not serving",
        _ if status.stalled => "Stalled",
        _ if status.instances.iter().any(|it| it.catalog_error.is_some()) => "Damaged",
        _ if status.scrub.as_ref().is_some_and(|scrub| scrub.unrepairable() > 0) => "Damaged",
        None => "Not known",
        _ if serving + online + unknown < instances + disks => "Degraded",
        _ if status.instances.iter().any(|it| it.slow.is_some()) => "Degraded",
        _ if has_logs(Logs::Suspended) => "Degraded",
        _ if unknown > 0 || has_logs(Logs::Unknown) => "Not known",
        _ if has_a_reader_stopped(status, now) => "Needs attention",
        _ if lasting_troubles(status).is_empty() => "All is well",
        _ => "Needs attention",
    };
    let waits = status.serving == Some(false) || status.stalled;
    let verb = if serving > 0 && waits { "wait" } else { "serve" };
    let silence = match unknown {
        0 => String::new(),
        _ => format!(" Of the others, {unknown} did not answer this host in time."),
    };
    format!(
        "{health}: {serving} of {instances} instances {verb}, and {online} of {disks} disks are online (epoch {epoch}).{silence}"
    )
}

/// The most urgent first.
pub fn advice(status: &Status, now: SystemTime) -> Vec<String> {
    if status.formatted != Some(true) {
        return Vec::from_iter(about_replaced_disks(status));
    }
    // Any other advice would take the last copies for lost.
    let not_yet_opened = Some(conclave_disk::Error::NotYetOpened.to_string());
    if status.disks.iter().any(|disk| disk.unreachable == not_yet_opened) {
        return vec![
            "`conclave sites open` was interrupted. Change no disk, and run it again.".into(),
        ];
    }
    let mut lines = Vec::from_iter(about_votes(status));
    lines.extend(about_replaced_disks(status));
    lines.extend(status.lost_mirror_sets.iter().map(|set| about_lost_mirrors(set)));
    lines.extend(status.disk_waits.iter().map(|wait| about_wait(status, wait)));
    lines.extend(about_stall(status));
    lines.extend(status.instances.iter().filter_map(|it| about_instance(status, it)));
    lines.extend(status.disks.iter().filter_map(|it| about_disk(status, it)));
    lines.extend(status.instances.iter().flat_map(about_standstills));
    lines.extend(lasting_troubles(status));
    lines.extend(status.scrub.iter().flat_map(crate::scrub::advice));
    lines.extend(status.stream.iter().flat_map(|it| crate::archive::advice(it, now)));
    lines.extend(crate::standby::advice(status, now));
    lines.extend(about_upgrade(status));
    lines.extend(about_certificates(status, now));
    lines.extend(about_engines(status));
    lines.extend(about_evictions(status, now));
    lines.extend(status.rebalancing.iter().map(crate::disks::describe));
    if status.disks_have_changed && status.rebalancing.is_none() {
        lines.push(
            "This host's cluster.toml lists the disks as they were: `conclave disks sync`.".into(),
        );
    }
    lines
}

fn refusal_of(disk: &DiskStatus) -> Option<&str> {
    disk.unreachable.as_deref().filter(|why| why.starts_with(conclave_disk::Error::REFUSED))
}

/// Whether a reader is broken, or an archive or a standby cluster has fallen behind. This may be that standby.
fn has_a_reader_stopped(status: &Status, now: SystemTime) -> bool {
    let has_stopped = |kind| {
        let mut readers = status.stream.iter().flat_map(|it| it.of_kind(kind));
        readers
            .any(|(_, it)| it.is_broken || kind != Kind::Slot && is_behind(kind, it.through, now))
    };
    [Kind::Archive, Kind::Standby, Kind::Slot].into_iter().any(has_stopped)
        || status.standby_through.is_some_and(|it| is_behind(Kind::Standby, it, now))
}

/// Whether a reader that has come so far needs looking at. Archives and standby clusters report every second, and
/// a slot's client when it likes.
pub fn is_behind(kind: Kind, through: Time, now: SystemTime) -> bool {
    let lag_max = Duration::from_secs(if kind == Kind::Slot { 60 } else { 15 });
    Time::from(now).since(through) > lag_max
}

fn count_in(status: &Status, state: InstanceState) -> usize {
    status.instances.iter().filter(|it| it.state == state).count()
}

fn about_votes(status: &Status) -> Option<String> {
    let voters = || status.disks.iter().filter(|disk| disk.vote);
    let present = voters().filter(|disk| disk.unreachable.is_none() && !disk.blank_or_old).count();
    let blank =
        Vec::from_iter(voters().filter(|it| it.blank_or_old).map(|it| format!("disk {}", it.id)));
    let is_starting = count_in(status, InstanceState::Serving) == 0
        && count_in(status, InstanceState::Joining) > 0
        && status.disk_waits.is_empty();
    let line = if !status.vote_majority && !blank.is_empty() {
        return Some(format!(
            "Too few disks can vote, since these came back blank or old: {}. The cluster waits until \
             most vote disks run on their right devices. If those are lost, restore a backup, or see `conclave sites open`.",
            blank.join(", ")
        ));
    } else if !status.vote_majority {
        let absent = voters().filter(|disk| disk.unreachable.is_some());
        let disks = Vec::from_iter(absent.map(|disk| format!("disk {}", disk.id))).join(", ");
        return Some(match status.serving {
            None => format!(
                "Most vote disks do not answer this host. If they do not answer the instances either, \
                 the cluster waits for {disks}."
            ),
            _ => format!(
                "Most vote disks do not answer. The cluster waits until they do: bring back {disks}. \
                 If they are lost for good, see `conclave sites open`."
            ),
        });
    } else if is_starting && status.disks.iter().any(|disk| disk.unreachable.is_some()) {
        return Some(about_missing_disks(status));
    } else if present == voters().count() / 2 + 1 {
        "The loss of one more vote disk would stop the cluster."
    } else {
        return None;
    };
    Some(line.into())
}

/// From here, disks that have been replaced look just like disks that are down.
fn about_replaced_disks(status: &Status) -> Option<String> {
    let is_lost = match status.formatted {
        Some(is_formatted) => is_formatted && !status.vote_majority,
        None => true,
    };
    (is_lost && count_in(status, InstanceState::Joining) > 0).then(|| {
        "If the disks that do not answer have been replaced, this cluster.toml is too old to find the \
         new ones. Copy it from the host on which they were replaced, and restart the instances."
            .into()
    })
}

fn about_missing_disks(status: &Status) -> String {
    let missing = status.disks.iter().filter(|disk| disk.unreachable.is_some());
    let disks = Vec::from_iter(missing.map(|disk| format!("disk {}", disk.id))).join(" and ");
    format!(
        "A cold start may be waiting for the missing disks, since only {disks} can show that the \
         others are current. If they are gone for good, and no disk was put back from a copy, stop \
         the instances and start one with `{}`.",
        flag_for_missing_disks(status)
    )
}

fn flag_for_missing_disks(status: &Status) -> String {
    status.missing_disks().map(|missing| missing.flag()).unwrap_or_default()
}

fn about_wait(status: &Status, DiskWait { need, disks }: &DiskWait) -> String {
    let names = Vec::from_iter(disks.iter().map(|disk| format!("disk {disk}"))).join(" or ");
    let give_up = format!(
        "If it is gone for good, and no disk was put back from a copy or has dropped a write, stop \
         the instances and start one with `{}`.",
        flag_for_missing_disks(status)
    );
    let (what, last_resort) = match need {
        Need::LogEnd => ("the last commits", give_up.as_str()),
        Need::SoundLog => (
            "the only sound copy of a log",
            "If it is gone for good, start its server on a blank device, and use the \
             --give-up-damaged-log-ends that the instance's error then prints; or restore a backup.",
        ),
        Need::SoundData => (
            "the only sound copy of some data",
            "If it is gone for good, replace it, which gives that data up; or restore a backup.",
        ),
    };
    let is_back = |it: &DiskStatus| disks.contains(&it.id) && it.state == DiskState::Resyncing;
    match status.disks.iter().find(|it| is_back(it)) {
        Some(disk) => format!(
            "Work waits for {names}, which may hold {what}. Disk {} is back: let it catch up.",
            disk.id
        ),
        None => {
            format!("Work waits for {names}, which may hold {what}. Bring it back. {last_resort}")
        }
    }
}

fn about_lost_mirrors(set: &[DiskId]) -> String {
    let disks = Vec::from_iter(set.iter().map(DiskId::to_string)).join(" and ");
    format!(
        "Disks {disks} mirror each other, and no current copy of their data answers. Bring one back, \
         on the right device if it was started on a blank or old one."
    )
}

fn about_stall(status: &Status) -> Option<String> {
    let Progress { commits, blocked, refused, .. } = status.progress();
    status.stalled.then(|| {
        format!(
            "Work is not getting done: {blocked} requests are blocked, and in the last second {refused} were \
             refused and {commits} committed. `conclave top` shows what they wait for, and pg_stat_activity for whom."
        )
    })
}

fn about_standstills(instance: &InstanceStatus) -> impl Iterator<Item = String> {
    instance.standstills.iter().map(|it| format!("On instance {} {it}.", instance.id))
}

fn about_instance(status: &Status, instance: &InstanceStatus) -> Option<String> {
    let (id, pages) = (instance.id, instance.activity.as_ref().map(|activity| activity.pages));
    let heartbeat = instance.heartbeat_ms.unwrap_or_default();
    if let Some(slowness) = instance.slow {
        return Some(about_slow_instance(instance, slowness));
    }
    let trouble = match (instance.state, pages) {
        _ if let Some(release) = &instance.other_release => runs_other_release(release),
        _ if let Some(why) = &instance.catalog_error => {
            format!("cannot read the catalog, and so answers no statement: {why}.")
        }
        (InstanceState::Down, _) => {
            format!("is down: {}.", how_to_start(status, "instance", id.0, &instance.sql.host))
        }
        (InstanceState::Evicted, _) => {
            "is paused or cut off. It rejoins by itself once that ends.".into()
        }
        (InstanceState::Unknown, _) => "does not answer this host.".into(),
        (InstanceState::Draining, _) => {
            "is handing its work to the others, and will then stop.".into()
        }
        (InstanceState::Joining, _) if !status.vote_majority => return None,
        (InstanceState::Joining, _) => {
            "is joining. If that lasts, its log says what it waits for.".into()
        }
        (_, None) => {
            "does not answer this host. If it is paused, it is about to be evicted.".into()
        }
        (_, Some(pages)) if pages.is_recovering => {
            "is recovering pages. Some requests wait meanwhile.".into()
        }
        (_, Some(pages)) if pages.redo_bytes as f64 > FULL_LOG * pages.redo_capacity as f64 => {
            "has a redo log that is nearly full. Look for a slow disk in `conclave top`.".into()
        }
        _ if heartbeat > SLOW_HEARTBEAT_MS => format!(
            "takes {heartbeat:.0} ms over a heartbeat. Look at its processors and its network."
        ),
        _ => return None,
    };
    Some(format!("Instance {id} {trouble}"))
}

fn runs_other_release(release: &str) -> String {
    format!(
        "runs {release}, which this program cannot talk to. Start it with the cluster's release."
    )
}

fn about_upgrade(status: &Status) -> Option<String> {
    let of_instances = status.instances.iter().map(|it| it.newest_level);
    let levels = Vec::from_iter(of_instances.chain(status.disks.iter().map(|it| it.newest_level)));
    let (level, all) = (status.level?, levels.len());
    let ahead = levels.iter().filter(|&&newest| newest > Some(level)).count();
    let next = if ahead == all { "End it with `conclave upgrade finalize`" } else { "Go on" };
    // Such a one counts a vote disk before that has the logs, and tells nobody.
    let is_hasty = |it: &InstanceStatus| it.newest_level.is_some_and(|it| it < Level::V0_7);
    let caution = match status.instances.iter().any(is_hasty) {
        true => " Swap no vote disk until every instance runs this release.",
        false => "",
    };
    (ahead > 0).then(|| {
        format!(
            "An upgrade from level {level} is under way: {ahead} of {all} processes run a later release. \
             {next}, or go back.{caution}"
        )
    })
}

fn about_slow_instance(instance: &InstanceStatus, slowness: Slowness) -> String {
    let fate = match instance.member {
        true => "It is not evicted while all others are slow, or one has just been.",
        false => "It is kept out until it has been well for a while.",
    };
    let remedy = match slowness {
        Slowness::Late => "Look at its network, and at whatever stops its process.",
        Slowness::Starved => "Look at what else runs on its machine.",
        Slowness::Stuck => "Restart it.",
        Slowness::Loading => "Wait for that to end.",
    };
    format!("Instance {} is {slowness}. {fate} {remedy}", instance.id)
}

fn about_disk(status: &Status, disk: &DiskStatus) -> Option<String> {
    let id = disk.id;
    let trouble = match (&disk.unreachable, disk.state) {
        _ if let Some(release) = &disk.other_release => runs_other_release(release),
        (Some(why), _) if *why == conclave_disk::Error::OtherHistory.to_string() => {
            format!("is kept out, since {why}. Start it on the right device, or on a blank one.")
        }
        _ if let Some(why) = refusal_of(disk) => {
            format!("runs, but {why}. Give both hosts the cluster's current secrets.")
        }
        (Some(why), _) => format!(
            "does not answer ({why}). If it is down: {}. If it is broken: `conclave disks replace {id} --with ID`.",
            how_to_start(status, "disk", id.0, &disk.address.host)
        ),
        _ if let Some(needed) = disk.needed_bytes => format!(
            "is kept out, since its device has room for {:#}, and the last one had {:#}. Start it on one as \
             large, or run `conclave disks replace {id} --with ID`.",
            ByteSize(disk.capacity_bytes),
            ByteSize(needed)
        ),
        _ if disk.stalled_ms > Some(STUCK_DEVICE_MS) => {
            format!("has a device that has finished nothing for {:.0} s.", disk.stalled_ms? / 1000.0)
        }
        _ if disk.logs == Some(Logs::Refilling) && disk.resync.is_none() => {
            "is catching up on the logs. Do not stop or swap another vote disk meanwhile.".into()
        }
        (None, DiskState::Online)
            if disk.logs == Some(Logs::Unknown)
                && let Some(control) = status.earlier_control_node() =>
        {
            format!(
                "may lack logs since a vote disk was swapped or moved. Instance {control} is the control node, and its \
                 release cannot tell. Restart it with this release before you stop or swap another vote disk."
            )
        }
        _ if disk.logs == Some(Logs::Suspended) => {
            "is slow, and takes no logs for now. Look at its device and its link.".into()
        }
        (None, DiskState::Resyncing) => "is catching up with its mirrors. Do not stop those meanwhile.".into(),
        (None, DiskState::Offline) if count_in(status, InstanceState::Serving) > 0 => {
            "answers this host, but is not in use. If that lasts, see its log, and whether every instance reaches it.".into()
        }
        _ => return None,
    };
    Some(format!("Disk {id} {trouble}"))
}

/// Those that do not pass by themselves, although everything serves.
fn lasting_troubles(status: &Status) -> Vec<String> {
    let errors = status.disks.iter().filter_map(|it| Some((it.id, it.counters?.device_errors)));
    let failing = errors.filter(|(_, errors)| *errors > 0).map(|(id, errors)| {
        format!("Disk {id}'s device has failed {errors} times. See its log. If its file system is full, make room, and otherwise replace it.")
    });
    let fullness = |disk: &DiskStatus| {
        let usable = disk.capacity_bytes.saturating_sub(disk.headroom_bytes?).max(1);
        Some(((disk.used_bytes? as f64 / usable as f64).min(1.0), disk.id))
    };
    let answering = status.disks.iter().filter(|disk| disk.unreachable.is_none());
    let fullest = answering.filter_map(fullness).max_by(|a, b| a.0.total_cmp(&b.0));
    let full = fullest.filter(|&(part, _)| part > FULL_DISK).map(|(part, id)| {
        format!("Disk {id} is {:.0}% full. Make room with `conclave disks add`.", 100.0 * part)
    });
    let behind = status.runs.filter(|runs| runs.depth >= DEEP_RUNS).map(|runs| {
        format!(
            "Compaction is behind: runs lie {} deep, and {:#} wait. Look for slow or full disks in `conclave top`.",
            runs.depth,
            ByteSize(runs.debt_bytes)
        )
    });
    let sites = status.sites.iter().filter(|_| status.serving == Some(true));
    let layout =
        status.tolerance.warning().into_iter().chain(sites.filter_map(crate::sites::advice));
    let clocks = status.wrong_clocks.iter().map(|clock| {
        format!("The clock of {clock}. The cluster goes by those; check NTP on its host.")
    });
    failing.chain(full).chain(behind).chain(layout).chain(clocks).collect()
}

fn about_engines(status: &Status) -> Option<String> {
    let slower = status.disks.iter().filter(|disk| disk.engine.as_deref() == Some("threads"));
    let disks = Vec::from_iter(slower.map(|disk| disk.id.to_string())).join(", ");
    (!disks.is_empty()).then(|| {
        format!("These disks use threads in place of io_uring, which costs more; their logs say why: {disks}.")
    })
}

fn about_certificates(status: &Status, now: SystemTime) -> Option<String> {
    let expiry =
        SystemTime::UNIX_EPOCH + Duration::from_millis(status.certificates_expire_unix_ms?);
    (expiry < now + CERTIFICATE_WARNING).then(|| {
        let when = humantime::format_rfc3339_seconds(expiry);
        format!("A certificate of this host is valid only until {when}: `conclave secrets renew`.")
    })
}

fn about_evictions(status: &Status, now: SystemTime) -> Option<String> {
    let evictions = status.history.iter().filter(|epoch| epoch.evicts);
    let ages: Vec<_> = evictions.map(|epoch| since(epoch, now)).filter(|&it| it < RECENT).collect();
    let last = age(*ages.last()?);
    Some(match ages.len() {
        1 => format!("There was an eviction {last} ago. The reason is below."),
        count => format!(
            "There were {count} evictions within the hour, the last {last} ago. The reasons are below."
        ),
    })
}

fn how_to_start(status: &Status, kind: &str, id: u16, host: &str) -> String {
    // Only the disks that `up` has started have a path.
    match status.disks.iter().any(|disk| disk.path.is_some()) {
        true => "run `conclave up`".into(),
        false => format!("on {host}, start conclave-{kind}@{id}, or run `conclave {kind} {id}`"),
    }
}
