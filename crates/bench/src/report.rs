//! The results, for people and as JSON.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::journal::Journal;
use crate::tally::{Counts, Latencies, Tally, no_latencies};
use crate::timeline::{self, Point};
use crate::verify::Books;
use crate::{Case, Form};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub case: Case,
    pub accounts: u32,
    pub history: u64,
    pub form: Form,
    pub full_mix: bool,
    #[serde(default)]
    pub rising_keys: bool,
    pub instances: usize,
    pub connections: u32,
    #[serde(default = "one")]
    pub pipeline: u32,
    #[serde(default = "one")]
    pub batch: u32,
    pub load_seconds: Option<f64>,
    /// The run; or in a search the fastest that kept the limit, if any did.
    pub run: Option<Run>,
    /// Every run of a search, in order.
    pub search: Vec<Run>,
    pub books: Option<Books>,
    /// What each thread was told of its transfers.
    pub acknowledgements: Vec<Journal>,
}

fn one() -> u32 {
    1
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Run {
    /// `None` in a closed loop.
    pub offered_per_second: Option<u32>,
    pub settled_per_second: f64,
    pub seconds: f64,
    pub p99_limit_ms: f64,
    pub kept_limit: bool,
    /// The longest time in which no transfer at all was acknowledged. A stall of only some
    /// accounts shows in `latency.max_ms` instead.
    pub longest_stall_ms: u64,
    pub counts: Counts,
    pub latency: Latency,
    pub read_latency: Latency,
    pub problems: Vec<String>,
    pub timeline: Vec<Point>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Latency {
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
    /// Microseconds, and how many requests took that long.
    histogram: Vec<(u64, u64)>,
}

pub(crate) fn milliseconds(latencies: &Latencies, quantile: f64) -> f64 {
    latencies.value_at_quantile(quantile) as f64 / 1000.0
}

/// `1,234,567`.
pub(crate) fn grouped(number: u64) -> String {
    match number / 1000 {
        0 => number.to_string(),
        thousands => format!("{},{:03}", grouped(thousands), number % 1000),
    }
}

impl Latency {
    fn new(latencies: &Latencies) -> Self {
        let [p50_ms, p99_ms, p999_ms, max_ms] =
            [0.5, 0.99, 0.999, 1.0].map(|quantile| milliseconds(latencies, quantile));
        let buckets = latencies.iter_recorded();
        let histogram = buckets.map(|each| (each.value_iterated_to(), each.count_at_value()));
        Self { p50_ms, p99_ms, p999_ms, max_ms, histogram: histogram.collect() }
    }

    fn add(&mut self, other: &Self) {
        let mut sum = no_latencies();
        for &(micros, count) in self.histogram.iter().chain(&other.histogram) {
            sum.record_n(micros, count).expect("the histogram grows as needed");
        }
        *self = Self::new(&sum);
    }
}

impl Run {
    pub(crate) fn new(
        rate: Option<u32>,
        measured: Duration,
        limit: Duration,
        tally: &Tally,
        timeline: Vec<Point>,
    ) -> Self {
        let mut run = Self {
            offered_per_second: rate,
            settled_per_second: tally.counts.settled as f64 / measured.as_secs_f64().max(1e-3),
            seconds: measured.as_secs_f64(),
            p99_limit_ms: limit.as_secs_f64() * 1000.0,
            kept_limit: false,
            longest_stall_ms: tally.longest_stall(measured).as_millis() as u64,
            counts: tally.counts,
            latency: Latency::new(&tally.latency),
            read_latency: Latency::new(&tally.read_latency),
            problems: tally.problems.clone(),
            timeline,
        };
        run.judge();
        run
    }

    fn judge(&mut self) {
        let Counts { settled, unsent, unanswered, problems, .. } = self.counts;
        let is_whole = settled > 0 && unsent + unanswered + problems == 0;
        self.kept_limit = is_whole && self.latency.p99_ms <= self.p99_limit_ms;
    }

    /// Adds a run from another machine. The stall and the timeline's latencies become upper bounds.
    fn add(&mut self, other: Self) {
        let offered = self.offered_per_second.zip(other.offered_per_second);
        self.offered_per_second = offered.map(|(own, other)| own + other);
        self.settled_per_second += other.settled_per_second;
        self.longest_stall_ms = self.longest_stall_ms.max(other.longest_stall_ms);
        self.counts += other.counts;
        self.latency.add(&other.latency);
        self.read_latency.add(&other.read_latency);
        self.problems.extend(other.problems);
        timeline::merge(&mut self.timeline, &other.timeline);
        self.judge();
    }

    pub fn one_line(&self) -> String {
        format!(
            "offered {:>9}/s   settled {:>9}/s   p99 {:>8.1} ms   {}",
            grouped(self.offered_per_second.unwrap_or(0).into()),
            grouped(self.settled_per_second as u64),
            self.latency.p99_ms,
            if self.kept_limit { "within the limit" } else { "too slow" },
        )
    }
}

impl Report {
    pub fn add(&mut self, other: Self) -> anyhow::Result<()> {
        let workload = |of: &Self| (of.case, of.accounts, of.history, of.form, of.full_mix);
        anyhow::ensure!(workload(self) == workload(&other), "the runs are of different workloads");
        self.connections += other.connections;
        self.search.clear();
        self.acknowledgements.extend(other.acknowledgements);
        if let (Some(run), Some(other)) = (&mut self.run, other.run) {
            run.add(other);
        }
        // Each machine can vouch only for its own transfers.
        self.books = self.books.take().zip(other.books).map(|(mut books, other)| {
            if books.is_partial() {
                books.add_part(other, self.accounts);
                return books;
            }
            books.verified &= other.verified;
            books.acknowledged += other.acknowledged.saturating_sub(self.history);
            books.transfers = books.transfers.max(other.transfers);
            books.entries = books.entries.max(other.entries);
            books.problems.extend(other.problems);
            books
        });
        Ok(())
    }

    /// Everything that makes the figures void.
    pub fn problems(&self) -> impl Iterator<Item = &String> {
        let runs = self.search.iter().chain(self.run.iter().filter(|_| self.search.is_empty()));
        runs.flat_map(|run| &run.problems)
            .chain(self.books.iter().flat_map(|books| &books.problems))
    }

    pub fn title(&self) -> String {
        let name = |value: &dyn fmt::Debug| format!("{value:?}").to_lowercase();
        let several =
            |what, count| if count > 1 { format!(", {what} of {count}") } else { "".into() };
        format!(
            "{}, {} accounts, {}{}{}{}{}, {} connections to {} instance{}",
            name(&self.case),
            grouped(self.accounts.into()),
            name(&self.form),
            several("batches", self.batch),
            several("pipelines", self.pipeline),
            if self.full_mix { ", full mix" } else { "" },
            if self.rising_keys { ", rising keys" } else { "" },
            grouped(self.connections.into()),
            self.instances,
            if self.instances == 1 { "" } else { "s" },
        )
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(out, "case       {}", self.title())?;
        if let Some(seconds) = self.load_seconds {
            writeln!(
                out,
                "loaded     in {seconds:.1} s, with {} past transfers",
                grouped(self.history)
            )?;
        }
        match &self.run {
            Some(run) => write!(out, "{run}")?,
            None if self.search.is_empty() => {}
            None => writeln!(out, "settled    no rate that was tried kept within the limit")?,
        }
        match &self.books {
            Some(books) if books.is_partial() => {
                writeln!(out, "books      not checked until --merge has the --json of every share")?
            }
            Some(books) => writeln!(
                out,
                "books      {}: {} transfers ({} known to be acknowledged), {} entries{}",
                if books.verified { "verified" } else { "WRONG" },
                grouped(books.transfers),
                grouped(books.acknowledged),
                grouped(books.entries),
                match books.own_checks {
                    0 => String::new(),
                    count => format!(", and {count} checks of the ledger's own"),
                },
            )?,
            None => writeln!(out, "books      not checked")?,
        }
        self.problems().try_for_each(|problem| writeln!(out, "PROBLEM    {problem}"))
    }
}

impl fmt::Display for Run {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let offered = match self.offered_per_second {
            Some(rate) => format!("{} offered", grouped(rate.into())),
            None => "closed loop".into(),
        };
        let settled = grouped(self.settled_per_second.round() as u64);
        writeln!(out, "settled    {settled} transfers/s for {:.0} s ({offered})", self.seconds)?;
        let verdict = if self.kept_limit { "within" } else { "NOT within" };
        writeln!(out, "latency    {}: {verdict} p99 {} ms", self.latency, self.p99_limit_ms)?;
        writeln!(out, "stall      nothing was settled for at most {} ms", self.longest_stall_ms)?;
        let Counts { reads, overdrafts, duplicates, reports, .. } = self.counts;
        if reads > 0 {
            writeln!(out, "reads      {}, {}", grouped(reads), self.read_latency)?;
            let [overdrafts, duplicates, reports] = [overdrafts, duplicates, reports].map(grouped);
            writeln!(
                out,
                "also       {overdrafts} overdrafts and {duplicates} duplicates refused, {reports} reports"
            )?;
        }
        let Counts { retried, resent, unsent, unanswered, .. } = self.counts;
        if retried + resent + unsent + unanswered > 0 {
            let [retried, resent, unsent, unanswered] =
                [retried, resent, unsent, unanswered].map(grouped);
            writeln!(
                out,
                "trouble    {retried} retried, {resent} resent, {unsent} never sent, {unanswered} never answered"
            )?;
        }
        Ok(())
    }
}

impl fmt::Display for Latency {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { p50_ms, p99_ms, p999_ms, max_ms, .. } = self;
        write!(out, "p50 {p50_ms:.1}, p99 {p99_ms:.1}, p99.9 {p999_ms:.1}, longest {max_ms:.1} ms")
    }
}
