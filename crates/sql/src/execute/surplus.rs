//! Taking back what an instance has not used of its run of a sequence, so that `last_value` is the last value given.
//!
//! The instance drops those values first, and then the row goes back over them, if it still ends with them. Whoever
//! fails in between leaves a gap. **A row that says the same again is not the same row:** reads are compared by value, so every
//! write but the taking of the next range counts one of its [`Turns`], and a row goes back only if it has had none since it was seen.
//! **A reader is shown only what the row has said,** since it may set the sequence by that.

use std::sync::Arc;
use std::time::Duration;

use conclave_runtime::Watched;
use conclave_syntax::ast::Privilege;
use conclave_transaction::{Intent, Transaction, TreeId};
use serde::{Deserialize, Serialize};

use super::Executor;
use super::place::Place;
use super::sequence::{ROW_KEY, await_ranges_ahead, commit_row, decode_last, steps_of};
use crate::Engine;
use crate::activity::surplus_of;
use crate::catalog::Sequence;
use crate::stop::{Flow, Stop, error};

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
pub(crate) struct Turns(u64);

/// What a sequence's row has said.
#[derive(Clone, Copy, Serialize, Deserialize)]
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
    ) -> Flow<Self> {
        transaction.put(sequence.tree, TURNS_KEY, &(self.0 + 1).to_le_bytes())?;
        Ok(Self(self.0 + 1))
    }
}

impl Executor<'_> {
    pub(super) async fn turns_of(&mut self, sequence: &Sequence) -> Flow<Turns> {
        Turns::decode(sequence, self.read_apart(sequence.tree, TURNS_KEY).await?.as_deref())
    }

    /// For a client that asks for `last_value`. Returns a value with which the row has ended meanwhile, and beyond which
    /// no stock had any. Absent if the row is simply to be read.
    pub(super) async fn take_back_surplus(&mut self, sequence: &Arc<Sequence>) -> Option<i64> {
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
pub(crate) async fn hand_back_surplus(engine: &Engine) {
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
async fn read_end(engine: &Engine, sequence: &Sequence) -> Flow<Option<RunEnd>> {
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

#[cfg(test)]
mod tests {
    use conclave_routing::Router;
    use conclave_simulator::simulate;
    use conclave_transaction::testing;
    use futures::future::BoxFuture;

    use super::*;
    use crate::{
        Client, CopyInput, Disconnected, Request, Response, Session, Settings, TransactionStatus,
        User,
    };

    struct Silent;

    impl Client for Silent {
        fn send(&mut self, response: Response<'_>) {
            if let Response::Error(error) = response {
                panic!("{error}");
            }
        }

        fn ready(&mut self, _: TransactionStatus) {}

        fn flush(&mut self) -> BoxFuture<'_, Result<(), Disconnected>> {
            Box::pin(std::future::ready(Ok(())))
        }

        fn has_gone(&mut self) -> bool {
            false
        }

        fn copy_input(&mut self) -> BoxFuture<'_, Result<CopyInput, Disconnected>> {
            unreachable!("nothing is copied")
        }
    }

    /// A reader is held up between the two steps. Meanwhile the sequence is set back by its row, and gives the dropped values.
    #[test]
    fn a_row_that_has_come_to_the_same_end_again_does_not_go_back() {
        simulate(0..1, |world| async move {
            let open = async |runtime, database| {
                let settings = Settings { replay_bytes: 0, ..Settings::default() };
                Engine::start(runtime, Router::small(&database), settings)
            };
            let settings = conclave_transaction::Settings::small();
            let cluster = testing::start(&world, 1, settings, open).await;
            let engine = cluster.next_life(1).await.layers.for_role(None);
            let user = User { name: "conclave".into(), is_administrator: true };
            let mut session = Session::new(user, "conclave", &[]).unwrap();
            let mut run = async |text: &str| {
                let mut requests = [Request::Query(text.to_owned().into())].into_iter().collect();
                session.run(Some(&engine), &mut requests, &mut Silent).await.unwrap();
            };
            run("CREATE SEQUENCE s").await;
            run("SELECT nextval('s') FROM generate_series(1, 10)").await;
            let catalog = engine.current_catalog().await.ok().unwrap();
            let sequence = catalog.sequences().next().unwrap();
            let last = async || read_end(&engine, sequence).await.ok().flatten().unwrap();
            let end = last().await;
            assert_eq!((end.last, surplus_of(&engine, end).await), (15, Some(10)));

            for text in ["BEGIN", "SELECT 1", "SELECT setval('s', 14)", "SELECT nextval('s')"] {
                run(text).await;
            }
            assert_eq!(last().await.last, 15);
            drop(shorten_run(&engine, sequence, Some((end.last, end.turns)), 10).await);
            assert_eq!(last().await.last, 15, "15 will be given twice");
        });
    }
}
