//! What follows the switch's commit. Only this says "Switched" or "Done", and each time it first
//! proves that the source has been fenced ever since.

use std::collections::BTreeSet;
use std::time::Instant;

use anyhow::{Context, Result, anyhow, ensure};

use crate::client::{Client, Failure};
use crate::sequences::{self, Hold};
use crate::stamp::Stamp;
use crate::state::{self, Note};
use crate::switch::{LONGEST_DRAIN, Switch};
use crate::{Attempt, catalog, dump, fence, say, source};

/// `switch` is none if an earlier attempt has made it.
pub fn conclude(attempt: &mut Attempt, switch: Option<Switch>) -> Result<()> {
    let stamp = switch.as_ref().map(|it| it.stamp.clone());
    let announced = if attempt.progress.is_announced { Ok(()) } else { announce(attempt, switch) };
    if announced.as_ref().is_err_and(Failure::is_transient) {
        return announced.context("the switch has committed");
    }
    attempt.limit_requests(None)?;
    // Whatever has become of the source, it need not keep its WAL, and the cluster may be in use.
    let finished = finish(attempt);
    announced.and(finished)?;
    require_fenced(attempt, stamp.as_ref())?;
    // DDL may have come while the switch committed, and only a dump shows all of it.
    if !holds(stamp.as_ref(), &mut attempt.source)? {
        let changes = catalog::changes(&attempt.state.dump, &dump::lines(&attempt.import.source)?);
        ensure!(changes.is_empty(), gone_on(&changes.join(", ")));
    }
    let name = &attempt.state.name;
    say(format_args!("Done. The source refuses writes until DROP SCHEMA {name} CASCADE."));
    Ok(())
}

fn announce(attempt: &mut Attempt, switch: Option<Switch>) -> Result<()> {
    require_fenced(attempt, switch.as_ref().map(|it| &it.stamp))?;
    let (hold, start) = match switch {
        Some(Switch { mut sequences, start, .. }) => {
            sequences.read()?;
            (Some(sequences), Some(start))
        }
        None => (carry_sequences_again(attempt)?, None),
    };
    fence::seal(&mut attempt.source, &attempt.state.name)?;
    let when =
        start.map_or("already".into(), |it| format!("in {:.2} s", it.elapsed().as_secs_f64()));
    say(format_args!("Switched {when}. Send the writers to Conclave now."));
    attempt.progress.is_announced = true;
    hold.into_iter().for_each(Hold::release);
    Ok(())
}

/// The fingerprint can wait for a user's lock, so it is not read while `stamp` holds.
fn require_fenced(attempt: &mut Attempt, stamp: Option<&Stamp>) -> Result<()> {
    let Attempt { source, target, state, .. } = attempt;
    let proof = state::notes(target, Note::Proof)?.pop().context(
        "an earlier release has made the switch, and has kept no proof that the source has taken no \
         writes since. Compare both sides yourself",
    )?;
    let [is_standby] = source.row("SELECT pg_is_in_recovery()")?;
    ensure!(is_standby == "f", "the source is a standby. Name its primary");
    let mut changes = catalog::changes(&proof, &fence::proof(source, &state.name)?);
    changes.extend(fence::strange_subscriptions(source, target)?);
    if !holds(stamp, source)? {
        changes.extend(catalog::changes(&state.fingerprint, &catalog::fingerprint(source)?));
    }
    if changes.is_empty() { Ok(()) } else { Err(gone_on(&changes.join(", "))) }
}

fn holds(stamp: Option<&Stamp>, source: &mut Client) -> Result<bool> {
    stamp.map_or(Ok(false), |it| Ok(it.changes(source)?.is_empty()))
}

fn gone_on(changes: &str) -> anyhow::Error {
    anyhow!(
        "this source is not as the switch left it, so it may have data that the cluster lacks. It \
         differs in: {changes}. To move it in as it is now, begin again in an empty cluster"
    )
}

/// Nothing has held the sequences since the attempt that switched. One that has moved is set again,
/// if the cluster cannot have used it.
fn carry_sequences_again(attempt: &mut Attempt) -> Result<Option<Hold>> {
    let Attempt { import, source, target, state, .. } = attempt;
    let mut hold = None;
    if !fence::is_sealed(source, &state.name)? {
        let client = source::connect(&import.source, &state.name)?;
        hold = Some(Hold::take(client, Instant::now() + LONGEST_DRAIN)?);
    }
    let readings = hold.as_mut().map_or_else(|| sequences::read_all(source), Hold::read)?;
    // Each is noted before it is set, so all that was ever noted has been the source's.
    let noted = state::notes(target, Note::Sequences)?;
    let last = BTreeSet::from_iter(noted.last().into_iter().flat_map(|it| it.lines()));
    let ever = BTreeSet::from_iter(noted.iter().flat_map(|it| it.lines()));
    let here = sequences::read(target, &Vec::from_iter(readings.iter().map(|it| it[0].clone())))?;
    let (mut unused, mut doubled) = (Vec::new(), Vec::new());
    for (there, here) in readings.iter().zip(&here) {
        let is_used = hold.is_none() || !ever.contains(&*sequences::line(here));
        if !is_used && there != here {
            unused.push(there.clone());
        } else if is_used && !last.contains(&*sequences::line(there)) {
            doubled.push(there[0].as_str());
        }
    }
    ensure!(
        doubled.is_empty(),
        "the database has moved, but since then the source's sequences {} have gone on, and the \
         cluster may give the same numbers. Use none that the source has given since",
        doubled.join(", ")
    );
    if !unused.is_empty() {
        state.begin(target, "phase = phase")?;
        state::note_lines(target, Note::Sequences, readings.iter().map(sequences::line))?;
        target.query("COMMIT")?;
        sequences::set(target, state, &unused)?;
    }
    hold.as_mut().map(Hold::read).transpose()?;
    Ok(hold)
}

/// What is left once the cluster is in use. The fence stays closed.
fn finish(attempt: &mut Attempt) -> Result<()> {
    let Attempt { source, target, state, .. } = attempt;
    source::stop_publishing(source, &state.name)?;
    if state.phase == "done" {
        return Ok(());
    }
    for sql in state::notes(target, Note::Validation)? {
        target.query(&sql).context(
            "the database has moved, but has old rows that break a foreign key. Mend them here, \
             and run this again",
        )?;
    }
    state.set_phase(target, "done")
}
