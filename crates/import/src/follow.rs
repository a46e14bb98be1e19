//! Reads the slot, and commits its changes in batches, each with the position after it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use conclave_runtime::Bug;

use crate::batch::Batch;
use crate::catalog::{self, Table};
use crate::client::{Client, Failure};
use crate::pgoutput::{self, Event, Tuple, Value};
use crate::state::{Lsn, Position};
use crate::{Attempt, BEGIN_ANEW, REPORT_PERIOD, copy, planted, source};

/// A batch stays far below the limits of a transaction, so one of the source's may take several.
const BATCH_ROWS: usize = 2000;
const BATCH_BYTES: usize = 4 << 20;
const BATCH_PERIOD: Duration = Duration::from_millis(200);
const POLL_PERIOD: Duration = Duration::from_millis(20);
/// A stream is closed after this, at least, so that its slot can be advanced. See `pgoutput::status`.
const STREAM_LIFE: Duration = Duration::from_secs(15);

struct Stream {
    client: Client,
    /// How far the source has said that it has sent.
    read: Lsn,
    ends_at: Instant,
}

impl Stream {
    /// From the position that is committed.
    fn open(attempt: &mut Attempt) -> Result<Self> {
        let (name, lsn) = (attempt.state.name.clone(), attempt.state.position.lsn);
        source::free_slot(&mut attempt.source, &name)?;
        require_slot(attempt)?;
        let start = Instant::now();
        source::advance_slot(&mut attempt.source, &name, lsn)?;
        // Both that and the new stream read the WAL again from the start of the oldest open transaction.
        let ends_at = Instant::now() + STREAM_LIFE.max(20 * start.elapsed());
        let mut client = source::connect_for_replication(&attempt.import.source, &name)?;
        let [process] = client.row("SELECT pg_backend_pid()")?;
        client.begin_copy(&format!(
            "START_REPLICATION SLOT {name} LOGICAL {lsn} (proto_version '1', publication_names '{name}')"
        ))?;
        // Again, now that nobody else can move it.
        let elsewhere = Failure::transient("the stream is not from the server that was checked");
        ensure!(require_slot(attempt)? == process, elsewhere);
        client.set_poll_period(POLL_PERIOD)?;
        Ok(Self { client, read: lsn, ends_at })
    }

    fn answer(&mut self) -> Result<()> {
        self.client.send_data(&pgoutput::status(self.read))
    }

    fn poll(&mut self) -> Result<Option<Event>> {
        let event = self.client.poll_data()?.map(|it| pgoutput::parse(&it)).transpose()?;
        match event {
            Some(Event::Keepalive(lsn)) => self.read = lsn,
            Some(_) => {}
            None => self.answer()?,
        }
        Ok(event)
    }
}

pub struct Follower<'a> {
    stream: Option<Stream>,
    tables: &'a [Table],
    /// For each table that has been described, where its columns are in a tuple.
    layouts: BTreeMap<u32, (&'a Table, Vec<usize>)>,
    batches: BTreeMap<u32, Batch<'a>>,
    /// How far the batches go.
    position: Position,
    /// The transaction that is arriving: where it commits, and how many changes have come.
    open: Option<(Lsn, u64)>,
    changes: u64,
    stored_at: Instant,
    reported_at: Instant,
}

impl<'a> Follower<'a> {
    pub fn new(tables: &'a [Table], position: Position) -> Self {
        let (layouts, batches, now) = (BTreeMap::new(), BTreeMap::new(), Instant::now());
        let (stream, open, changes, stored_at, reported_at) = (None, None, 0, now, now);
        Self { stream, tables, layouts, batches, position, open, changes, stored_at, reported_at }
    }

    /// Closes the stream until it is next needed, since the source gives up on one that is not read.
    pub fn rest(&mut self) {
        assert!(self.batches.is_empty(), "all that was read has been committed");
        self.open = None;
        if let Some(stream) = self.stream.take() {
            stream.client.close();
        }
    }

    /// Applies just the transactions that committed before `end`, unless `deadline` comes first.
    pub fn reach(
        &mut self,
        attempt: &mut Attempt,
        end: Lsn,
        deadline: Option<Instant>,
    ) -> Result<bool> {
        while self.open.map_or(self.position.lsn, |it| it.0) < end {
            let is_old = self.stream.as_ref().is_some_and(|it| Instant::now() > it.ends_at);
            if is_old && deadline.is_none() && self.open.is_none() {
                self.store(attempt)?;
                self.rest();
            }
            let stream = match &mut self.stream {
                Some(stream) => stream,
                none => none.insert(Stream::open(attempt)?),
            };
            if let Some(event) = stream.poll()? {
                self.take(attempt, event)?;
            }
            let (rows, bytes) = (self.batches.values())
                .fold((0, 0), |(rows, bytes), it| (rows + it.rows(), bytes + it.bytes));
            let now = Instant::now();
            if rows >= BATCH_ROWS || bytes >= BATCH_BYTES || now > self.stored_at + BATCH_PERIOD {
                self.store(attempt)?;
            }
            if deadline.is_some_and(|it| now > it) {
                return Ok(false);
            }
            if deadline.is_none() && now > self.reported_at + REPORT_PERIOD {
                self.report(attempt)?;
            }
        }
        self.store(attempt)?;
        Ok(true)
    }

    /// Applies all that the source has committed by now, and says how long that took.
    pub fn catch_up(&mut self, attempt: &mut Attempt) -> Result<Duration> {
        let (start, end) = (Instant::now(), source::mark(&mut attempt.source)?);
        self.reach(attempt, end, None)?;
        Ok(start.elapsed())
    }

    fn report(&mut self, attempt: &mut Attempt) -> Result<()> {
        catalog::require_unchanged(&mut attempt.source, &attempt.state.fingerprint)?;
        let [end] = attempt.source.row("SELECT pg_current_wal_lsn()")?;
        let lsn = attempt.state.position.lsn;
        let lag = Lsn::parse(&end)?.0.saturating_sub(lsn.0) as f64 / f64::from(1 << 20);
        eprintln!(
            "Following: {} changes applied, at {lsn}, {lag:.1} MiB of WAL behind.",
            self.changes
        );
        self.reported_at = Instant::now();
        Ok(())
    }

    fn take(&mut self, attempt: &mut Attempt, event: Event) -> Result<()> {
        match event {
            Event::Begin(lsn) => self.open = Some((lsn, 0)),
            Event::Commit(lsn) => (self.open, self.position.lsn) = (None, lsn),
            Event::Keepalive(lsn) if self.open.is_none() => {
                self.position.lsn = self.position.lsn.max(lsn)
            }
            Event::Keepalive(_) | Event::Other => {}
            Event::Relation(oid, columns) => self.describe(attempt, oid, &columns)?,
            change => {
                let (lsn, count) = self.open.as_mut().context("a change is in no transaction")?;
                *count += 1;
                let part = (*lsn, *count);
                if part > self.position.part || planted(Bug("ImportRepeatsPart")) {
                    self.position.part = part;
                    self.changes += 1;
                    self.add(attempt, part.0, change)?;
                }
            }
        }
        Ok(())
    }

    /// A column that the source has had only for a while is left out.
    fn describe(
        &mut self,
        attempt: &mut Attempt,
        oid: u32,
        sent: &[(String, (u32, i32))],
    ) -> Result<()> {
        let table = self.tables.iter().find(|it| it.oid == oid);
        let table = table.with_context(|| format!("the publication was changed; {BEGIN_ANEW}"))?;
        let place = |it: &catalog::Column| {
            sent.iter().position(|(name, type_id)| *name == it.name && *type_id == it.type_id)
        };
        let layout: Option<Vec<_>> = table.columns.iter().map(place).collect();
        if layout.as_ref().is_none_or(|it| it.len() != sent.len()) {
            catalog::require_unchanged(&mut attempt.source, &attempt.state.fingerprint)?;
        }
        let layout = layout.with_context(|| {
            format!("{} was written while its columns were different; {BEGIN_ANEW}", table.name)
        })?;
        self.layouts.insert(oid, (table, layout));
        Ok(())
    }

    fn add(&mut self, attempt: &mut Attempt, commit: Lsn, change: Event) -> Result<()> {
        let oids = match &change {
            Event::Insert(oid, _) | Event::Update(oid, ..) | Event::Delete(oid, _) => vec![*oid],
            Event::Truncate(oids) => oids.clone(),
            _ => Vec::new(),
        };
        let mut change = Some(change);
        for oid in oids {
            let (table, layout) = self.layouts.get(&oid).context("a table was not described")?;
            if commit < attempt.state.copied[&oid] {
                continue;
            }
            let batch = self.batches.entry(oid).or_insert_with(|| Batch::new(table));
            let arrange = |mut tuple: Tuple| -> Tuple {
                layout.iter().map(|&it| std::mem::replace(&mut tuple[it], Value::Null)).collect()
            };
            match change.take() {
                Some(Event::Insert(_, new)) => batch.insert(arrange(new)),
                Some(Event::Delete(_, old)) => batch.delete(&arrange(old)),
                Some(Event::Update(_, old, new)) => {
                    batch.update(&mut attempt.target, old.map(arrange), arrange(new))?
                }
                _ => batch.truncate(),
            }
        }
        Ok(())
    }

    fn store(&mut self, attempt: &mut Attempt) -> Result<()> {
        let Attempt { import, state, target, progress, .. } = attempt;
        let mut comparison = progress.comparison.as_mut().filter(|_| import.options.switch);
        if self.position != state.position {
            state.begin_at(target, self.position)?;
            for (oid, batch) in std::mem::take(&mut self.batches) {
                let table = self.layouts[&oid].0;
                if let Some(comparison) = comparison.as_mut().filter(|it| !it.tables.contains(&oid))
                {
                    comparison.unverified.add(table, &batch);
                }
                batch
                    .apply(target)
                    .map_err(|it| copy::forget_if_refused(target, state, table, it))?;
            }
            target.query("COMMIT")?;
            state.position = self.position;
        }
        if comparison.is_some_and(|it| it.unverified.is_due()) {
            attempt.verify_computed(self.tables)?;
        }
        self.stream.iter_mut().try_for_each(Stream::answer)?;
        self.stored_at = Instant::now();
        Ok(())
    }
}

/// PostgreSQL would begin at the slot's position, in silence, if that were later than ours.
/// It gives the process that reads the slot.
fn require_slot(attempt: &mut Attempt) -> Result<String> {
    let (name, lsn) = (&attempt.state.name, attempt.state.position.lsn);
    let mut slot = attempt.source.texts(&format!(
        "SELECT active_pid FROM pg_replication_slots WHERE slot_name = '{name}'
        AND confirmed_flush_lsn <= '{lsn}' AND wal_status <> 'lost' AND pg_current_wal_insert_lsn() >= '{lsn}'"
    ))?;
    let lost = || format!("the slot {name} no longer has the changes from {lsn}; {BEGIN_ANEW}");
    slot.pop().map(|[it]| it).with_context(lost)
}
