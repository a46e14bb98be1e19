//! Bounds the holds that a role has on tables that it may not write itself.
//!
//! A routine or a foreign key can lend a role the right to change a table. That must not let it stop the
//! table's writers. So its session is ended if anybody waits for such a hold beyond a limit, whatever it
//! is doing then. And after each such hold the role rests, so that many short ones cannot do the same.
//!
//! A role that may only insert can keep nobody out of a table in PostgreSQL. Here its large work may have to,
//! so it is overseen likewise, with a longer limit.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use conclave_runtime::{Instant, Task};
use conclave_types::HashMap;
use parking_lot::Mutex;

use crate::activity::is_hold_awaited;
use crate::{Canceller, Engine};

/// How much longer the rest is than the hold, of which no more than the limit counts.
const REST_PER_HOLD: u32 = 4;
const LOOKS_PER_LIMIT: u32 = 4;

/// By what right a role holds a table, from the weakest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Title {
    Lent,
    Inserter,
    /// It may change or remove rows, and so could lock the table in PostgreSQL.
    Full,
}

/// Until when each role takes no such hold on this instance.
#[derive(Default)]
pub(crate) struct Rests(Mutex<HashMap<Arc<str>, Instant>>);

impl Rests {
    pub fn left_of(&self, role: &str, now: Instant) -> Duration {
        let mut rests = self.0.lock();
        rests.retain(|_, until| *until > now);
        rests.get(role).map_or(Duration::ZERO, |&until| until - now)
    }

    fn add(&self, role: Arc<str>, now: Instant, span: Duration) {
        let mut rests = self.0.lock();
        let until = rests.entry(role).or_insert(now);
        *until = (*until).max(now + span);
    }
}

/// It lasts as long as the holds of one transaction.
pub(super) struct Oversight {
    pub title: Title,
    engine: Engine,
    role: Arc<str>,
    since: Instant,
    limit: Duration,
    was_awaited: Arc<AtomicBool>,
    _watch: Task<()>,
}

impl Oversight {
    pub fn start(
        engine: &Engine,
        (role, title): (Arc<str>, Title),
        token: u64,
        session: Canceller,
    ) -> Self {
        let (runtime, settings) = (engine.runtime(), engine.settings());
        let limit = match title {
            Title::Lent => settings.lent_hold_limit,
            _ => settings.inserter_hold_limit,
        };
        let (engine, was_awaited) = (engine.clone(), Arc::<AtomicBool>::default());
        let watch = expel_when_awaited(engine.clone(), token, limit, was_awaited.clone(), session);
        let _watch = runtime.spawn_owned(watch);
        Self { title, since: runtime.now(), engine, role, limit, was_awaited, _watch }
    }
}

impl Drop for Oversight {
    fn drop(&mut self) {
        // Every large upload ends with a hold, so an inserter rests only after one that was long and in the way.
        if self.title == Title::Lent || self.was_awaited.load(Ordering::Relaxed) {
            let now = self.engine.runtime().now();
            let held = (now - self.since).min(self.limit);
            self.engine.rests().add(self.role.clone(), now, held * REST_PER_HOLD);
        }
    }
}

async fn expel_when_awaited(
    engine: Engine,
    token: u64,
    limit: Duration,
    was_awaited: Arc<AtomicBool>,
    session: Canceller,
) {
    let (runtime, short) = (engine.runtime(), engine.settings().lent_hold_limit);
    let end = runtime.now() + limit;
    runtime.sleep(short).await;
    loop {
        if is_hold_awaited(&engine, token).await {
            was_awaited.store(true, Ordering::Relaxed);
            if runtime.now() >= end {
                break;
            }
        }
        runtime.sleep(short / LOOKS_PER_LIMIT).await;
    }
    runtime.probe("sql: ended a role's session that kept writers waiting");
    session.expel();
}
