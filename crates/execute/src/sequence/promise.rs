//! A pending `setval` whose answer has left outlives a transaction that is lost, as it does a rollback.
//!
//! Nothing then confirms the run, and its holds and locks may be gone. So the sequence only ever moves onwards:
//! no value up to the new place is given any more, and none is given again.

use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use conclave_plan::configuration::Configuration;
use conclave_runtime::Watched;
use conclave_transaction::TreeId;

use super::place::{Place, skip_to};
use crate::Engine;
use crate::work::Work;

/// How long a client's error waits for them. They are kept all the same after that.
const WAIT_MAX: Duration = Duration::from_secs(2);

/// The places that the client has been told of. They are stored when this is dropped.
pub(crate) struct Promises {
    engine: Engine,
    configuration: Arc<Configuration>,
    places: Vec<(TreeId, Place)>,
    is_kept: Watched<bool>,
}

impl Drop for Promises {
    fn drop(&mut self) {
        let (engine, configuration) = (self.engine.clone(), self.configuration.clone());
        let (places, is_kept) = (take(&mut self.places), self.is_kept.clone());
        if places.is_empty() {
            return;
        }
        self.engine.runtime().spawn(async move {
            for (tree, place) in places {
                if let Err(stop) = skip_to(&engine, configuration.clone(), tree, place).await {
                    tracing::warn!(error = %stop.into_error(), "a setval was lost with its transaction");
                }
            }
            is_kept.set(true);
        });
    }
}

impl Work {
    /// For answers that leave without a commit.
    pub fn make_promises(&mut self, engine: &Engine) {
        self.drop_promises();
        if self.has_pending_setval() {
            self.tape.promises = Some(Box::new(Promises {
                engine: engine.clone(),
                configuration: self.initial_configuration().clone(),
                places: self.pending_places(),
                is_kept: Watched::default(),
            }));
        }
    }

    /// For a transaction whose commit or confirmed rollback has stored its places.
    pub fn drop_promises(&mut self) {
        if let Some(mut promises) = self.tape.promises.take() {
            promises.places.clear();
        }
    }

    /// For a transaction that is lost, before its client hears of that.
    pub async fn keep_promises(&mut self, engine: &Engine) {
        if let Some(is_kept) = self.tape.promises.take().map(|it| it.is_kept.clone()) {
            _ = engine.runtime().timeout(WAIT_MAX, is_kept.wait_until(|&it| it)).await;
        }
    }
}
