//! How long clients waited. That depends on the machine too, so a bound that is missed is always
//! marked, but fails only a strict run.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use crate::record::{Episode, Exchange, Form, Moment, NOT_SERVING, Outcome, Record, Work};
use crate::session::DAWDLE_MAX;
use crate::{Claim, Findings, Verdict};

const REJOIN_BOUND: Duration = Duration::from_secs(10);

/// Even for a request that a failure blocks.
pub const ANSWER_BOUND: Duration = Duration::from_secs(10);

const LATE_EXAMPLES_MAX: usize = 3;

/// A time in which one client got no conclusive answer, although it kept asking.
struct Gap {
    instance: u16,
    span: Range<Moment>,
}

fn gaps(record: &Record, is_of_kind: impl Fn(&Work) -> bool) -> Vec<Gap> {
    let (mut waiting_since, mut last_answers) = (BTreeMap::new(), BTreeMap::new());
    let dawdlers = Vec::from_iter(record.exchanges.iter().filter(|it| it.form == Form::Dawdling));
    let (mut gaps, mut excuses) = (Vec::new(), BTreeMap::new());
    for exchange in
        record.exchanges.iter().filter(|it| is_of_kind(&it.work) && it.form != Form::Dawdling)
    {
        let start = *waiting_since.entry(exchange.client).or_insert(exchange.sent);
        // It outlasts this request, for the calls behind it in a pipeline.
        let excused = excuses.entry(exchange.client).or_insert(Moment::ZERO);
        *excused = dawdlers.iter().filter_map(|it| held_up(exchange, it)).fold(*excused, Ord::max);
        if !exchange.outcome.is_inconclusive() {
            // In a pipeline, the answers before this one account for some of its time.
            let last = last_answers.insert(exchange.client, exchange.answered).unwrap_or_default();
            let start =
                start.max(last.min(exchange.answered.saturating_sub(exchange.longest_wait)));
            let start = start.max(exchange.answered.min(*excused));
            gaps.push(Gap { instance: exchange.instance, span: start..exchange.answered });
            waiting_since.remove(&exchange.client);
        }
    }
    gaps
}

/// Until when `payment` may have had to wait, with no fault at all, for an earlier one whose client sleeps
/// before its commit with the same key or account. Whatever delays that commit further is not excused.
fn held_up(payment: &Exchange, dawdler: &Exchange) -> Option<Moment> {
    let (Work::Transfer(own), Work::Transfer(other)) = (&payment.work, &dawdler.work) else {
        return None;
    };
    let meets = own.key == other.key
        || [own.payer, own.payee].iter().any(|it| [other.payer, other.payee].contains(it));
    (meets && dawdler.sent <= payment.sent).then(|| dawdler.answered.min(dawdler.sent + DAWDLE_MAX))
}

/// What clients saw of one fault.
#[derive(Clone)]
pub struct Stall {
    episode: Episode,
    /// The longest that a survivor's client waited to settle a payment that it had before the repair.
    payments: Option<Duration>,
    /// The same for a row that no other instance touches.
    own_rows: Option<Duration>,
    /// The same for a payment sent while the victims came back.
    during_return: Option<Duration>,
    /// The longest that an instance that was awake took to give any answer, even an error.
    answer: Option<Duration>,
    /// The requests that were answered later than the bound.
    late: Vec<Exchange>,
    /// From the fault until a victim first said that it was not serving.
    refusal: Option<Duration>,
    /// From the repair until every victim had committed something.
    rejoin: Option<Duration>,
}

pub struct Stalls {
    episodes: Vec<Stall>,
    /// Over the whole run, the longest time in which no payment was settled anywhere.
    standstill: Duration,
    outcomes: BTreeMap<String, usize>,
}

impl Stalls {
    pub fn of(record: &Record) -> Self {
        let payments = gaps(record, |work| matches!(work, Work::Transfer(_)));
        let own_rows = gaps(record, |work| matches!(work, Work::OwnRow));
        let mut ends: Vec<Moment> = payments.iter().map(|gap| gap.span.end).collect();
        ends.sort_unstable();
        let standstill = ends.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or_default();
        let mut outcomes = BTreeMap::new();
        for Exchange { outcome, form, .. } in &record.exchanges {
            let name = match outcome.code() {
                Some(code @ ("40001" | "40P01")) => format!("{code} ({form:?})"),
                Some(code) => code.to_owned(),
                None => format!("{outcome:?}").to_lowercase(),
            };
            *outcomes.entry(name).or_default() += 1;
        }
        let stall = |episode| Stall::of(record, episode, &payments, &own_rows);
        Self { episodes: record.episodes.iter().map(stall).collect(), standstill, outcomes }
    }

    pub fn check(&self, findings: &mut Findings) {
        for Stall { episode, payments, own_rows, rejoin, .. } in &self.episodes {
            let rejoin_bound = (!episode.victims_convalesce).then_some(REJOIN_BOUND);
            for (what, time, bound) in [
                ("a payment", payments, episode.stall_bound),
                ("an instance's own row", own_rows, episode.stall_bound),
                ("the victims' return", rejoin, rejoin_bound),
            ] {
                if let Some((time, bound)) = time.zip(bound).filter(|(time, bound)| time > bound) {
                    let evidence = format!("in {}, {what} took {time:.2?}", episode.name);
                    findings.note(Claim::Prompt, format!("{evidence}, against {bound:?}"));
                }
            }
        }
    }
}

impl Stall {
    fn of(record: &Record, episode: &Episode, payments: &[Gap], own_rows: &[Gap]) -> Self {
        let Episode { began, repaired, whole, ref victims, .. } = *episode;
        let longest = |gaps: &[Gap], starts: Range<Moment>| {
            let felt = gaps.iter().filter(|gap| !victims.contains(&gap.instance));
            let felt = felt.filter(|gap| starts.contains(&gap.span.start) && gap.span.end > began);
            felt.map(|gap| gap.span.end - gap.span.start.max(began)).max()
        };
        let exchanges = || record.exchanges.iter().filter(|it| it.answered > began);
        let is_excused = |instance| episode.victims_sleep && victims.contains(&instance);
        let answers = exchanges().filter(|it| !is_excused(it.instance) && it.sent < repaired);
        let answers = answers.filter(|it| !it.is_long());
        let refusals =
            exchanges().filter(|it| victims.contains(&it.instance) && it.answered < repaired);
        let refusals = refusals.filter(|it| it.outcome.code() == Some(NOT_SERVING));
        let back = |victim: &u16| {
            let commits =
                exchanges().filter(|it| it.instance == *victim && it.outcome == Outcome::Committed);
            commits.filter(|it| it.sent > repaired).map(|it| it.answered - repaired).min()
        };
        Self {
            episode: episode.clone(),
            payments: longest(payments, Moment::ZERO..repaired),
            own_rows: longest(own_rows, Moment::ZERO..repaired),
            during_return: longest(payments, repaired..whole),
            answer: answers.clone().map(|it| it.longest_wait).max(),
            late: answers.filter(|it| it.longest_wait > ANSWER_BOUND).cloned().collect(),
            refusal: refusals.map(|it| it.answered - began).min(),
            rejoin: victims.iter().filter_map(back).max(),
        }
    }
}

impl fmt::Display for Stalls {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let outcomes: Vec<_> =
            self.outcomes.iter().map(|(name, count)| format!("{count} {name}")).collect();
        writeln!(formatter, "Answers: {}.", outcomes.join(", "))?;
        writeln!(formatter, "The longest time without any payment was {:.2?}.", self.standstill)?;
        if self.episodes.is_empty() {
            return Ok(());
        }
        write_table(formatter, &self.episodes)?;
        for Stall { episode, late, .. } in &self.episodes {
            let examples = late.iter().take(LATE_EXAMPLES_MAX).map(|it| format!("\n  {it}"));
            if !late.is_empty() {
                let examples = String::from_iter(examples);
                writeln!(
                    formatter,
                    "In {}, {} answers were late:{examples}",
                    episode.name,
                    late.len()
                )?;
            }
        }
        Ok(())
    }
}

/// Of each kind of fault and bound, the longest waits in several rounds.
#[derive(Default)]
pub struct LongestWaits(BTreeMap<(String, Option<Duration>), Stall>);

impl LongestWaits {
    pub fn add(&mut self, verdict: &Verdict) {
        for stall in &verdict.stalls.episodes {
            let kind = (stall.episode.name.clone(), stall.episode.stall_bound);
            let longest = self.0.entry(kind).or_insert_with(|| stall.clone());
            longest.payments = longest.payments.max(stall.payments);
            longest.own_rows = longest.own_rows.max(stall.own_rows);
            longest.during_return = longest.during_return.max(stall.during_return);
            longest.answer = longest.answer.max(stall.answer);
            longest.refusal = longest.refusal.max(stall.refusal);
            longest.rejoin = longest.rejoin.max(stall.rejoin);
        }
    }
}

impl fmt::Display for LongestWaits {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_table(formatter, self.0.values())
    }
}

fn write_table<'a>(
    formatter: &mut fmt::Formatter<'_>,
    stalls: impl IntoIterator<Item = &'a Stall>,
) -> fmt::Result {
    let mut row = |name: &str, cells: [String; 7]| {
        writeln!(formatter, "  {name:<36}{}", cells.map(|cell| format!("{cell:>10}")).concat())
    };
    let titles = ["bound ", "stall ", "own rows ", "answer ", "refusal ", "rejoin ", "meanwhile "];
    row("seconds (! is over bound)", titles.map(String::from))?;
    stalls.into_iter().try_for_each(|stall| {
        let bound = stall.episode.stall_bound;
        let cells = [
            (bound, None),
            (stall.payments, bound),
            (stall.own_rows, bound),
            (stall.answer, Some(ANSWER_BOUND)),
            (stall.refusal.filter(|_| !stall.episode.is_planned), bound),
            (stall.rejoin, Some(REJOIN_BOUND)),
            (stall.during_return, None),
        ];
        row(&stall.episode.name, cells.map(|(time, bound)| cell(time, bound)))
    })
}

fn cell(time: Option<Duration>, bound: Option<Duration>) -> String {
    let Some(time) = time else { return "- ".into() };
    let mark = if bound.is_some_and(|bound| time > bound) { '!' } else { ' ' };
    format!("{:.2}{mark}", time.as_secs_f64())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::judge::fixture::{exchange, refused, seconds};
    use crate::record::Transfer;

    #[test]
    fn a_quick_refusal_does_not_end_a_stall() {
        let payment = || Work::Transfer(Transfer { key: (1, 1), payer: 0, payee: 1, amount: 1 });
        let exchanges = vec![
            exchange(9, 11, refused(NOT_SERVING), payment()),
            exchange(11, 12, Outcome::Unknown, payment()),
            exchange(12, 13, Outcome::Committed, payment()),
        ];
        let (began, repaired, stall_bound) = (seconds(10), seconds(20), Some(seconds(2)));
        let episode = Episode { began, repaired, stall_bound, ..Episode::default() };
        let stalls =
            Stalls::of(&Record { exchanges, episodes: vec![episode], ..Record::default() });
        assert_eq!(stalls.episodes[0].payments, Some(seconds(3)));
        let mut findings = Findings::default();
        stalls.check(&mut findings);
        assert_eq!(findings.broken(), [Claim::Prompt]);
    }

    #[test]
    fn only_the_sleep_of_a_client_that_has_the_same_key_is_no_stall() {
        let stall = |key, answered| {
            let payment =
                |key, payer| Work::Transfer(Transfer { key, payer, payee: payer + 1, amount: 1 });
            let dawdler = exchange(10, answered, Outcome::Committed, payment(key, 5));
            let dawdler = Exchange { form: Form::Dawdling, client: u32::MAX, ..dawdler };
            let exchanges =
                vec![dawdler, exchange(10, answered, refused("23505"), payment((1, 1), 0))];
            let episode =
                Episode { began: seconds(10), repaired: seconds(20), ..Episode::default() };
            let record = Record { exchanges, episodes: vec![episode], ..Record::default() };
            Stalls::of(&record).episodes[0].payments.map(|it| it.as_secs())
        };
        assert_eq!([stall((1, 1), 12), stall((1, 1), 15), stall((2, 2), 12)], [0, 3, 2].map(Some));
    }

    #[test]
    fn nor_does_a_trickle_of_answers_to_a_pipeline() {
        let pipelined = |wait| {
            let payment = Work::Transfer(Transfer { key: (1, 1), payer: 0, payee: 1, amount: 1 });
            Exchange {
                longest_wait: seconds(wait),
                ..exchange(10, 10 + wait, Outcome::Committed, payment)
            }
        };
        let episode = Episode { began: seconds(10), repaired: seconds(20), ..Episode::default() };
        let exchanges = Vec::from_iter((1..=5).map(pipelined));
        let stalls =
            Stalls::of(&Record { exchanges, episodes: vec![episode], ..Record::default() });
        assert_eq!(stalls.episodes[0].payments, Some(seconds(5)));
    }
}
