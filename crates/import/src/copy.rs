//! The first copy. Each range is a transaction, which also notes that the range is done.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use anyhow::{Context, Result, anyhow, bail, ensure};
use conclave_runtime::Bug;

use crate::catalog::Table;
use crate::client::{Client, Failure};
use crate::snapshot::{Range, Slot, Snapshot};
use crate::state::{Lsn, Position, State};
use crate::{Address, Attempt, Retries, planted, say};

const SEND_BYTES: usize = 128 << 10;

/// Copies the tables that are not whole yet, all from one new snapshot.
pub fn run(attempt: &mut Attempt, tables: &[Table]) -> Result<()> {
    let Attempt { import, source, target, state, .. } = attempt;
    let tables = Vec::from_iter(tables.iter().filter(|it| !state.copied.contains_key(&it.oid)));
    let is_first = state.position == Position::default();
    if tables.is_empty() && !is_first {
        return Ok(());
    }
    let (start, name) = (Instant::now(), &state.name);
    if is_first {
        crate::source::drop_slot(source, name)?;
        crate::source::publish(source, name, &tables)?;
    }
    let slot = if is_first { Slot::Kept } else { Slot::Temporary };
    let mut snapshot = Snapshot::take(import, name, slot)?;
    let (lsn, ranges) = (snapshot.lsn, snapshot.ranges(&tables, import.options.range << 20)?);
    let position = if is_first { Position { lsn, ..state.position } } else { state.position };
    state.begin_at(target, position)?;
    if !is_first {
        // Any trigger keeps a load from going in bulk. The rows are compared anew.
        crate::guard::lift(target)?;
        let names = Vec::from_iter(tables.iter().map(|it| it.name.as_str())).join(", ");
        target.query(&format!("TRUNCATE {names}"))?;
    }
    note_ranges(target, state, ranges.len())?;
    target.query("COMMIT")?;
    state.position = position;

    let (rows, blocks) = (AtomicU64::new(0), AtomicU64::new(0));
    let outcomes = vec![OnceLock::<bool>::new(); ranges.len()];
    let are_done = parking_lot::Mutex::new(vec![false; ranges.len()]);
    let work = |reader: &mut Client, id: usize| {
        let Range { table, is_seed, .. } = ranges[id];
        let seed =
            ranges.iter().take_while(|it| it.is_seed).position(|it| it.table.oid == table.oid);
        if seed.is_some_and(|seed| !is_seed && !outcomes[seed].wait()) {
            return Ok(());
        }
        let row = format!("attempt = {} AND id = {id}", state.attempt);
        let address = import.target.starting_at(id);
        let copy =
            |reader: &mut Client| copy_once(&address, state, reader, &ranges[id], &row, &rows);
        let copied = ranges[id].read(reader, copy);
        outcomes[id].get_or_init(|| matches!(copied, Ok(Some(()))));
        if copied.with_context(|| format!("cannot copy {}", table.name))?.is_none() {
            return Ok(());
        }
        blocks.fetch_add(ranges[id].blocks, Relaxed);
        let mut are_done = are_done.lock();
        are_done[id] = true;
        let is_whole =
            ranges.iter().zip(&*are_done).all(|(it, &done)| done || it.table.oid != table.oid);
        drop(are_done);
        if is_whole { note_whole(&import.target, state, table, lsn) } else { Ok(()) }
    };
    let all = ranges.iter().map(|it| it.blocks).sum::<u64>().max(1);
    let report = || {
        let percent = blocks.load(Relaxed) * 100 / all;
        eprintln!("Copying: {} rows sent, {percent}% committed.", rows.load(Relaxed));
    };
    snapshot.share(source, ranges.len(), work, report)?;
    // The next attempt keeps the other tables.
    if let Some((range, _)) = ranges.iter().zip(are_done.into_inner()).find(|(_, is_done)| !is_done)
    {
        bail!(Failure::transient(format!("{} was written anew", range.table.name)));
    }
    state.copied.extend(tables.iter().map(|it| (it.oid, lsn)));
    let seconds = start.elapsed().as_secs_f64();
    say(format_args!(
        "Copied {} tables in {} ranges in {seconds:.2} s.",
        tables.len(),
        ranges.len()
    ));
    Ok(())
}

fn note_ranges(target: &mut Client, state: &State, count: usize) -> Result<()> {
    let ranges =
        format!("SELECT {}, n - 1, false FROM generate_series(1, {count}) n", state.attempt);
    target.query(&format!("INSERT INTO conclave_import.ranges {ranges}")).map(drop)
}

/// After the cluster has refused a change of `table`, in the open transaction. If a value is the
/// cause, the next command copies that table again, and so passes over that change.
pub fn forget_if_refused(
    target: &mut Client,
    state: &State,
    table: &Table,
    error: anyhow::Error,
) -> anyhow::Error {
    let name = &table.name;
    if !["0A", "22", "23", "54"].iter().any(|it| Failure::code_of(&error).starts_with(it)) {
        return error.context(format!("cannot change {name}"));
    }
    let mut forget = || {
        target.query("ROLLBACK")?;
        state.begin(target, "phase = phase")?;
        target
            .query(&format!("DELETE FROM conclave_import.tables WHERE id = {}; COMMIT", table.oid))
    };
    match forget() {
        Ok(_) => anyhow!(
            "cannot change {name}: {error:#}. Mend that row in the source, and run this again. Only \
             that table is then copied anew"
        ),
        Err(error) => error,
    }
}

fn note_whole(address: &Address, state: &State, table: &Table, lsn: Lsn) -> Result<()> {
    let insert = format!(
        "INSERT INTO conclave_import.tables SELECT {}, '{lsn}' FROM conclave_import.state
        WHERE {} ON CONFLICT DO NOTHING",
        table.oid,
        state.is_current()
    );
    Retries::default().run(|| Client::connect(address)?.query(&insert).map(drop))
}

/// Tries until the range has been committed, once. `row` finds its note.
fn copy_once(
    address: &Address,
    state: &State,
    reader: &mut Client,
    range: &Range,
    row: &str,
    rows: &AtomicU64,
) -> Result<()> {
    let (mut retries, mut failure) = (Retries::default(), None);
    loop {
        let (mut target, note) = retries.run(|| {
            let mut target = Client::connect(address)?;
            let note =
                target.texts(&format!("SELECT is_done FROM conclave_import.ranges WHERE {row}"))?;
            Ok((target, note))
        })?;
        ensure!(!note.is_empty(), Failure::transient("the import was claimed anew"));
        if note == [["t"]] {
            return Ok(());
        }
        // Only now, since a try that seemed lost may have landed, and made the last one fail.
        if let Some(error) = failure.take() {
            retries.allow(error)?;
        }
        match copy(state, reader, &mut target, range, row, rows)? {
            Ok(()) => return Ok(()),
            Err(error) => failure = Some(error),
        }
    }
}

/// The outer error is the source's, and costs the snapshot. The inner one is the cluster's.
fn copy(
    state: &State,
    reader: &mut Client,
    target: &mut Client,
    range: &Range,
    row: &str,
    rows: &AtomicU64,
) -> Result<Result<()>> {
    let mut sent = target
        .query(&format!("BEGIN; {}", state.settings))
        .and_then(|_| target.begin_copy(&range.table.copy_in()));
    let (mut data, mut count) = (Vec::new(), 0);
    let mut send = |data: &mut Vec<u8>, count: &mut u64| {
        if sent.is_ok() {
            sent = target.send_data(data);
            rows.fetch_add(std::mem::take(count), Relaxed);
        }
        data.clear();
    };
    reader.copy_out(&range.copy_out(&range.table.column_list()), |line| {
        data.extend_from_slice(line);
        count += 1;
        if data.len() >= SEND_BYTES {
            send(&mut data, &mut count);
        }
        Ok(())
    })?;
    if !planted(Bug("ImportDropsLastRows")) {
        send(&mut data, &mut count);
    }
    Ok(sent.and_then(|()| {
        target.end_copy()?;
        let note =
            format!("UPDATE conclave_import.ranges SET is_done = true WHERE {row} AND NOT is_done");
        match target.query(&note)?.counts[..] {
            [1] => target.query("COMMIT").map(drop),
            _ => Err(anyhow!(Failure::transient("another try has copied the range"))),
        }
    }))
}
