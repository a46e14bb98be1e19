//! Stops the source's writers, checks all again behind the fence, and makes the cluster ready for them.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use conclave_runtime::Bug;

use crate::catalog::{self, Table};
use crate::client::{Client, Failure};
use crate::follow::Follower;
use crate::sequences::{self, Hold};
use crate::stamp::Stamp;
use crate::state::{Note, State};
use crate::{Attempt, BEGIN_ANEW, check, dump, fence, guard, planted, source, state};

/// The writers are stopped only once catching up takes less than this.
pub const SHORT_LAG: Duration = Duration::from_secs(1);
/// If the last changes have not been applied so long after, the writers go on, until another try.
/// So they do if either side takes as long over any one request.
pub const LONGEST_DRAIN: Duration = Duration::from_secs(4);

/// A switch that has just committed.
pub struct Switch {
    pub sequences: Hold,
    /// Of the schema that was proved to be the cluster's.
    pub stamp: Stamp,
    /// When the writers were stopped.
    pub start: Instant,
}

pub fn run(attempt: &mut Attempt, follower: &mut Follower, tables: &[Table]) -> Result<Switch> {
    let name = attempt.state.name.clone();
    let late = state::notes(&mut attempt.target, Note::Late)?;
    fence::build(&mut attempt.source, &name, tables)?;
    let mut second = source::connect(&attempt.import.source, &name)?;
    second.set_patience(LONGEST_DRAIN);
    // No writer is stopped for what can be seen beforehand.
    check::again(&mut second, &mut attempt.target, &name)?;
    follower.rest();
    let stamp = Stamp::take(&mut attempt.source)?;
    catalog::require_same(&attempt.state.dump, &dump::lines(&attempt.import.source)?)?;
    catalog::require_unchanged(&mut attempt.source, &attempt.state.fingerprint)?;
    loop {
        let start = Instant::now();
        follower.catch_up(attempt)?;
        attempt.verify_computed(tables)?;
        if start.elapsed() <= SHORT_LAG {
            break;
        }
    }
    attempt.limit_requests(Some(LONGEST_DRAIN))?;
    let start = Instant::now();
    let mut outcome = prepare(attempt, second, follower, tables, &late, &stamp);
    if outcome.is_ok() {
        let committed = commit(attempt).context("the source's writers stay stopped meanwhile")?;
        outcome = committed.and(outcome);
    }
    let sequences = outcome.context("the switch was not made").inspect_err(|_| {
        // If this fails too, the next attempt does it.
        if let Err(error) = fence::open(&mut attempt.source, &name, &attempt.import.cluster) {
            eprintln!("The source's writers may be stopped until this command goes on: {error:#}");
        }
    })?;
    attempt.state.phase = "switched".into();
    Ok(Switch { sequences, stamp, start })
}

/// After the inner error the switch has not committed, and never will. After the outer it may have.
fn commit(attempt: &mut Attempt) -> Result<Result<()>> {
    let Err(error) = attempt.target.query("COMMIT") else { return Ok(Ok(())) };
    attempt.target = Client::connect(&attempt.import.target)?;
    attempt.target.set_patience(LONGEST_DRAIN);
    attempt.state = State::claim(&mut attempt.target, &attempt.import.owner)?;
    Ok(if attempt.state.phase == "moving" { Err(error) } else { Ok(()) })
}

/// Does all but commit.
fn prepare(
    attempt: &mut Attempt,
    mut second: Client,
    follower: &mut Follower,
    tables: &[Table],
    late: &[String],
    stamp: &Stamp,
) -> Result<Hold> {
    let (deadline, name) = (Instant::now() + LONGEST_DRAIN, attempt.state.name.clone());
    let proof = if planted(Bug("ImportLeavesWriters")) {
        fence::proof(&mut attempt.source, &name)?
    } else {
        fence::close(&mut attempt.source, &name, tables, deadline)?
    };
    // This connection's commits wait for the standbys that the source's own do, so those have the fence.
    let end =
        source::mark(&mut second).context("a synchronous standby of the source may be away")?;
    let is_drained = follower.reach(attempt, end, Some(deadline))?;
    ensure!(is_drained, Failure::transient("the last changes took too long, so the writers go on"));

    let differing = attempt.verify_computed(tables)?.join(", ");
    ensure!(differing.is_empty(), "the rows differ in {differing}; {BEGIN_ANEW}");
    let Attempt { source, target, state, progress, .. } = attempt;
    check::again(&mut second, target, &name)?;
    let mut hold = Hold::take(second, Instant::now() + LONGEST_DRAIN)?;
    let readings = hold.read()?;
    sequences::set(target, state, &readings)?;
    state.begin(target, "phase = 'switched'")?;
    state::note(target, Note::Proof, &proof)?;
    state::note_lines(target, Note::Sequences, readings.iter().map(sequences::line))?;
    let guards = guard::stamp(target)?;
    let is_guarded = progress.comparison.as_ref().is_some_and(|it| it.guards == guards);
    ensure!(
        is_guarded,
        Failure::transient("a table of this cluster was altered since the comparison")
    );
    guard::lift(target)?;
    late.iter().try_for_each(|sql| target.query(sql).map(drop))?;

    // The next attempt's dump tells whether that matters.
    let touched = stamp.changes(source)?.join(", ");
    ensure!(touched.is_empty(), Failure::transient(format!("DDL has changed {touched} meanwhile")));
    let is_compared =
        progress.comparison.as_ref().map(|it| &it.versions) == Some(&catalog::versions(source)?);
    let altered = "a column, a publication or a subscription was altered since the comparison";
    ensure!(is_compared, Failure::transient(altered));
    let passed = catalog::changes(&proof, &fence::proof(source, &name)?).join(", ");
    ensure!(passed.is_empty(), Failure::transient(format!("this was changed meanwhile: {passed}")));
    Ok(hold)
}
