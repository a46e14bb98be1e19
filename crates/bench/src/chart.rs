//! Rate and latency over time, as SVG.

use std::fmt::{self, Display, Formatter};

use crate::report::{Run, grouped};
use crate::timeline::Point;

const WIDTH: f64 = 900.0;
const HEIGHT: f64 = 560.0;
const LEFT: f64 = 80.0;
const RIGHT: f64 = WIDTH - 80.0;
const PANEL_HEIGHT: f64 = 200.0;
const RATE_BOTTOM: f64 = 260.0;
const LATENCY_BOTTOM: f64 = 510.0;

/// The bottom of the logarithmic scale of latency.
const SHORTEST_MS: f64 = 0.1;

pub(crate) struct Chart<'a> {
    pub title: &'a str,
    pub run: &'a Run,
}

impl Display for Chart<'_> {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            out,
            r#"<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif" font-size="12">"#
        )?;
        writeln!(out, r#"<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>"#)?;
        writeln!(out, r#"<text x="{LEFT}" y="24" font-size="16">{}</text>"#, self.title)?;
        self.draw_rate(out)?;
        self.draw_latency(out)?;
        let (first, last) = self.seconds();
        let step = round_step(last - first);
        for tick in (first / step).ceil() as i64..=(last / step) as i64 {
            let second = (tick as f64 * step * 100.0).round() / 100.0;
            label(
                out,
                self.x(second),
                LATENCY_BOTTOM + 20.0,
                "middle",
                format_args!("{second} s"),
            )?;
        }
        writeln!(out, "</svg>")
    }
}

impl Chart<'_> {
    fn draw_rate(&self, out: &mut Formatter) -> fmt::Result {
        let highest = self.highest(|point| point.settled_per_second).max(10.0);
        let step = round_step(highest);
        let steps = (highest / step).ceil();
        let y = |rate: f64| RATE_BOTTOM - PANEL_HEIGHT * rate / (steps * step);
        label(out, LEFT, RATE_BOTTOM - PANEL_HEIGHT - 10.0, "start", "transfers settled a second")?;
        for rate in (0..=steps as u64).map(|tick| tick * step as u64) {
            rule(out, y(rate as f64), grouped(rate))?;
        }
        self.line(out, "#1f77b4", "rate", |point| Some(y(point.settled_per_second)))
    }

    fn draw_latency(&self, out: &mut Formatter) -> fmt::Result {
        let longest = self.highest(|point| point.max_ms).max(self.run.p99_limit_ms).max(1.0);
        let decades = (longest / SHORTEST_MS).log10().ceil();
        let y =
            |ms: f64| LATENCY_BOTTOM - PANEL_HEIGHT * (ms / SHORTEST_MS).log10().max(0.0) / decades;
        label(
            out,
            LEFT,
            LATENCY_BOTTOM - PANEL_HEIGHT - 10.0,
            "start",
            "latency (dashed: the limit for p99)",
        )?;
        for ms in (0..=decades as i32).map(|decade| 10f64.powi(decade) * SHORTEST_MS) {
            rule(out, y(ms), format_args!("{ms} ms"))?;
        }
        let limit = y(self.run.p99_limit_ms);
        writeln!(
            out,
            r#"<path d="M{LEFT} {limit:.1}H{RIGHT}" stroke="black" stroke-dasharray="4"/>"#
        )?;
        // In a stall there is no latency to draw, so the lines break.
        let at = |point: &Point, ms| (point.settled_per_second > 0.0).then(|| y(ms));
        self.line(out, "#aaaaaa", "longest", |point| at(point, point.max_ms))?;
        self.line(out, "#d62728", "p99", |point| at(point, point.p99_ms))?;
        self.line(out, "#2ca02c", "p50", |point| at(point, point.p50_ms))
    }

    fn line(
        &self,
        out: &mut Formatter,
        colour: &str,
        name: &str,
        y: impl Fn(&Point) -> Option<f64>,
    ) -> fmt::Result {
        write!(out, r#"<path fill="none" stroke-width="1.5" stroke="{colour}" d=""#)?;
        let mut previous = None;
        for point in &self.run.timeline {
            let pen = if previous.is_some() { 'L' } else { 'M' };
            previous = y(point);
            if let Some(y) = previous {
                write!(out, "{pen}{:.1} {y:.1}", self.x(point.second))?;
            }
        }
        writeln!(out, r#""/>"#)?;
        let Some(end) = self.run.timeline.iter().rev().find_map(y) else { return Ok(()) };
        writeln!(
            out,
            r#"<text x="{}" y="{:.1}" fill="{colour}">{name}</text>"#,
            RIGHT + 6.0,
            end + 4.0
        )
    }

    fn highest(&self, value: impl Fn(&Point) -> f64) -> f64 {
        self.run.timeline.iter().map(value).fold(0.0, f64::max)
    }

    fn seconds(&self) -> (f64, f64) {
        let first = self.run.timeline.first().map_or(0.0, |point| point.second.min(0.0));
        (first, self.highest(|point| point.second).max(1.0))
    }

    fn x(&self, second: f64) -> f64 {
        let (first, last) = self.seconds();
        LEFT + (RIGHT - LEFT) * (second - first) / (last - first)
    }
}

/// One, two or five times a power of ten that divides `span` into four to ten steps.
fn round_step(span: f64) -> f64 {
    let unit = 10f64.powf((span / 4.0).log10().floor());
    [5.0, 2.0]
        .map(|factor| factor * unit)
        .into_iter()
        .find(|step| span / step >= 4.0)
        .unwrap_or(unit)
}

fn rule(out: &mut Formatter, y: f64, text: impl Display) -> fmt::Result {
    writeln!(out, r#"<path d="M{LEFT} {y:.1}H{RIGHT}" stroke="gainsboro"/>"#)?;
    label(out, LEFT - 8.0, y + 4.0, "end", text)
}

fn label(out: &mut Formatter, x: f64, y: f64, anchor: &str, text: impl Display) -> fmt::Result {
    writeln!(out, r#"<text x="{x:.1}" y="{y:.1}" text-anchor="{anchor}">{text}</text>"#)
}
