//! A frame as text, with what matters most at the top.

use super::frame::{Busy, Disk, DiskWork, Frame, Instance, Share, Statement, Work};
use crate::table::{or_dash, printable, table};

const WAITS_SHOWN: usize = 8;
const DISKS_SHOWN: usize = 8;
const BAR_WIDTH: f64 = 20.0;

pub fn draw(frame: &Frame) -> String {
    let Work { connections, requests, errors, commits, p50_ms, p99_ms, p999_ms, .. } = frame.total;
    let [p50, p99, p999] = [p50_ms, p99_ms, p999_ms].map(milliseconds);
    let mut parts = vec![
        format!(
            "{}\n{commits:.0} commits/s, {requests:.0} requests/s, {errors:.0} errors/s, \
             {connections} connections; p50 {p50}, p99 {p99}, p99.9 {p999} ms\n{}",
            frame.health,
            crate::status::storage_line(frame.runs, frame.ios_per_commit)
        ),
        instances(&frame.instances),
    ];
    parts.extend(crate::status::homes::describe(&frame.homes));
    if !frame.waits.is_empty() {
        parts.push(waits(&frame.waits));
    }
    if !frame.queries.is_empty() {
        parts.push(super::costs::draw(&frame.queries));
    }
    if !frame.statements.is_empty() {
        parts.push(statements(&frame.statements));
    }
    if !frame.tables.is_empty() {
        parts.push(beside(&busiest("TABLE", &frame.tables), &busiest("KEY", &frame.keys)));
    }
    if frame.runs.is_some_and(|runs| runs.count > 0) {
        parts.push(runs(&frame.instances));
    }
    parts.push(disks(&frame.disks));
    parts.join("\n")
}

fn statements(statements: &[Statement]) -> String {
    let row = |it: &Statement| {
        [
            it.pid.0.to_string(),
            printable(&it.user),
            it.stage.unwrap_or(it.state).to_owned(),
            format!("{:.1}", it.seconds),
            it.rows_read.to_string(),
            it.rows_written.to_string(),
            or_dash(it.wait_event),
            or_dash(it.blocked_by.first().map(|pid| pid.0)),
            printable(&it.text.split_whitespace().collect::<Vec<_>>().join(" ")),
        ]
    };
    let headings =
        ["PID", "USER", "STATE", "SECONDS", "READ", "WRITTEN", "WAIT", "BLOCKER", "STATEMENT"];
    table(headings, statements.iter().map(row))
}

fn instances(instances: &[Instance]) -> String {
    let row = |it: &Instance| {
        let work = it.work.as_ref();
        let rate = |rate: fn(&Work) -> f64| or_dash(work.map(|work| format!("{:.0}", rate(work))));
        [
            format!("{}{}", it.id, if it.is_hub { " hub" } else { "" }),
            it.state.clone(),
            or_dash(work.map(|work| work.connections)),
            rate(|work| work.requests),
            milliseconds(work.and_then(|work| work.p50_ms)),
            milliseconds(work.and_then(|work| work.p99_ms)),
            rate(|work| work.commits),
            rate(|work| work.conflicts),
            rate(|work| work.forwarded),
            rate(|work| work.pages_received),
            rate(|work| work.pages_read),
            milliseconds(it.heartbeat_ms),
        ]
    };
    let headings = [
        "INSTANCE",
        "STATE",
        "CONNS",
        "REQ/S",
        "P50",
        "P99",
        "COMMIT/S",
        "RERUN/S",
        "FWD/S",
        "XFER/S",
        "READ/S",
        "HEARTBEAT",
    ];
    table(headings, instances.iter().map(row))
}

fn runs(instances: &[Instance]) -> String {
    let row = |it: &Instance| {
        let work = it.work.as_ref()?;
        Some([
            it.id.to_string(),
            format!("{:.0}", work.run_reads),
            format!("{:.0}", work.false_positives),
            format!("{:.1}", work.filter_bytes as f64 / 1e6),
            format!("{:.1}", work.flushed_bytes / 1e6),
            format!("{:.1}", work.compacted_bytes / 1e6),
        ])
    };
    let headings =
        ["RUNS ON", "READ/S", "FALSE POSITIVE/S", "FILTER MB", "MB/S FLUSHED", "MB/S COMPACTED"];
    table(headings, instances.iter().filter_map(row))
}

fn waits(shares: &[Share]) -> String {
    let row = |share: &Share| {
        [
            share.wait.replace('_', " "),
            format!("{:.3}", share.ms_per_request),
            share.under_way.to_string(),
            format!(
                "{:3.0}% {}",
                100.0 * share.fraction,
                "#".repeat((BAR_WIDTH * share.fraction).round() as usize)
            ),
        ]
    };
    let shown =
        shares.iter().enumerate().filter(|(rank, it)| *rank < WAITS_SHOWN || it.under_way > 0);
    table(["TIME GOES TO", "MS/REQUEST", "NOW", "SHARE"], shown.map(|(_, share)| row(share)))
}

fn busiest(heading: &str, busiest: &[Busy]) -> String {
    let row = |busy: &Busy| {
        let name = format!("{} {}", busy.relation, busy.key.as_deref().unwrap_or_default());
        [printable(name.trim_end()), format!("{:.0}", busy.reads), format!("{:.0}", busy.writes)]
    };
    table([heading, "READ/S", "WRITE/S"], busiest.iter().map(row))
}

/// Those in trouble, and then those with the longest queues.
fn disks(disks: &[Disk]) -> String {
    let queue = |disk: &Disk| disk.work.as_ref().map_or(f64::INFINITY, |work| work.queue);
    let mut shown: Vec<&Disk> = disks.iter().collect();
    shown.sort_by(|a, b| queue(b).total_cmp(&queue(a)));
    shown.truncate(DISKS_SHOWN);
    shown.sort_by_key(|disk| disk.id);
    let row = |disk: &&Disk| {
        let cell = |cell: fn(&DiskWork) -> String| or_dash(disk.work.as_ref().map(cell));
        [
            disk.id.to_string(),
            format!("{:?}", disk.state).to_lowercase(),
            cell(|work| format!("{:.2}", work.queue)),
            cell(|work| milliseconds(work.mean_ms)),
            cell(|work| format!("{:.0}", work.reads)),
            cell(|work| format!("{:.0}", work.writes)),
            cell(|work| format!("{:.1}", work.bytes_read / 1e6)),
            cell(|work| format!("{:.1}", work.bytes_written / 1e6)),
        ]
    };
    let headings =
        ["DISK", "STATE", "QUEUE", "MS/OP", "READ/S", "WRITE/S", "MB/S READ", "MB/S WRITTEN"];
    let text = table(headings, shown.iter().map(row));
    match disks.len() - shown.len() {
        0 => text,
        rest => format!("{text}and {rest} with shorter queues\n"),
    }
}

fn beside(left: &str, right: &str) -> String {
    let width = left.lines().map(|line| line.chars().count()).max().unwrap_or(0) + 4;
    let (left, right): (Vec<_>, Vec<_>) = (left.lines().collect(), right.lines().collect());
    let line = |index| {
        let [left, right] = [&left, &right].map(|side| side.get(index).copied().unwrap_or(""));
        format!("{left:width$}{right}").trim_end().to_owned() + "\n"
    };
    (0..left.len().max(right.len())).map(line).collect()
}

pub fn milliseconds(time: Option<f64>) -> String {
    or_dash(time.map(|time| format!("{time:.*}", if time < 10.0 { 2 } else { 1 })))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::table::NAME_WIDTH;

    #[test]
    fn a_key_cannot_steer_the_terminal_or_fill_it() {
        assert_eq!(printable("a\x1b[2J\n\u{9b}é"), "a?[2J??é");
        assert_eq!(printable(&"é".repeat(500)).chars().count(), NAME_WIDTH);
    }
}
