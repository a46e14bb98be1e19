//! Stops the source's writers, and makes the cluster ready for them.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use conclave_runtime::Bug;

use crate::catalog::{self, OWN, Table};
use crate::client::{Client, Failure, PATIENCE, literal};
use crate::follow::Follower;
use crate::state::State;
use crate::{Attempt, planted, say, source, state};

/// The writers are stopped only once catching up takes less than this.
pub const SHORT_LAG: Duration = Duration::from_secs(1);
/// If the last changes have not been applied so long after, the writers go on, until another try.
/// So they do if the cluster takes as long over any one request.
const LONGEST_DRAIN: Duration = Duration::from_secs(4);

/// `versions` are the catalog's from before the comparison.
pub fn run(
    attempt: &mut Attempt,
    follower: &mut Follower,
    tables: &[Table],
    versions: &str,
) -> Result<()> {
    let name = attempt.state.name.clone();
    let late = state::definitions(&mut attempt.target, "late")?;
    source::build_fence(&mut attempt.source, &name, tables)?;
    while follower.catch_up(attempt)? > SHORT_LAG {}
    let start = Instant::now();
    attempt.target.set_patience(LONGEST_DRAIN);
    let mut outcome = prepare(attempt, follower, tables, versions, &late);
    if outcome.is_ok() {
        outcome = commit(attempt).context("the source's writers stay stopped meanwhile")?;
    }
    if let Err(error) = outcome {
        // If this fails too, the next attempt does it.
        if let Err(error) = source::open_fence(&mut attempt.source, &name) {
            eprintln!("The source's writers may be stopped until this command goes on: {error:#}");
        }
        return Err(error.context("the switch was not made"));
    }
    attempt.target.set_patience(PATIENCE);
    source::seal_fence(&mut attempt.source, &name).context("the switch has committed")?;
    let seconds = start.elapsed().as_secs_f64();
    say(format_args!("Switched in {seconds:.2} s. Send the writers to Conclave now."));
    attempt.state.phase = "switched".into();
    Ok(())
}

/// After the inner error the switch has not committed, and never will. After the outer it may have.
fn commit(attempt: &mut Attempt) -> Result<Result<()>> {
    let Err(error) = attempt.target.query("COMMIT") else { return Ok(Ok(())) };
    attempt.target = Client::connect(&attempt.import.target)?;
    attempt.state = State::claim(&mut attempt.target, &attempt.import.owner)?;
    Ok(if attempt.state.phase == "moving" { Err(error) } else { Ok(()) })
}

/// Does all but commit.
fn prepare(
    attempt: &mut Attempt,
    follower: &mut Follower,
    tables: &[Table],
    versions: &str,
    late: &[String],
) -> Result<()> {
    let deadline = Instant::now() + LONGEST_DRAIN;
    if !planted(Bug("ImportLeavesWriters")) {
        source::close_fence(&mut attempt.source, &attempt.state.name, tables, deadline)?;
    }
    let end = source::mark(&mut attempt.source)?;
    let is_drained = follower.reach(attempt, end, Some(deadline))?;
    ensure!(is_drained, Failure::transient("the last changes took too long, so the writers go on"));

    let Attempt { source, target, state, .. } = attempt;
    catalog::require_unchanged(source, &state.fingerprint)?;
    let altered = "a column or a publication was altered since the comparison";
    ensure!(catalog::versions(source)? == versions, Failure::transient(altered));
    let sequences =
        source.texts(&format!("{OWN} SELECT oid::regclass FROM r WHERE relkind = 'S'"))?;
    let read = |[name]: &[String; 1]| {
        format!("SELECT {}, last_value, is_called FROM {name};", literal(name))
    };
    // Nothing undoes `setval`, so each statement looks for itself whether its attempt is current.
    let set = |[name, value, is_called]: &[String; 3]| {
        let ([name, value, is_called], guard) =
            ([name, value, is_called].map(|it| literal(it)), state.is_current());
        format!(
            "SELECT setval({name}, {value}, {is_called}) FROM conclave_import.state WHERE {guard};"
        )
    };
    for sequences in sequences.chunks(100) {
        let values = source.texts(&String::from_iter(sequences.iter().map(read)))?;
        target.query(&String::from_iter(values.iter().map(set)))?;
    }
    state.begin(target, "phase = 'switched'")?;
    late.iter().try_for_each(|sql| target.query(sql).map(drop))
}

/// What is left once the cluster is in use. The fence stays closed.
pub fn finish(attempt: &mut Attempt) -> Result<()> {
    let Attempt { source, target, state, .. } = attempt;
    source::stop_publishing(source, &state.name)?;
    for sql in state::definitions(target, "validation")? {
        target.query(&sql).context(
            "the database has moved, but has old rows that break a foreign key. Mend them here, \
             and run this again",
        )?;
    }
    state.set_phase(target, "done")
}
