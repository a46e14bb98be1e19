//! The back office: a manager who runs one large job after another, clerks who change single rows
//! of the same table meanwhile, and surveyors who look at it.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicI64, AtomicU16, AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rand::{random_bool, random_range};

use super::books::HOT_ACCOUNTS;
use super::tables::select;
use super::{CHORE_PATIENCE, Client, any_of, numbers, only_row};
use crate::Claim;
use crate::deeds::{
    CLERKS, Deed, Holding, JOB_KINDS, LOW_VALUE, MANAGER, MODULUS, Office, RowKey, Survey, Task,
    Ticket, WEIGHT,
};
use crate::record::{Form, Outcome, Totals, Work};
use crate::session::{Request, Rows, Statement};

/// A load of so many rows of this width is too large for the leaves of a small cache.
const BATCH_ROWS: i64 = 24_000;
const PADDING_BYTES: usize = 300;

/// So many are sent to the hub instead.
const SMALL_BATCH_ROWS: i64 = 1500;

const FEW_ROWS: i64 = 40;

const LIVE_BATCHES_MAX: usize = 3;

#[derive(Default)]
pub struct Shared {
    tickets: AtomicI64,
    /// The large batches that are known to be loaded, oldest first.
    batches: Mutex<VecDeque<Ticket>>,
    /// The clerks keep off this batch, so that its job need not run again.
    spared: AtomicI64,
    /// A job that a clerk should obstruct.
    target: AtomicI64,
    /// A batch that is being purged, to which a clerk should refer.
    purged: AtomicI64,
    /// Where jobs must run, or zero for anywhere.
    pub seat: AtomicU16,
    pub jobs_done: AtomicUsize,
}

impl Shared {
    fn issue(&self, task: Task) -> Deed {
        Deed { ticket: self.tickets.fetch_add(1, Ordering::Relaxed) + 1, task }
    }

    fn any_batch(&self) -> Option<Ticket> {
        let batches = self.batches.lock();
        (!batches.is_empty()).then(|| batches[random_range(0..batches.len())])
    }

    /// Every kind comes in its turn.
    fn next_job(&self, is_retry: bool) -> Task {
        let oldest = self.batches.lock().front().copied();
        let count = self.batches.lock().len();
        let Some((oldest, batch)) = oldest.zip(self.any_batch()) else {
            return Task::Insert(BATCH_ROWS);
        };
        let retire_or = |load| if count < LIVE_BATCHES_MAX { load } else { Task::Archive(oldest) };
        let jobs: [_; JOB_KINDS] = [
            Task::Insert(BATCH_ROWS),
            Task::Copy(BATCH_ROWS),
            Task::Revalue(batch),
            Task::DropIndex,
            Task::CreateIndex,
            Task::Summarize,
            Task::Constrain,
            Task::Archive(oldest),
            Task::Insert(BATCH_ROWS),
            if is_retry { Task::PurgeWithReferences(batch) } else { Task::Purge(batch) },
            Task::Duplicate,
            any_of(&[Task::Copy(SMALL_BATCH_ROWS), Task::Insert(SMALL_BATCH_ROWS)]),
            Task::AddColumn,
            Task::CreateUniqueIndex,
            Task::Revalue(batch),
        ];
        match jobs[self.jobs_done.load(Ordering::Relaxed) % JOB_KINDS] {
            load @ (Task::Copy(BATCH_ROWS) | Task::Insert(BATCH_ROWS)) => retire_or(load),
            job => job,
        }
    }
}

/// Runs each job on any instance. One that fails is tried again, as another deed.
pub async fn manage(mut client: Client) {
    let (crowd, mut is_retry) = (client.crowd.clone(), false);
    let office = &crowd.office;
    while client.rest(Duration::from_millis(100)).await {
        let seat = office.seat.load(Ordering::Relaxed);
        client.instance = if seat == 0 { random_range(1..=crowd.instances()) } else { seat };
        client.session = None;
        let deed = office.issue(office.next_job(is_retry));
        match deed.task {
            Task::Purge(batch) => {
                office.spared.store(batch, Ordering::Relaxed);
                office.purged.store(batch, Ordering::Relaxed);
            }
            Task::Revalue(batch) | Task::PurgeWithReferences(batch) | Task::Archive(batch)
                if random_bool(0.5) =>
            {
                office.spared.store(batch, Ordering::Relaxed);
            }
            Task::Constrain | Task::CreateUniqueIndex if random_bool(0.7) => {
                office.target.store(deed.ticket, Ordering::Relaxed);
            }
            Task::Copy(_) | Task::Insert(_) if !is_retry => {
                office.target.store(deed.ticket, Ordering::Relaxed);
            }
            Task::Duplicate => {
                client.attempt(&Request::script("DROP TABLE audit_copy"), CHORE_PATIENCE).await;
            }
            _ => {}
        }
        let outcome = client.ask(&request_for(deed), |_| Work::Deed(deed)).await;
        for hint in [&office.spared, &office.target, &office.purged] {
            hint.store(0, Ordering::Relaxed);
        }
        is_retry = outcome != Outcome::Committed;
        if !is_retry {
            office.jobs_done.fetch_add(1, Ordering::Relaxed);
            match deed.task {
                Task::Copy(BATCH_ROWS) | Task::Insert(BATCH_ROWS) => {
                    office.batches.lock().push_back(deed.ticket);
                }
                Task::Archive(last) => office.batches.lock().retain(|&batch| batch > last),
                _ => {}
            }
        }
    }
}

/// A third of its changes go to a few rows, which are so deleted and inserted again at every level.
pub async fn assist(mut client: Client, clerk: usize) {
    let crowd = client.crowd.clone();
    let office = &crowd.office;
    while client.rest(Duration::from_millis(20)).await {
        let rows = any_of(&[FEW_ROWS, SMALL_BATCH_ROWS, BATCH_ROWS]) / CLERKS as i64;
        let number = random_range(0..rows) * CLERKS as i64 + clerk as i64 - 1;
        let take =
            |hint: &AtomicI64| if random_bool(0.08) { hint.swap(0, Ordering::Relaxed) } else { 0 };
        let (target, purged) = (take(&office.target), take(&office.purged));
        let task = match office.any_batch() {
            _ if target != 0 => Task::Obstruct(RowKey { batch: target, number }),
            _ if purged != 0 => {
                Task::Refer(RowKey { batch: purged, number: number / 20 * 20 + clerk as i64 - 1 })
            }
            Some(batch) if batch != office.spared.load(Ordering::Relaxed) => {
                any_of(&[Task::Upsert, Task::Update, Task::Delete])(RowKey { batch, number })
            }
            _ => continue,
        };
        let deed = office.issue(task);
        client.ask(&request_for(deed), |_| Work::Deed(deed)).await;
    }
}

/// Mostly glances at the log and the ledger, and now and then reads all the rows as well.
pub async fn survey(mut client: Client, is_thorough: bool) {
    let crowd = client.crowd.clone();
    let pause = Duration::from_millis(if is_thorough { 400 } else { 10 });
    while client.rest(pause * crowd.instances().into()).await {
        let statements = survey_statements(is_thorough).map(|sql| Statement::new(sql, &[]));
        let form = any_of(&[Form::Pipeline, Form::Message, Form::Interactive]);
        let request = Request::new(form, statements.collect());
        let describe = |results: &[Rows]| {
            let is_whole = results.len() == request.statements.len();
            let survey = is_whole.then(|| survey_in(results)).flatten();
            if is_whole && survey.is_none() {
                crowd.object(Claim::LargeWork, format!("a survey gave {results:?}"));
            }
            Work::Survey(survey.map(Box::new))
        };
        client.ask(&request, describe).await;
    }
}

fn progress_of(clerk: usize) -> String {
    format!(
        "coalesce((SELECT number FROM audit_deeds WHERE clerk = {clerk} ORDER BY number DESC LIMIT 1), 0)"
    )
}

fn survey_statements(is_thorough: bool) -> impl Iterator<Item = String> {
    let progress = Vec::from_iter((0..=CLERKS).map(progress_of)).join(", ");
    let holdings = |condition| {
        format!(
            "SELECT number % {CLERKS}, count(*), sum({WEIGHT} * value) FROM audit_rows \
             WHERE {condition} GROUP BY 1"
        )
    };
    let statements = [
        format!("SELECT {progress}"),
        format!("SELECT sum(entries) FROM audit_accounts WHERE id < {HOT_ACCOUNTS}"),
        holdings("true".to_owned()),
        holdings(format!("value < {LOW_VALUE}")),
    ];
    statements.into_iter().take(if is_thorough { 4 } else { 2 })
}

fn survey_in(results: &[Rows]) -> Option<Survey> {
    let [progress, pulse, digests @ ..] = results else { return None };
    let mut holdings = [Holding::default(); CLERKS];
    for (kind, rows) in digests.iter().enumerate() {
        for row in rows {
            let [residue, count, sum] = numbers(row)?;
            holdings.get_mut(residue as usize)?[kind] = [count, sum];
        }
    }
    Some(Survey {
        progress: only_row(progress)?.map(|count| count as usize),
        pulse: only_row::<1>(pulse)?[0],
        holdings: (!digests.is_empty()).then_some(holdings),
    })
}

fn request_for(deed: Deed) -> Request {
    let (ticket, clerk) = (deed.ticket, deed.task.clerk());
    let (own, jobs) = (progress_of(clerk), progress_of(MANAGER));
    let log = format!("INSERT INTO audit_deeds SELECT {clerk}, {own} + 1, {ticket}, {jobs}");
    let mut statements = Vec::from_iter(sql_for(deed).split(';').map(|it| Statement::new(it, &[])));
    statements.insert(any_of(&[0, statements.len()]), Statement::new(log, &[]));
    let mut request = Request::new(any_of(&[Form::Message, Form::Interactive]), statements);
    if let Task::Copy(rows) = deed.task {
        let padding = "x".repeat(PADDING_BYTES);
        let line = |number| format!("{number}\t{ticket}\t{}\t{padding}\n", deed.loads(number));
        request.input = (0..rows).map(line).collect();
    }
    request.is_long = true;
    request
}

fn sql_for(Deed { ticket, task }: Deed) -> String {
    let rows = "audit_rows (number, batch, value, padding)";
    let update = format!("UPDATE audit_rows SET value = (abs(value) * 31 + {ticket}) % {MODULUS}");
    let only = |RowKey { batch, number }| format!("WHERE number = {number} AND batch = {batch}");
    let purge = |batch| format!("DELETE FROM audit_rows WHERE batch = {batch} AND number % 10 < 5");
    let summary = format!(
        "INSERT INTO audit_summaries SELECT {ticket}, count(*), sum(balance), sum(entries)"
    );
    match task {
        Task::Copy(_) => format!("COPY {rows} FROM STDIN"),
        Task::Insert(count) => format!(
            "INSERT INTO {rows} SELECT n, {ticket}, (n::bigint * 7919 + {ticket}) % {MODULUS}, \
             repeat('x', {PADDING_BYTES}) FROM generate_series(0, {count} - 1) n"
        ),
        Task::Revalue(batch) => format!("{update} WHERE batch = {batch} AND number % 3 <> 0"),
        Task::Purge(batch) => purge(batch),
        Task::PurgeWithReferences(batch) => {
            format!("DELETE FROM audit_references WHERE batch = {batch}; {}", purge(batch))
        }
        Task::Archive(last) => format!(
            "DELETE FROM audit_references WHERE batch <= {last}; \
             WITH moved AS (DELETE FROM audit_rows WHERE batch <= {last} RETURNING number, batch, value) \
             INSERT INTO audit_archive SELECT {ticket}, number, batch, value FROM moved"
        ),
        Task::Constrain => {
            format!("ALTER TABLE audit_rows ADD CONSTRAINT not_{ticket} CHECK (value <> -{ticket})")
        }
        Task::AddColumn => {
            format!("ALTER TABLE audit_rows ADD COLUMN extra_{ticket} int DEFAULT 1")
        }
        Task::CreateIndex => "CREATE INDEX IF NOT EXISTS audit_values ON audit_rows (value)".into(),
        Task::CreateUniqueIndex => {
            format!(
                "CREATE UNIQUE INDEX audit_only_{ticket} ON audit_rows (batch) WHERE batch = {ticket}"
            )
        }
        Task::DropIndex => "DROP INDEX IF EXISTS audit_values".into(),
        Task::Summarize => format!(
            "{summary}, (SELECT count(*) FROM audit_transfers), \
             sum(entries) FILTER (WHERE id < {HOT_ACCOUNTS}) FROM audit_accounts"
        ),
        Task::Duplicate => format!(
            "CREATE TABLE audit_copy AS SELECT * FROM audit_accounts; \
             {summary}, sum(entries) / 2, -1 FROM audit_copy"
        ),
        Task::Upsert(RowKey { batch, number }) => format!(
            "INSERT INTO {rows} VALUES ({number}, {batch}, {ticket} % {LOW_VALUE}, '') \
             ON CONFLICT (number, batch) DO UPDATE SET value = excluded.value"
        ),
        Task::Update(key) => format!("{update} {}", only(key)),
        Task::Delete(key) => {
            format!("DELETE FROM audit_references {0}; DELETE FROM audit_rows {0}", only(key))
        }
        Task::Refer(RowKey { batch, number }) => {
            format!(
                "INSERT INTO audit_references VALUES ({number}, {batch}) ON CONFLICT DO NOTHING"
            )
        }
        Task::Obstruct(RowKey { batch, number }) => format!(
            "INSERT INTO {rows} VALUES ({number}, {batch}, -{batch}, ''), \
             ({number} + {CLERKS}, {batch}, -{batch}, '') ON CONFLICT (number, batch) DO NOTHING"
        ),
    }
}

pub async fn read_back(client: &mut Client) -> Result<Office> {
    let results = client.chore(Vec::from_iter(survey_statements(true)).join("; ")).await?;
    let survey = survey_in(&results).context("the last survey is garbled")?;
    let mut office = Office { survey, ..Office::default() };
    for row in select(client, "* FROM audit_deeds ORDER BY clerk, number").await? {
        let [clerk, _, ticket, jobs] = numbers(&row).context("a deed is garbled")?;
        let log = office.log.get_mut(clerk as usize).context("there is no such clerk")?;
        log.push((ticket, jobs as usize));
    }
    let archives = format!("ticket, count(*), sum({WEIGHT} * value) FROM audit_archive GROUP BY 1");
    for row in select(client, &archives).await? {
        let [ticket, count, sum] = numbers(&row).context("an archive is garbled")?;
        office.archives.insert(ticket, [count, sum]);
    }
    for row in select(client, "* FROM audit_summaries").await? {
        let [ticket, accounts, money, entries, transfers, pulse] =
            numbers(&row).context("a summary is garbled")?;
        let totals = Totals { accounts, money, entries, transfers };
        office.summaries.insert(ticket, (totals, (pulse >= 0).then_some(pulse)));
    }
    Ok(office)
}
