//! The real planner on a tree of terabytes, whose runs are only sizes over evenly spread keys.

use std::cmp::Reverse;

use super::*;
use crate::Settings;

const MB: u64 = 1_000_000;
/// `entries` at 200,000 payments a second, behind large caches.
const FLUSH_BYTES: u64 = 120 * MB;
const SECONDS_PER_FLUSH: f64 = 11.0;
/// Six members with one thread each.
const WORKERS: usize = 6;
const BYTES_PER_SECOND: f64 = 75.0 * MB as f64;
const KEYS: u64 = 1 << 60;

struct Run {
    rank: Rank,
    keys: KeyRange,
    bytes: u64,
    /// When the merge that has it ends, and its target.
    merge: Option<(f64, Rank)>,
}

#[derive(Debug, Default)]
struct Outcome {
    writes_of_a_byte: f64,
    mean_depth: f64,
    greatest_depth: usize,
    largest_merge: u64,
    runs: usize,
}

fn number(key: &[u8]) -> u64 {
    u64::from_be_bytes(key.try_into().unwrap())
}

fn run(rank: Rank, keys: Range<u64>, bytes: u64) -> Run {
    let keys = KeyRange::new(&keys.start.to_be_bytes(), &keys.end.to_be_bytes());
    Run { rank, keys, bytes, merge: None }
}

fn stack(runs: &[Run]) -> Stack<'_> {
    let spans = runs.iter().map(|it| Span {
        rank: it.rank,
        keys: &it.keys,
        bytes: it.bytes,
        is_spared: false,
    });
    Stack::new(spans.collect(), Settings::default().limits(runs.iter().map(|it| it.bytes).sum()))
}

/// Cuts as `Compaction::merge` does.
fn outputs(inputs: &[Run], target: Rank, others: &Stack) -> Vec<Run> {
    let below = |key: u64| -> u64 {
        let share = |it: &Run| {
            let (low, high) = (number(&it.keys.low), number(&it.keys.high));
            it.bytes as f64 * (key.clamp(low, high) - low) as f64 / (high - low) as f64
        };
        inputs.iter().map(share).sum::<f64>() as u64
    };
    let span = inputs.iter().fold(inputs[0].keys.clone(), |span, it| span.joined_with(&it.keys));
    let (edges, size) = (others.edges(target, &span), others.limits.run_bytes);
    let (mut outputs, end) = (Vec::new(), number(&span.high));
    let (mut start, mut last) = (number(&span.low), number(&span.low));
    let mut cut = |start: &mut u64, key: u64| {
        outputs.push(run(target, *start..key, below(key) - below(*start)));
        *start = key;
    };
    for edge in edges.iter().map(|it| number(it)).chain([end]) {
        while below(edge) - below(start) > size * 3 / 2 {
            let share = size as f64 / (below(edge) - below(start)) as f64;
            let key = start + ((edge - start) as f64 * share) as u64;
            cut(&mut start, key);
        }
        if edge == end || ends_at_edge(below(edge) - below(start), below(edge) - below(last), size)
        {
            cut(&mut start, edge);
        }
        last = edge;
    }
    outputs
}

/// It begins with levels of these sizes, oldest first, whose runs end just anywhere.
fn grow(levels: &[u64], flushes: u64, is_thrifty: bool) -> Outcome {
    let size = Settings::default().limits(levels.iter().sum()).run_bytes;
    let (mut runs, mut outcome, mut now, mut flush) = (Vec::new(), Outcome::default(), 0.0, 0);
    for (rank, bytes) in (0..).map(Rank).zip(levels) {
        let (count, step) = (bytes.div_ceil(size), KEYS / bytes.div_ceil(size));
        runs.extend((0..count).map(|it| run(rank, it * step..(it + 1) * step, bytes / count)));
    }
    let mut merges = Vec::<(f64, Rank)>::new();
    while flush < flushes {
        runs.sort_by(|a, b| (Reverse(a.rank), &a.keys.low).cmp(&(Reverse(b.rank), &b.keys.low)));
        let flushed = runs.partition_point(|it| it.rank.is_flushed());
        let is_due = flushed >= Settings::default().due_flushed_depth(is_thrifty);
        let due = Vec::from_iter((0..flushed).filter(|_| is_due));
        for merge in stack(&runs).with_thrift(is_thrifty).plan(&due).into_iter().rev() {
            let has_place = merges.len() < WORKERS || merge.inputs[0] < flushed;
            if has_place && merge.inputs.iter().all(|&at| runs[at].merge.is_none()) {
                let bytes: u64 = merge.inputs.iter().map(|&at| runs[at].bytes).sum();
                // The last term tells merges apart.
                let end = now + bytes as f64 / BYTES_PER_SECOND + outcome.writes_of_a_byte * 1e-4;
                merges.push((end, merge.target));
                merge.inputs.iter().for_each(|&at| runs[at].merge = Some((end, merge.target)));
                outcome.largest_merge = outcome.largest_merge.max(bytes);
                outcome.writes_of_a_byte += bytes as f64 / (flushes * FLUSH_BYTES) as f64;
            }
        }
        merges.sort_by(|one, other| other.0.total_cmp(&one.0));
        if let Some(done) = merges.pop_if(|it| it.0 < flush as f64 * SECONDS_PER_FLUSH) {
            let inputs = Vec::from_iter(runs.extract_if(.., |it| it.merge == Some(done)));
            runs.extend(outputs(&inputs, done.1, &stack(&runs)));
            now = done.0;
            continue;
        }
        runs.push(run(Rank(Rank::FIRST_FLUSHED.0 + flush), 0..KEYS, FLUSH_BYTES));
        let key = (flush.wrapping_mul(0x9E37_79B9_7F4A_7C15) % KEYS).to_be_bytes();
        let depth = runs.iter().filter(|it| it.keys.contains(&key)).count();
        outcome.greatest_depth = outcome.greatest_depth.max(depth);
        outcome.mean_depth += depth as f64 / flushes as f64;
        (now, flush) = (flush as f64 * SECONDS_PER_FLUSH, flush + 1);
    }
    Outcome { writes_of_a_byte: 1.0 + outcome.writes_of_a_byte, runs: runs.len(), ..outcome }
}

#[test]
fn a_tree_of_gigabytes_has_few_layers_and_is_seldom_written() {
    let outcome = grow(&[4700 * MB, 600 * MB, 70 * MB], 120, false);
    assert!(outcome.mean_depth < 6.0 && outcome.writes_of_a_byte < 8.0, "{outcome:?}");
}

#[test]
fn a_tree_of_terabytes_has_twelve_layers_and_merges_ten_gigabytes_at_most() {
    let outcome = grow(&[5_000_000, 2_450_000, 60_000, 7_000, 900].map(|it| it * MB), 500, false);
    assert!(outcome.greatest_depth <= 12 && outcome.largest_merge < 10_000 * MB, "{outcome:?}");
    assert!(outcome.runs < 10_000, "{outcome:?}");
}

#[test]
fn thrift_saves_two_fifths_of_the_writes_for_two_layers() {
    let [usual, thrifty] = [false, true].map(|it| grow(&[4700 * MB, 600 * MB, 70 * MB], 120, it));
    assert!(thrifty.writes_of_a_byte < 0.6 * usual.writes_of_a_byte, "{thrifty:?}, {usual:?}");
    assert!(thrifty.mean_depth < usual.mean_depth + 2.0, "{thrifty:?}, {usual:?}");
}

/// New work is held back from eighteen on.
#[test]
fn thrift_keeps_a_tree_of_terabytes_within_fifteen_layers() {
    let outcome = grow(&[5_000_000, 2_450_000, 60_000, 7_000, 900].map(|it| it * MB), 500, true);
    assert!(outcome.greatest_depth <= 15 && outcome.largest_merge < 10_000 * MB, "{outcome:?}");
}

/// Rising keys leave this if their long values rise too, in a range of their own that each flush reaches across.
#[test]
fn levels_that_lie_side_by_side_do_not_use_up_the_ranks() {
    let runs = Vec::from_iter((0..40).rev().map(|it| run(Rank(it), it..it + 1, 64 * MB)));
    let plan = stack(&runs).plan(&[]);
    assert_eq!(plan.iter().filter(|it| it.target == Rank::BOTTOM).count(), 35);
}
