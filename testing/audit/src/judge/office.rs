//! The back office against a serial run: its log is played again on a map in memory, and all that
//! anybody saw must be a state of that map, at a time when it can have been current.

use std::collections::{BTreeMap, BTreeSet};

use conclave_types::{HashMap, HashSet};

use crate::clients::ACCOUNTS;
use crate::deeds::{
    CLERKS, Deed, Digest, Holding, LOW_VALUE, MANAGER, Office, RowKey, Survey, Task, Ticket,
};
use crate::record::{
    CHECK_VIOLATED, DUPLICATE_KEY, Exchange, KEY_VIOLATED, Moment, OPENING_BALANCE, Record, Totals,
    Work,
};
use crate::{Claim, Findings};

/// A deed that took effect.
#[derive(Clone, Copy)]
struct Done<'a> {
    exchange: &'a Exchange,
    deed: Deed,
    jobs_before: usize,
}

pub fn check(record: &Record, findings: &mut Findings) {
    let Some(office) = record.remains.as_ref().and_then(|it| it.office.as_ref()) else { return };
    let log = Log::of(record, office, findings);
    log.check_outcomes(findings);
    log.check_times(findings);
    let run = log.replay(findings);
    if run.archives != office.archives {
        let flaw = format!("the archives are {:?}, not {:?}", office.archives, run.archives);
        findings.note(Claim::LargeWork, flaw);
    }
    let paces = log.check_summaries(office, findings);
    let judge = |survey: &Survey, span: (Moment, Moment)| {
        log.place(survey, span).and_then(|()| run.explain(survey)).and_then(|()| {
            let mut pulses =
                paces.iter().map(|&(job, pulse)| (job < survey.progress[MANAGER], pulse));
            let is_misplaced = pulses.any(|(is_seen, pulse)| match is_seen {
                true => survey.pulse < pulse,
                false => survey.pulse > pulse,
            });
            if is_misplaced { Err("it is both before and after a summary".into()) } else { Ok(()) }
        })
    };
    for exchange in &record.exchanges {
        if let Work::Survey(Some(survey)) = &exchange.work
            && let Err(flaw) = judge(survey, (exchange.sent, exchange.answered))
        {
            findings.note(Claim::LargeWork, format!("{flaw}: {exchange}"));
        }
    }
    if let Err(flaw) = judge(&office.survey, (Moment::MAX, Moment::MAX)) {
        findings.note(Claim::LargeWork, format!("{flaw}: at the end, {:?}", office.survey));
    }
    for backup in &record.backups {
        if let Some(Office { survey, .. }) = &backup.restored.office
            && let Err(flaw) = judge(survey, (backup.began, backup.ended))
        {
            findings.note(Claim::Backup, format!("{flaw}: {survey:?}"));
        }
    }
}

fn deeds(record: &Record) -> impl Iterator<Item = (&Exchange, Deed)> {
    record.exchanges.iter().filter_map(|exchange| match exchange.work {
        Work::Deed(deed) => Some((exchange, deed)),
        _ => None,
    })
}

struct Log<'a> {
    record: &'a Record,
    by_clerk: [Vec<Done<'a>>; CLERKS + 1],
}

impl<'a> Log<'a> {
    fn of(record: &'a Record, office: &Office, findings: &mut Findings) -> Self {
        let mut sent = HashMap::from_iter(deeds(record).map(|it| (it.1.ticket, it)));
        let mut find = |&(ticket, jobs_before): &(Ticket, usize)| {
            let found = sent.remove(&ticket);
            if found.is_none() {
                findings.note(Claim::Once, format!("deed {ticket} was done more often than sent"));
            }
            found.map(|(exchange, deed)| Done { exchange, deed, jobs_before })
        };
        let by_clerk = office.log.each_ref().map(|log| log.iter().filter_map(&mut find).collect());
        Self { record, by_clerk }
    }

    fn check_outcomes(&self, findings: &mut Findings) {
        let done =
            HashMap::from_iter(self.by_clerk.iter().flatten().map(|it| (it.deed.ticket, it)));
        let obstructed = HashSet::from_iter(done.values().filter_map(|it| match it.deed.task {
            Task::Obstruct(key) => Some(key.batch),
            _ => None,
        }));
        let referred = HashSet::from_iter(done.values().filter_map(|it| match it.deed.task {
            Task::Refer(key) => Some(key.batch),
            _ => None,
        }));
        for (exchange, Deed { ticket, task }) in deeds(self.record) {
            let is_earned = match (exchange.outcome.code(), task) {
                (Some(KEY_VIOLATED), Task::Refer(_)) => true,
                (Some(KEY_VIOLATED), Task::Purge(batch)) => referred.contains(&batch),
                (Some(CHECK_VIOLATED | DUPLICATE_KEY), Task::Obstruct(key)) => {
                    done.contains_key(&key.batch)
                }
                (Some(CHECK_VIOLATED), Task::Constrain)
                | (
                    Some(DUPLICATE_KEY),
                    Task::Copy(_) | Task::Insert(_) | Task::CreateUniqueIndex,
                ) => obstructed.contains(&ticket),
                (code, _) => !matches!(code, Some(CHECK_VIOLATED | DUPLICATE_KEY | KEY_VIOLATED)),
            };
            if exchange.is_committed() && !done.contains_key(&ticket) {
                findings.note(Claim::Durable, format!("it is not in the log: {exchange}"));
            } else if exchange.outcome.had_no_effect() && done.contains_key(&ticket) {
                findings.note(Claim::NoEffect, format!("it is in the log: {exchange}"));
            } else if !is_earned {
                findings.note(Claim::LargeWork, format!("nothing was in its way: {exchange}"));
            }
        }
    }

    fn check_times(&self, findings: &mut Findings) {
        for (clerk, log) in self.by_clerk.iter().enumerate() {
            for (position, &Done { exchange, jobs_before, .. }) in log.iter().enumerate() {
                let span = (exchange.sent, self.record.deadline(exchange));
                if !self.is_current(clerk, position, span)
                    || !self.is_current(MANAGER, jobs_before, span)
                {
                    let flaw = format!("it cannot have followed {jobs_before} jobs: {exchange}");
                    findings.note(Claim::LargeWork, flaw);
                }
            }
        }
    }

    /// Whether the clerk can have done just `count` deeds, at some time in the span.
    fn is_current(&self, clerk: usize, count: usize, (from, to): (Moment, Moment)) -> bool {
        let Some((before, after)) = self.by_clerk[clerk].split_at_checked(count) else {
            return false;
        };
        before.last().is_none_or(|it| it.exchange.sent <= to)
            && after.first().is_none_or(|it| self.record.deadline(it.exchange) >= from)
    }

    fn place(&self, survey: &Survey, span: (Moment, Moment)) -> Result<(), String> {
        match (0..=CLERKS).find(|&clerk| !self.is_current(clerk, survey.progress[clerk], span)) {
            Some(clerk) => Err(format!("the deeds of clerk {clerk} are not of its time")),
            None => Ok(()),
        }
    }

    fn replay(&self, findings: &mut Findings) -> SerialRun {
        let (mut run, mut progress) = (SerialRun::default(), [0; CLERKS + 1]);
        let mut perform = |run: &mut SerialRun, done: &Done| {
            if let Err(flaw) = run.perform(done.deed) {
                findings.note(Claim::LargeWork, format!("{flaw}: {}", done.exchange));
            }
        };
        for jobs in 0..=self.by_clerk[MANAGER].len() {
            for (clerk, count) in progress.iter_mut().enumerate().skip(1) {
                loop {
                    run.states.insert((jobs, clerk, *count), run.holdings[clerk - 1]);
                    let next = self.by_clerk[clerk].get(*count);
                    let Some(done) = next.filter(|it| it.jobs_before <= jobs) else { break };
                    perform(&mut run, done);
                    *count += 1;
                }
            }
            self.by_clerk[MANAGER].get(jobs).inspect(|job| perform(&mut run, job));
        }
        run
    }

    /// Returns the position of each job that read the pulse, and that pulse.
    fn check_summaries(&self, office: &Office, findings: &mut Findings) -> Vec<(usize, i64)> {
        let (mut summaries, mut pulses) = (office.summaries.clone(), Vec::new());
        for (position, Done { exchange, deed, .. }) in self.by_clerk[MANAGER].iter().enumerate() {
            if !matches!(deed.task, Task::Summarize | Task::Duplicate) {
                continue;
            }
            match summaries.remove(&deed.ticket) {
                Some((Totals { accounts: ACCOUNTS, money, entries, transfers }, pulse))
                    if money == ACCOUNTS * OPENING_BALANCE && entries == 2 * transfers =>
                {
                    pulses.extend(pulse.map(|pulse| (position, pulse)));
                }
                other => {
                    findings.note(Claim::LargeWork, format!("it stored {other:?}: {exchange}"))
                }
            }
        }
        if !summaries.is_empty() {
            findings.note(Claim::LargeWork, format!("no job in the log stored {summaries:?}"));
        }
        pulses
    }
}

#[derive(Default)]
struct SerialRun {
    rows: BTreeMap<RowKey, i64>,
    holdings: [Holding; CLERKS],
    references: BTreeSet<RowKey>,
    /// Those that a constraint or a unique index keeps obstacles out of.
    closed_batches: HashSet<Ticket>,
    archives: BTreeMap<Ticket, Digest>,
    /// What a clerk held after so many jobs and so many deeds of its own.
    states: HashMap<(usize, usize, usize), Holding>,
}

impl SerialRun {
    fn explain(&self, survey: &Survey) -> Result<(), String> {
        for clerk in 1..=CLERKS {
            let state = self.states.get(&(survey.progress[MANAGER], clerk, survey.progress[clerk]));
            let state = state.ok_or(format!("clerk {clerk} was never there among the jobs"))?;
            if survey.holdings.is_some_and(|holdings| holdings[clerk - 1] != *state) {
                return Err(format!("in a serial run clerk {clerk} holds {state:?}"));
            }
        }
        Ok(())
    }

    fn perform(&mut self, deed @ Deed { ticket, task }: Deed) -> Result<(), &'static str> {
        match task {
            Task::Copy(count) | Task::Insert(count) => {
                let keys = (0..count).map(|number| RowKey { batch: ticket, number });
                let replaced = keys.filter_map(|key| self.set(key, Some(deed.loads(key.number))));
                if replaced.count() > 0 {
                    return Err("it loaded a key that was taken");
                }
            }
            Task::Revalue(batch) => {
                for (key, value) in self.select(|key| key.batch == batch && key.number % 3 != 0) {
                    self.set(key, Some(deed.revalues(value)));
                }
            }
            Task::Purge(batch) | Task::PurgeWithReferences(batch) => {
                self.references.retain(|key| key.batch != batch || task == Task::Purge(batch));
                for (key, _) in self.select(|key| key.batch == batch && key.number % 10 < 5) {
                    self.set(key, None);
                }
            }
            Task::Archive(last) => {
                self.references.retain(|key| key.batch > last);
                for (key, value) in self.select(|key| key.batch <= last) {
                    self.set(key, None);
                    tally(self.archives.entry(ticket).or_default(), key, value, 1);
                }
            }
            Task::Constrain | Task::CreateUniqueIndex => {
                self.closed_batches.insert(ticket);
                if self.rows.keys().any(|key| key.batch == ticket) {
                    return Err("a row breaks the constraint that it added");
                }
            }
            Task::Upsert(key) => _ = self.set(key, Some(ticket % LOW_VALUE)),
            Task::Update(key) => {
                self.set(key, self.rows.get(&key).map(|&it| deed.revalues(it)));
            }
            Task::Delete(key) => _ = (self.references.remove(&key), self.set(key, None)),
            Task::Refer(key) => _ = self.references.insert(key),
            Task::Obstruct(key) => {
                for key in [key, RowKey { number: key.number + CLERKS as i64, ..key }] {
                    self.set(key, self.rows.get(&key).copied().or(Some(-key.batch)));
                }
                if self.closed_batches.contains(&key.batch) {
                    return Err("it broke a constraint");
                }
            }
            Task::AddColumn | Task::CreateIndex | Task::DropIndex => {}
            Task::Summarize | Task::Duplicate => {}
        }
        match self.references.extract_if(.., |key| !self.rows.contains_key(key)).count() {
            0 => Ok(()),
            _ => Err("it left a reference to no row"),
        }
    }

    fn select(&self, passes: impl Fn(RowKey) -> bool) -> Vec<(RowKey, i64)> {
        self.rows.iter().map(|(&key, &value)| (key, value)).filter(|row| passes(row.0)).collect()
    }

    /// Returns the value that it replaces.
    fn set(&mut self, key: RowKey, new: Option<i64>) -> Option<i64> {
        let old = match new {
            Some(value) => self.rows.insert(key, value),
            None => self.rows.remove(&key),
        };
        let [all, low] = &mut self.holdings[key.clerk() - 1];
        for (value, sign) in [old.zip(Some(-1)), new.zip(Some(1))].into_iter().flatten() {
            tally(all, key, value, sign);
            tally(low, key, value, if value < LOW_VALUE { sign } else { 0 });
        }
        old
    }
}

fn tally([count, sum]: &mut Digest, key: RowKey, value: i64, sign: i64) {
    *count += sign;
    *sum += sign * key.weight() * value;
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::judge::fixture::{exchange, refused};
    use crate::record::Outcome::{self, Committed};
    use crate::record::Remains;

    const ROW: RowKey = RowKey { batch: 1, number: 0 };

    fn deed(ticket: Ticket, task: Task, outcome: Outcome) -> Exchange {
        exchange(0, 9, outcome, Work::Deed(Deed { ticket, task }))
    }

    /// The first clerk's rows have these values, after so many jobs and one deed of the clerk's.
    fn survey(jobs: usize, values: &[i64]) -> Survey {
        let mut holdings = [Holding::default(); CLERKS];
        for (&value, number) in values.iter().zip((0..).step_by(CLERKS)) {
            holdings[0].iter_mut().for_each(|it| tally(it, RowKey { number, ..ROW }, value, 1));
        }
        Survey { progress: [jobs, 1, 0, 0, 0], pulse: 0, holdings: Some(holdings) }
    }

    /// Job 1 is logged if `jobs` is one, and the clerk's deed 2 after `jobs_before` jobs.
    fn broken(
        exchanges: &[Exchange],
        jobs: usize,
        jobs_before: usize,
        values: &[i64],
    ) -> Vec<Claim> {
        let log = [vec![(1, 0); jobs], vec![(2, jobs_before)], vec![], vec![], vec![]];
        let office = Some(Office { log, survey: survey(jobs, values), ..Office::default() });
        let remains = Some(Remains { office, ..Remains::default() });
        let mut findings = Findings::default();
        check(
            &Record { exchanges: exchanges.to_vec(), remains, ..Record::default() },
            &mut findings,
        );
        findings.broken()
    }

    #[test]
    fn the_rows_are_those_of_a_serial_run_in_the_order_of_the_log() {
        let deeds = [deed(1, Task::Insert(1), Committed), deed(2, Task::Update(ROW), Committed)];
        assert_eq!([broken(&deeds, 1, 0, &[1]), broken(&deeds, 1, 1, &[33])], [[]; 2]);
        assert_eq!(
            [broken(&deeds, 1, 0, &[33]), broken(&deeds, 1, 1, &[1])],
            [[Claim::LargeWork]; 2]
        );
    }

    #[test]
    fn a_survey_is_of_its_time() {
        let judged = |at| {
            let early = Survey { progress: [0, 1, 0, 0, 0], ..Survey::default() };
            let look = exchange(at, at, Committed, Work::Survey(Some(early.into())));
            let (load, update) = (Task::Insert(1), Task::Update(ROW));
            broken(&[deed(1, load, Committed), deed(2, update, Committed), look], 1, 0, &[1])
        };
        assert_eq!((judged(5), judged(10)), (vec![], vec![Claim::LargeWork]));
    }

    #[test]
    fn a_job_and_its_obstacle_cannot_both_succeed() {
        let both = |job, outcome| [deed(1, job, outcome), deed(2, Task::Obstruct(ROW), Committed)];
        assert_eq!(broken(&both(Task::Constrain, refused(CHECK_VIOLATED)), 0, 0, &[-1, -1]), []);
        assert_eq!(broken(&both(Task::Constrain, Committed), 1, 0, &[-1, -1]), [Claim::LargeWork]);
        assert_eq!(broken(&both(Task::Constrain, Committed), 1, 1, &[-1, -1]), [Claim::LargeWork]);
        assert_eq!(broken(&both(Task::Insert(1), Committed), 1, 0, &[1, -1]), [Claim::LargeWork]);
    }

    #[test]
    fn a_reference_needs_its_row() {
        let deeds = [deed(1, Task::Insert(1), Committed), deed(2, Task::Refer(ROW), Committed)];
        assert_eq!(broken(&deeds, 1, 1, &[1]), []);
        assert_eq!(broken(&deeds, 1, 0, &[1]), [Claim::LargeWork]);
    }
}
