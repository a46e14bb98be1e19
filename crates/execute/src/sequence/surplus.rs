//! Taking back what an instance has not used of its run of a sequence, so that `last_value` is the last value given.
//!
//! The instance drops those values first, and then the row goes back over them, if it still ends with them. Whoever
//! fails in between leaves a gap. **A row that says the same again is not the same row:** reads are compared by value, so every
//! write but the taking of the next range counts one of its [`Turns`], and a row goes back only if it has had none since it was seen.
//! **A reader is shown only what the row has said,** since it may set the sequence by that.

use std::sync::Arc;
use std::time::Duration;

use conclave_plan::catalog::Sequence;
use conclave_plan::stop::{Flow, Stop, error};
use conclave_runtime::Watched;
use conclave_syntax::ast::Privilege;
use conclave_transaction::{Intent, Transaction, TreeId};
use serde::{Deserialize, Serialize};

use super::place::Place;
use super::{ROW_KEY, await_ranges_ahead, commit_row, decode_last, steps_of};
use crate::Engine;
use crate::activity::surplus_of;
use crate::executor::Executor;

const TURNS_KEY: &[u8] = &[1];
/// After this a reader makes do with the end of the run.
const PATIENCE: Duration = Duration::from_secs(1);
/// Others may take a new range before the row has gone back.
const TRIES_MAX: usize = 4;
/// That are taken back at once.
const RUNS_MAX: usize = 16;
/// Taking a run back slows the next draws. A role that may not draw does so no more often than this, on one instance.
const RESPITE: Duration = Duration::from_millis(100);

/// How often a sequence's row has been set, has gone back, or has begun another cycle.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Turns(u64);

/// What a sequence's row has said.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct RunEnd {
    pub tree: TreeId,
    pub steps: [i64; 3],
    pub last: i64,
    pub turns: Turns,
}

impl Turns {
    fn decode(sequence: &Sequence, row: Option<&[u8]>) -> Flow<Self> {
        let damaged = |_| error!(DATA_CORRUPTED, "sequence \"{}\" is damaged", sequence.name);
        Ok(Self(
            row.map(<[u8; 8]>::try_from)
                .transpose()
                .map_err(damaged)?
                .map_or(0, u64::from_le_bytes),
        ))
    }

    pub(crate) async fn read(transaction: &mut Transaction, sequence: &Sequence) -> Flow<Self> {
        Self::decode(sequence, transaction.get(sequence.tree, TURNS_KEY, Intent::Write).await?)
    }

    pub(crate) fn count_another(
        self,
        transaction: &mut Transaction,
        sequence: &Sequence,
    ) -> Flow<Self> {
        transaction.put(sequence.tree, TURNS_KEY, &(self.0 + 1).to_le_bytes())?;
        Ok(Self(self.0 + 1))
    }
}

impl Executor<'_> {
    pub(crate) async fn turns_of(&mut self, sequence: &Sequence) -> Flow<Turns> {
        Turns::decode(sequence, self.read_apart(sequence.tree, TURNS_KEY).await?.as_deref())
    }

    /// For a client that asks for `last_value`. Returns a value with which the row has ended meanwhile, and beyond which
    /// no stock had any. Absent if the row is simply to be read.
    pub(crate) async fn take_back_surplus(&mut self, sequence: &Arc<Sequence>) -> Option<i64> {
        if sequence.cache > 1 || self.work.is_pinned() {
            return None;
        }
        let may_draw = self.authorize_any(sequence, &[Privilege::Usage, Privilege::Update]).is_ok();
        let (engine, sequence, outcome) =
            (self.engine.clone(), sequence.clone(), Watched::new(None));
        let own = outcome.clone();
        // The commit must outlive a reader that gives up.
        self.engine.runtime().spawn(async move {
            if !may_draw {
                engine.runtime().sleep_until(engine.stocks().spared_until(&sequence)).await;
            }
            own.set(Some(settle(&engine, &sequence).await.ok().flatten()));
        });
        _ = self.engine.runtime().timeout(PATIENCE, outcome.wait_until(Option::is_some)).await;
        outcome.get().flatten()
    }
}

/// Does for each sequence of which this instance has values what a later reader could not, once it has left.
pub async fn hand_back_surplus(engine: &Engine) {
    let catalog = engine.latest_catalog();
    let stocked =
        catalog.sequences().filter(|it| it.cache == 1 && engine.stocks().has_values_of(it));
    for sequence in Vec::from_iter(stocked) {
        await_ranges_ahead(engine, sequence).await;
        drop(settle(engine, sequence).await);
    }
}

/// Has the row end with a value that has been given, and returns that.
async fn settle(engine: &Engine, sequence: &Sequence) -> Flow<Option<i64>> {
    for _ in 0..TRIES_MAX {
        let Some(end) = read_end(engine, sequence).await? else { break };
        let mut kept = end.last;
        // The run before one that was taken ahead of need may be another instance's.
        for _ in 0..RUNS_MAX {
            let Some(last) = surplus_of(engine, RunEnd { last: kept, ..end }).await else { break };
            kept = last;
            engine.stocks().spare_until(sequence, engine.runtime().now() + RESPITE);
        }
        if kept == end.last
            || shorten_run(engine, sequence, Some((end.last, end.turns)), kept).await?
        {
            return Ok(Some(kept));
        }
    }
    Ok(None)
}

/// Absent if the sequence has left its tree, or has given nothing since it was placed.
pub async fn read_end(engine: &Engine, sequence: &Sequence) -> Flow<Option<RunEnd>> {
    let (tree, mut transaction) = (sequence.tree, engine.database().begin());
    loop {
        let attempt = async {
            let catalog = engine.read_catalog(&mut transaction).await?;
            if catalog.sequence_by_id(sequence.id).is_none_or(|it| it.tree != tree) {
                return Ok(None);
            }
            let turns =
                Turns::decode(sequence, transaction.get(tree, TURNS_KEY, Intent::Read).await?)?;
            let row = transaction.get(tree, ROW_KEY, Intent::Read).await?;
            let place = row.map(|_| Place::decode(sequence, row)).transpose()?;
            transaction.confirm().await?;
            let last = place.filter(|it| it.is_called).map(|it| it.last);
            Ok(last.map(|last| RunEnd { tree, steps: steps_of(sequence), last, turns }))
        };
        match attempt.await {
            Err(Stop::Conflict) => transaction.restart().await?,
            outcome => return outcome,
        }
    }
}

/// Has the row go back to `kept`, if it still says `end`, up to which a stock has dropped its values. Returns whether it is there.
pub async fn shorten_run(
    engine: &Engine,
    sequence: &Sequence,
    end: Option<(i64, Turns)>,
    kept: i64,
) -> Flow<bool> {
    let mut transaction = engine.database().begin();
    loop {
        let attempt = async {
            let catalog = engine.read_catalog(&mut transaction).await?;
            if catalog.sequence_by_id(sequence.id).is_none_or(|it| it.tree != sequence.tree) {
                return Ok(false);
            }
            let turns = Turns::read(&mut transaction, sequence).await?;
            let row = transaction.get(sequence.tree, ROW_KEY, Intent::Write).await?;
            match decode_last(sequence, row)? {
                Some(last) if last != kept && Some((last, turns)) == end => {
                    turns.count_another(&mut transaction, sequence)?;
                    commit_row(&mut transaction, sequence, &kept.to_le_bytes()).await.map(|()| true)
                }
                last => Ok(last == Some(kept)),
            }
        };
        match attempt.await {
            Err(Stop::Conflict) => transaction.restart().await?,
            outcome => return outcome,
        }
    }
}
