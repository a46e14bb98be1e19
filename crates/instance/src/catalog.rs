//! Whether an incarnation can read the SQL catalog, without which it can answer no statement.
//!
//! One that cannot is not ready. It stays a member all the same, since only a member can repair the
//! catalog's pages, or take back the disk that has them.

use std::time::Duration;

use conclave_runtime::{Runtime, Watched};
use conclave_session::Engine;

const RETRY_PAUSE: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum CatalogState {
    Loading,
    Loaded,
    /// With the reason. It is tried again.
    Unreadable(String),
}

impl CatalogState {
    pub fn error(self) -> Option<String> {
        if let Self::Unreadable(why) = self { Some(why) } else { None }
    }
}

pub(crate) fn load(runtime: &Runtime, engine: &Engine) -> Watched<CatalogState> {
    let state = Watched::new(CatalogState::Loading);
    let (clock, engine, told) = (runtime.clone(), engine.clone(), state.clone());
    runtime.spawn(async move {
        while let Err(stop) = engine.current_catalog().await {
            let why = stop.into_error().message.clone();
            let now = CatalogState::Unreadable(why.clone());
            if told.get() != now {
                tracing::warn!(why, "the catalog cannot be read");
                told.set(now);
            }
            clock.sleep(RETRY_PAUSE).await;
        }
        told.set(CatalogState::Loaded);
    });
    state
}
