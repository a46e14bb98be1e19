//! Follows the queue of notifications for a listener that is in a transaction, or slow.
//!
//! All channels share that queue, and it is trimmed. A scout keeps what is for its listener, so that no traffic on other
//! channels can cost it any. It only stands in for reads of the queue: without one, the listener finds out what it has lost.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use conclave_execute::notify::{self, Notifications, Stretch};
use conclave_execute::{Engine, WeakEngine};
use conclave_plan::memory::Charge;
use conclave_plan::stop::Flow;
use conclave_runtime::Task;
use parking_lot::Mutex;

const INTERVAL: Duration = Duration::from_millis(100);
/// It leaves so short a way to the listener.
const NEAR_BYTES: u64 = 256 << 10;
/// Enough to read faster than anybody can commit.
const BATCHES_AT_ONCE: u64 = 16;
/// With more than this for its listener it gives up, until that has heard some.
const KEPT_BYTES_MAX: usize = 1 << 20;
/// Even the shortest notifications of so many are no more than that.
const BATCHES_FOR_A_STUCK_LISTENER: u64 = 2;

/// With the positions from which they are listened to.
type Channels = Arc<BTreeMap<String, u64>>;

pub(crate) struct Scout {
    /// A session outlives its engine, and must not keep that one's cache.
    engine: WeakEngine,
    finds: Arc<Mutex<Finds>>,
    _task: Task<()>,
}

/// How it has fared since the scout's last look.
#[derive(Default)]
pub(crate) enum Listener {
    #[default]
    Away,
    /// It has been at the end of the queue.
    Abreast,
    /// Reading takes longer than its client may wait.
    Stuck,
}

/// All that the queue has for the `channels` from one position until another.
#[derive(Default)]
struct Finds {
    channels: Channels,
    from: u64,
    until: u64,
    rows: VecDeque<(u64, Notifications)>,
    memory: Charge,
    listener: Listener,
    has_given_up: bool,
}

fn size_of_row(row: &Notifications) -> usize {
    let texts = row.sent.iter().map(|it| size_of_val(it) + it.0.len() + it.1.len());
    size_of::<(u64, Notifications)>() + texts.sum::<usize>()
}

impl Scout {
    /// Has the scout, which may be new, look for the `channels` from `start` on.
    pub fn sent<'a>(
        scout: &'a mut Option<Self>,
        engine: &Engine,
        channels: &Channels,
        start: u64,
    ) -> &'a Self {
        let earlier = scout.take_if(|it| !it.engine.upgrade().is_some_and(|it| it.is(engine)));
        let scout = scout.get_or_insert_with(|| {
            let finds = earlier.map(|it| it.finds).unwrap_or_default();
            let _task = engine.runtime().spawn_owned(keep_looking(engine.clone(), finds.clone()));
            Self { engine: engine.downgrade(), finds, _task }
        });
        scout.finds.lock().narrow(engine, channels, start);
        scout
    }

    /// Like [`notify::read`], if it has been further than the listener.
    pub fn finds(&self) -> Option<Stretch> {
        let Finds { from, until, rows, .. } = &*self.finds.lock();
        (from < until).then(|| (rows.iter().cloned().collect(), *until))
    }

    pub fn tell(&self, listener: Listener) {
        self.finds.lock().listener = listener;
    }
}

impl Finds {
    fn narrow(&mut self, engine: &Engine, channels: &Channels, start: u64) {
        let is_covered = |(channel, &since): (&String, &u64)| {
            since >= self.until || self.channels.get(channel).is_some_and(|&it| it <= since)
        };
        let are_covered = Arc::ptr_eq(channels, &self.channels) || channels.iter().all(is_covered);
        if start < self.from || !are_covered {
            *self = Self::default();
        }
        self.has_given_up &= start == self.from;
        (self.channels, self.from, self.until) = (channels.clone(), start, self.until.max(start));
        let heard = std::iter::from_fn(|| self.rows.pop_front_if(|it| it.0 < start));
        let bytes: usize = heard.map(|it| size_of_row(&it.1)).sum();
        _ = self.memory.resize(self.memory.used() - bytes, engine);
        self.rows.shrink_to(4 * self.rows.len());
    }

    fn give_up(&mut self) {
        (self.until, self.has_given_up) = (self.from, true);
        (self.rows, self.memory) = Default::default();
    }

    /// Returns false, and leaves them, if it has no room.
    fn add(&mut self, engine: &Engine, (mut rows, next): Stretch) -> bool {
        rows.retain_mut(|(position, row)| {
            row.sent.retain(|(channel, _)| self.channels.contains_key(channel));
            row.sent.shrink_to_fit();
            *position >= self.until && !row.sent.is_empty()
        });
        let before = self.memory.used();
        let bytes = before + rows.iter().map(|it| size_of_row(&it.1)).sum::<usize>();
        if bytes > KEPT_BYTES_MAX {
            self.give_up();
            return false;
        } else if self.memory.resize(bytes, engine).is_err() {
            _ = self.memory.resize(before, engine);
            return false;
        }
        self.rows.extend(rows);
        self.until = self.until.max(next);
        true
    }
}

async fn keep_looking(engine: Engine, finds: Arc<Mutex<Finds>>) {
    loop {
        engine.runtime().sleep(INTERVAL).await;
        let listener = std::mem::take(&mut finds.lock().listener);
        let manner = match listener {
            Listener::Stuck => (1, BATCHES_FOR_A_STUCK_LISTENER),
            Listener::Away if !finds.lock().has_given_up => (NEAR_BYTES, BATCHES_AT_ONCE),
            _ => continue,
        };
        // The listener meets any error that lasts.
        _ = Box::pin(catch_up(&engine, &finds, manner)).await;
    }
}

async fn catch_up(engine: &Engine, finds: &Mutex<Finds>, (near, batches): (u64, u64)) -> Flow<()> {
    let mut end = 0;
    loop {
        let place = |finds: &Finds| (finds.channels.clone(), finds.until);
        let (channels, start) = place(&finds.lock());
        if end < start + near {
            end = notify::end_of_queue(engine).await?;
        }
        if end < start + near {
            return Ok(());
        }
        let read = notify::read(engine, &channels, (start, end), batches).await?;
        engine.runtime().probe("sql: a scout read notifications ahead of its listener");
        let mut finds = finds.lock();
        if finds.channels != channels || finds.until < start || !finds.add(engine, read) {
            return Ok(());
        }
    }
}
