//! Applications other than the ledger. Each has tables of its own, and says what must be true of
//! them at the end, whichever of its requests took effect.

mod bulletins;
mod closings;
mod cursors;
mod drivers;
mod followers;
mod instalments;
mod intruders;
mod loads;
mod migrations;
mod moves;
mod numbers;
mod owners;
mod renumbering;
mod reservations;
mod retirements;
mod roles;
mod savepoints;
mod sessions;
mod stamps;
mod strays;

use std::sync::Arc;

use anyhow::{Context, Result};
use conclave_runtime::Runtime;
use futures::FutureExt;
use futures::future::BoxFuture;

pub use self::closings::TAKE_REGISTERS;
pub use self::intruders::SECRET;
use super::tables::select;
use super::{Client, Crowd, files, numbers as integers, only_row};
use crate::errands::{Due, Errand, Trade};
use crate::record::{Form, Outcome, Remains, Work};
use crate::session::{Request, Rows, Statement};

type Staff = Vec<BoxFuture<'static, ()>>;

struct Charter {
    /// Makes the tables, replacing those of an earlier run.
    setup: &'static str,
    /// Selects the ticket of each request that took effect, once.
    tickets: Option<&'static str>,
    /// What must not be there, and how to count it.
    flaws: &'static [(&'static str, &'static str)],
    /// Given clients by a number, which goes round the instances.
    staff: fn(&dyn Fn(u16) -> Client) -> Staff,
}

fn charter(trade: Trade) -> Charter {
    match trade {
        Trade::Batches => moves::BATCHES,
        Trade::Queues => moves::QUEUES,
        Trade::Balances => numbers::BALANCES,
        Trade::Sequences => numbers::SEQUENCES,
        Trade::Migrations => migrations::MIGRATIONS,
        Trade::Uploads => migrations::UPLOADS,
        Trade::Guards => sessions::GUARDS,
        Trade::Claims => sessions::CLAIMS,
        Trade::Scripts => sessions::SCRIPTS,
        Trade::Intruders => intruders::INTRUDERS,
        Trade::Renumbering => renumbering::RENUMBERING,
        Trade::Cursors => cursors::CURSORS,
        Trade::Savepoints => savepoints::SAVEPOINTS,
        Trade::Scratchpads => savepoints::SCRATCHPADS,
        Trade::Successors => roles::SUCCESSORS,
        Trade::Overseers => roles::OVERSEERS,
        Trade::Reservations => reservations::RESERVATIONS,
        Trade::Sweeps => closings::SWEEPS,
        Trade::Archives => closings::ARCHIVES,
        Trade::Registers => closings::REGISTERS,
        Trade::Retirements => retirements::RETIREMENTS,
        Trade::Followers => followers::FOLLOWERS,
        Trade::Bulletins => bulletins::BULLETINS,
        Trade::Instalments => instalments::INSTALMENTS,
        Trade::Drivers => drivers::DRIVERS,
        Trade::Stamps => stamps::STAMPS,
        Trade::Strays => strays::STRAYS,
        Trade::Owners => owners::OWNERS,
        Trade::Loads => loads::LOADS,
        Trade::Documents => Charter {
            setup: "",
            tickets: None,
            flaws: &[],
            staff: |at| vec![files::keep_document(at(1)).boxed()],
        },
    }
}

pub async fn create(client: &mut Client) -> Result<()> {
    for &trade in client.crowd.load.trades {
        let done = client.chore(charter(trade).setup.into()).await;
        done.with_context(|| format!("cannot make the tables of {trade:?}"))?;
    }
    Ok(())
}

pub fn staff(crowd: &Arc<Crowd>, runtime: &Runtime) -> Staff {
    let at = |number: u16| crowd.client(runtime, (number - 1) % crowd.instances() + 1);
    crowd.load.trades.iter().flat_map(|&trade| (charter(trade).staff)(&at)).collect()
}

pub async fn read_back(client: &mut Client, remains: &mut Remains) -> Result<()> {
    for &trade in client.crowd.load.trades {
        let Charter { tickets, flaws, .. } = charter(trade);
        for (flaw, query) in flaws {
            let count = select(client, query).await?;
            if only_row(&count) != Some([0]) {
                client.crowd.object(trade.claim(), format!("{trade:?}: {flaw}: {count:?}"));
            }
        }
        match trade {
            Trade::Bulletins => bulletins::read_back(client, remains).await?,
            Trade::Instalments => instalments::read_back(client, remains).await?,
            _ => {}
        }
        let Some(query) = tickets else { continue };
        for row in select(client, query).await? {
            let [ticket] = integers(&row).context("a ticket is garbled")?;
            *remains.tickets.entry(ticket).or_default() += 1;
        }
    }
    Ok(())
}

fn errand(trade: Trade, what: &'static str, due: Due) -> Errand {
    Errand { trade, what, ticket: None, due, is_long: false, number: None }
}

fn long_errand(trade: Trade, what: &'static str, due: Due) -> Errand {
    Errand { is_long: true, ..errand(trade, what, due) }
}

fn request(form: Form, statements: &[&str]) -> Request {
    Request::new(form, statements.iter().map(|&sql| Statement::new(sql, &[])).collect())
}

impl Client {
    /// Returns the results if it committed.
    async fn run(&mut self, errand: Errand, request: Request) -> Option<Vec<Rows>> {
        let (outcome, results) = self.run_to_any_end(errand, request).await;
        (outcome == Outcome::Committed).then_some(results)
    }

    /// Returns the results of the statements that were answered, however it ended.
    async fn run_to_any_end(&mut self, errand: Errand, request: Request) -> (Outcome, Vec<Rows>) {
        let (request, mut kept) = (Request { is_long: errand.is_long, ..request }, Vec::new());
        let describe = |results: &[Rows]| {
            kept = results.to_vec();
            Work::Errand(errand)
        };
        (self.ask(&request, describe).await, kept)
    }

    /// The same, and faults that are aimed at migrations are told where this one is.
    async fn migrate(&mut self, errand: Errand, request: Request) -> (Outcome, Vec<Rows>) {
        self.crowd.migrators.lock().insert(errand.trade, self.instance);
        let answer = self.run_to_any_end(errand, request).await;
        self.crowd.migrators.lock().remove(&errand.trade);
        answer
    }

    /// Runs a request whose last statement must give this number.
    async fn expect(&mut self, errand: Errand, request: Request, wanted: i64) -> bool {
        let Some(results) = self.run(errand, request).await else { return false };
        if results.last().and_then(only_row) != Some([wanted]) {
            let evidence = format!("{errand:?} gave {:?}, and not {wanted}", results.last());
            self.crowd.object(errand.trade.claim(), evidence);
        }
        true
    }

    /// Goes on through the next instance.
    fn move_on(&mut self) {
        (self.instance, self.session) = (self.instance % self.crowd.instances() + 1, None);
    }
}

#[cfg(test)]
mod tests {
    use clap::ValueEnum;

    use super::*;

    /// The later would replace the earlier's, which only a round with both would show.
    #[test]
    fn no_two_trades_make_a_table_of_one_name() {
        let mut makers = std::collections::BTreeMap::new();
        for &trade in Trade::value_variants() {
            let definitions = charter(trade).setup.split("CREATE TABLE ").skip(1);
            for table in definitions.filter_map(|it| it.split_whitespace().next()) {
                assert_eq!(makers.insert(table, trade), None, "{trade:?} makes {table} too");
            }
        }
        assert!(makers.contains_key("audit_tills"));
    }
}
