//! Bounds the holds that a role has on tables that it may not write itself.
//!
//! A routine or a foreign key can lend a role the right to change a table. That must not let it stop the
//! table's writers. So its session is ended if anybody waits for such a hold beyond a limit, whatever it
//! is doing then. And after each such hold the role rests, so that many short ones cannot do the same.

use std::sync::Arc;
use std::time::Duration;

use conclave_runtime::{Instant, Task};
use conclave_types::HashMap;
use parking_lot::Mutex;

use crate::activity::is_hold_awaited;
use crate::{Canceller, Engine};

/// How much longer the rest is than the hold, of which no more than the limit counts.
const REST_PER_HOLD: u32 = 4;
const LOOKS_PER_LIMIT: u32 = 4;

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
    engine: Engine,
    role: Arc<str>,
    since: Instant,
    _watch: Task<()>,
}

impl Oversight {
    pub fn start(engine: &Engine, role: Arc<str>, token: u64, session: Canceller) -> Self {
        let (runtime, engine) = (engine.runtime(), engine.clone());
        let _watch = runtime.spawn_owned(expel_when_awaited(engine.clone(), token, session));
        Self { since: runtime.now(), engine, role, _watch }
    }
}

impl Drop for Oversight {
    fn drop(&mut self) {
        let now = self.engine.runtime().now();
        let held = (now - self.since).min(self.engine.settings().lent_hold_limit);
        self.engine.rests().add(self.role.clone(), now, held * REST_PER_HOLD);
    }
}

async fn expel_when_awaited(engine: Engine, token: u64, session: Canceller) {
    let (runtime, limit) = (engine.runtime(), engine.settings().lent_hold_limit);
    runtime.sleep(limit).await;
    while !is_hold_awaited(&engine, token).await {
        runtime.sleep(limit / LOOKS_PER_LIMIT).await;
    }
    runtime.probe("sql: ended a role's session that kept writers waiting");
    session.expel();
}
