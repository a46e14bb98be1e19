//! Prometheus's text format.

use std::fmt::{Display, Write};
use std::time::{Duration, SystemTime};

use conclave_runtime::Runtime;
use conclave_transport::Credentials;

use super::Histogram;

/// The bounds that are shown of a [`Histogram`], in microseconds. Its counts are exact at these.
const BOUNDS: [u64; 14] = [
    250, 500, 1000, 2500, 5000, 10_000, 25_000, 50_000, 100_000, 250_000, 500_000, 1_000_000,
    2_500_000, 10_000_000,
];

/// The unit of the times in `/proc`, on every Linux.
const TICKS_PER_SECOND: f64 = 100.0;

/// The metrics of one scrape. A name that ends in `_total` is a counter, and any other a gauge. No
/// label comes from outside the program, so none needs escaping.
pub(super) struct Exposition(String);

impl Exposition {
    /// Begins with what every process has.
    pub fn new(runtime: &Runtime, credentials: &Credentials, role: &str, id: u16) -> Self {
        let mut it = Self(String::new());
        let labels = format!(r#"role="{role}",id="{id}",version="{}""#, env!("CARGO_PKG_VERSION"));
        it.each("conclave_process_info", "Which process this is.", [(labels, 1)]);
        let started = runtime.wall_clock() - Duration::from_nanos(runtime.now().as_nanos());
        it.one("process_start_time_seconds", "When it started.", unix_seconds(started).round());
        let expiry = credentials.expiry().map_or(f64::INFINITY, unix_seconds);
        it.one(
            "conclave_certificate_expiry_timestamp_seconds",
            "When the first of its certificates expires.",
            expiry,
        );
        if let Some((seconds, bytes)) = resources() {
            it.one("process_cpu_seconds_total", "Processor time, user and system.", seconds);
            it.one("process_resident_memory_bytes", "Memory in use.", bytes);
        }
        it
    }

    pub fn one(&mut self, name: &str, help: &str, value: impl Display) {
        self.head(name, help, kind_of(name));
        self.line(format_args!("{name} {value}"));
    }

    /// Each value comes with its labels, written as `a="1",b="2"`.
    pub fn each(
        &mut self,
        name: &str,
        help: &str,
        values: impl IntoIterator<Item = (String, impl Display)>,
    ) {
        self.head(name, help, kind_of(name));
        for (labels, value) in values {
            self.line(format_args!("{name}{{{labels}}} {value}"));
        }
    }

    pub fn histogram(&mut self, name: &str, help: &str, histogram: &Histogram, sum_seconds: f64) {
        self.head(name, help, "histogram");
        for bound in BOUNDS.map(Duration::from_micros) {
            let (seconds, count) = (bound.as_secs_f64(), histogram.count_within(bound));
            self.line(format_args!("{name}_bucket{{le=\"{seconds}\"}} {count}"));
        }
        self.line(format_args!("{name}_bucket{{le=\"+Inf\"}} {}", histogram.count()));
        self.line(format_args!("{name}_sum {sum_seconds}"));
        self.line(format_args!("{name}_count {}", histogram.count()));
    }

    pub fn finish(self) -> String {
        self.0
    }

    fn head(&mut self, name: &str, help: &str, kind: &str) {
        self.line(format_args!("# HELP {name} {help}\n# TYPE {name} {kind}"));
    }

    fn line(&mut self, line: std::fmt::Arguments) {
        writeln!(self.0, "{line}").expect("a string can be written to");
    }
}

fn kind_of(name: &str) -> &'static str {
    if name.ends_with("_total") { "counter" } else { "gauge" }
}

pub(super) fn label(name: &str, value: impl Display) -> String {
    format!("{name}=\"{value}\"")
}

pub(super) fn seconds(microseconds: u64) -> f64 {
    microseconds as f64 / 1e6
}

pub(super) fn unix_seconds(time: SystemTime) -> f64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs_f64()
}

/// This process's processor time in seconds, and its resident memory in bytes.
fn resources() -> Option<(f64, u64)> {
    let stat = std::fs::read_to_string("/proc/self/stat").ok()?;
    // The program's name may hold anything. After it, the times are the 12th and 13th fields.
    let times = stat.rsplit_once(") ")?.1.split(' ').skip(11).take(2);
    let ticks: f64 = times.map(|ticks| ticks.parse::<f64>().ok()).sum::<Option<_>>()?;
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let resident = status.lines().find_map(|line| line.strip_prefix("VmRSS:"))?;
    let kibibytes: u64 = resident.trim().strip_suffix(" kB")?.parse().ok()?;
    Some((ticks / TICKS_PER_SECOND, kibibytes << 10))
}
