//! How long the holder of a row can keep others waiting. It is never overtaken: either it commits, or it loses its session.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join;

use super::{Client, only_row};
use crate::Claim;
use crate::record::{Form, Outcome};
use crate::session::{Request, Statement};

/// What the waiter's own work may add to a bound.
const OWN_WORK: Duration = Duration::from_millis(250);

/// The holder stays for so long beyond the bound, so that a waiter which is not let past shows.
const OVERSTAY: Duration = Duration::from_secs(2);

const LOCK: &str = "SELECT count FROM audit_held WHERE id = 1 FOR UPDATE";
const COUNT: &str = "UPDATE audit_held SET count = count + 1 WHERE id = 1";

struct Trial {
    what: &'static str,
    is_silent: bool,
    /// The holder's `lock_blocking_budget`. A small one lets one waiter stand for many.
    budget: &'static str,
    waiter: (Form, &'static [&'static str]),
    /// When the holder is ended, if it is.
    bound: Option<Duration>,
}

const TRIALS: [Trial; 4] = [
    Trial {
        what: "a payment behind a silent holder",
        is_silent: true,
        budget: "100ms",
        waiter: (Form::Message, &[COUNT]),
        bound: Some(Duration::from_millis(400)),
    },
    Trial {
        what: "a change behind a busy holder",
        is_silent: false,
        budget: "100ms",
        waiter: (Form::Interactive, &[COUNT]),
        bound: Some(Duration::from_secs(3)),
    },
    Trial {
        what: "a lock behind a busy holder",
        is_silent: false,
        budget: "4s",
        waiter: (Form::Interactive, &[LOCK]),
        bound: Some(Duration::from_secs(4)),
    },
    Trial {
        what: "a payment behind a holder within its budget",
        is_silent: true,
        budget: "30s",
        waiter: (Form::Message, &[COUNT]),
        bound: None,
    },
];

pub async fn hold_in_every_way(client: &mut Client, other: u16) -> Result<()> {
    let setup = "DROP TABLE IF EXISTS audit_held; \
        CREATE TABLE audit_held (id int PRIMARY KEY, count bigint); INSERT INTO audit_held VALUES (1, 0)";
    client.chore(setup.into()).await?;
    let (mut waiter, mut count) = (client.crowd.client(&client.runtime, other), 0);
    waiter.chore("SELECT FROM audit_held".into()).await?;
    for trial in &TRIALS {
        count += trial.run(client, &mut waiter, count).await.context(trial.what)?;
        let found = client.chore("SELECT count FROM audit_held".into()).await?;
        if only_row(&found[0]) != Some([count]) {
            let evidence = format!("{} left {found:?} of {count} commits", trial.what);
            client.crowd.object(Claim::Serializable, evidence);
        }
    }
    Ok(())
}

impl Trial {
    /// Returns how many commits have counted. The holder writes what it saw, plus one.
    async fn run(&self, client: &Client, waiter: &mut Client, count: i64) -> Result<i64> {
        let Client { crowd, runtime, .. } = client;
        let mut holder = client.dialer.connect(runtime, usize::from(client.instance - 1)).await?;
        holder.run(&format!("SET lock_blocking_budget = '{}'", self.budget), |_| ()).await?;
        holder.run("BEGIN", |_| ()).await?;
        holder.run(LOCK, |_| ()).await?;
        let began = crowd.now();
        let hold = async {
            while crowd.now() - began < self.bound.unwrap_or_default() + OVERSTAY {
                runtime.sleep(Duration::from_millis(20)).await;
                if !self.is_silent {
                    holder.run("SELECT FROM audit_held WHERE id = 1", |_| ()).await?;
                }
            }
            let write = format!("UPDATE audit_held SET count = {} WHERE id = 1; COMMIT", count + 1);
            holder.run(&write, |_| ()).await
        };
        let (form, statements) = self.waiter;
        let request =
            Request::new(form, statements.iter().map(|&it| Statement::new(it, &[])).collect());
        let wait =
            async { (waiter.attempt(&request, crowd.load.patience).await.0, crowd.now() - began) };
        let (held, (outcome, waited)) = join(hold, wait).await;
        if let Some(bound) = self.bound.filter(|&it| crowd.load.is_strict && waited > it + OWN_WORK)
        {
            let evidence = format!("{} took {waited:.2?}, against {bound:?}", self.what);
            crowd.object(Claim::Prompt, evidence);
        }
        ensure!(outcome == Outcome::Committed, "the waiter got {outcome:?}");
        let was_overtaken = held.as_ref().is_err_and(|it| it.code() == Some("40001"));
        if was_overtaken || (self.bound.is_none() && (held.is_err() || waited < OVERSTAY)) {
            let evidence = format!("{} took {waited:.2?}, and the holder got {held:?}", self.what);
            crowd.object(Claim::Exclusive, evidence);
        }
        // It may find its connection closed before it reads the reason.
        ensure!(
            held.as_ref().err().and_then(|it| it.code()).is_none_or(|it| it == "25P03"),
            "{held:?}"
        );
        Ok(i64::from(held.is_ok()) + i64::from(statements.contains(&COUNT)))
    }
}
