//! Taking back what an instance has not used of its run of a sequence, so that `last_value` is the last value given.
//!
//! The instance drops those values first, and then the row goes back over them, if it still ends with them. Whoever
//! fails in between leaves a gap. **A row that says the same again is not the same row:** reads are compared by value, so every
//! write but the taking of a range counts one of its [`Turns`], and a row goes back only if it has had none since it was seen.

use std::sync::Arc;
use std::time::Duration;

use conclave_runtime::Watched;
use conclave_syntax::ast::Privilege;
use conclave_transaction::{Intent, Transaction, TreeId};
use serde::{Deserialize, Serialize};

use super::Executor;
use super::sequence::{ROW_KEY, commit_row, decode_last, steps_of};
use crate::Engine;
use crate::activity::surplus_of;
use crate::catalog::Sequence;
use crate::stop::{Flow, Stop, error};

const TURNS_KEY: &[u8] = &[1];
/// After this a reader makes do with the end of the run.
const PATIENCE: Duration = Duration::from_secs(1);

/// How often a sequence's row has been set, or has gone back.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Turns(u64);

/// What a sequence's row has said.
#[derive(Serialize, Deserialize)]
pub(crate) struct RunEnd {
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

    pub(super) async fn read(transaction: &mut Transaction, sequence: &Sequence) -> Flow<Self> {
        Self::decode(sequence, transaction.get(sequence.tree, TURNS_KEY, Intent::Write).await?)
    }

    pub(super) fn count_another(
        self,
        transaction: &mut Transaction,
        sequence: &Sequence,
    ) -> Flow<()> {
        Ok(transaction.put(sequence.tree, TURNS_KEY, &(self.0 + 1).to_le_bytes())?)
    }
}

impl Executor<'_> {
    pub(super) async fn turns_of(&mut self, sequence: &Sequence) -> Flow<Turns> {
        Turns::decode(sequence, self.read_apart(sequence.tree, TURNS_KEY).await?.as_deref())
    }

    /// For a client that asks for `last_value`. A dump waits for nobody, and a role that may not draw slows no draws.
    pub(super) async fn take_back_surplus(&mut self, sequence: &Arc<Sequence>) -> Flow<()> {
        if sequence.cache > 1
            || sequence.cycle
            || self.work.configuration.is_read_only
            || self.work.is_pinned()
            || self.authorize_any(sequence, &[Privilege::Usage, Privilege::Update]).is_err()
        {
            return Ok(());
        }
        let Some(last) = self.last_taken(sequence).await? else { return Ok(()) };
        let turns = self.turns_of(sequence).await?;
        let end = RunEnd { tree: sequence.tree, steps: steps_of(sequence), last, turns };
        let (engine, sequence, over) = (self.engine.clone(), sequence.clone(), Watched::new(false));
        let is_over = over.clone();
        // The commit must outlive a reader that gives up.
        self.engine.runtime().spawn(async move {
            if let Some(kept) = surplus_of(&engine, end).await.filter(|&kept| kept != last) {
                drop(shorten_run(&engine, &sequence, Some((last, turns)), kept).await);
            }
            over.set(true);
        });
        _ = self.engine.runtime().timeout(PATIENCE, is_over.wait_until(|&it| it)).await;
        Ok(())
    }
}

/// Has the row go back to `kept`, if it still says `end`, up to which a stock has dropped its values. Returns whether it is there.
pub(super) async fn shorten_run(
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
