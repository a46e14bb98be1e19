//! What every part of this crate is given: who it is, its clock and tasks, and where it reports.

use std::sync::Arc;
use std::time::Duration;

use conclave_cluster::{Job, Membership, Need};
use conclave_runtime::Runtime;
use conclave_types::Member;

use crate::error::Error;
use crate::event::{Event, Observation};
use crate::settings::Settings;
use crate::statistics::Counters;

/// The pause before a log that could not be read is tried again.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Nothing in it changes but what is reported, so no part can steer another through it.
#[derive(Clone)]
pub(crate) struct Context {
    pub runtime: Runtime,
    pub settings: Settings,
    pub me: Member,
    pub membership: Membership,
    pub counters: Arc<Counters>,
    /// How this member fares with its part in each.
    pub recovery: Job,
    pub checkpoint: Job,
}

impl Context {
    pub fn new(runtime: &Runtime, membership: &Membership, settings: Settings) -> Self {
        let (runtime, membership) = (runtime.clone(), membership.clone());
        let (counters, recovery, checkpoint) = Default::default();
        Self { runtime, settings, me: membership.me(), membership, counters, recovery, checkpoint }
    }

    /// Starts a task that ends quietly on eviction. The layers below ride out every other failure, but for
    /// damaged metadata. The member then leaves, and its next life is refused with the way out.
    pub fn spawn(&self, task: impl Future<Output = Result<(), Error>> + Send + 'static) {
        let membership = self.membership.clone();
        self.runtime.spawn(async move {
            match task.await {
                Ok(()) | Err(Error::Evicted) => {}
                Err(error @ Error::DamagedMetadata(_)) => {
                    tracing::error!(%error, "the page cache cannot go on");
                    membership.leave().await;
                }
                Err(error) => panic!("the page cache cannot go on: {error}"),
            }
        });
    }

    pub async fn unless_blocked<T>(
        &self,
        work: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let result = self.runtime.timeout(self.settings.blocked_limit, work).await;
        result.unwrap_or(Err(Error::Unavailable))
    }

    /// Without its redo no lost page can be served, so there is nothing to do but wait for it.
    pub async fn persist<T, F: Future<Output = Result<T, conclave_redo::Error>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> Result<T, Error> {
        // The block may be on a vote disk that is away, which keeps its vote for as long as this lives.
        let mut _waiting = None;
        loop {
            match attempt().await.map_err(Error::from) {
                Err(Error::Evicted) => return Err(Error::Evicted),
                Err(error) => tracing::error!(%error, "recovery cannot use a log, and will retry"),
                Ok(value) => return Ok(value),
            }
            let view = self.membership.view();
            let away = Vec::from_iter(view.disks_away().filter(|disk| view.disks[disk].vote));
            _waiting = (!away.is_empty()).then(|| self.membership.note_wait(Need::SoundLog, away));
            self.runtime.sleep(RETRY_PAUSE).await;
        }
    }

    pub fn observe(&self, event: impl FnOnce() -> Event) {
        self.runtime.observe(|| Observation { member: self.me, event: event() });
    }
}
