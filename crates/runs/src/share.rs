//! The part of a tree's keys that one member reads for all.

use std::sync::Arc;

use conclave_types::{KeyBuffer, KeyRange};

use crate::{Levels, Run};

/// The filters of other members' keys spare only a message. They get the memory that no others want.
pub(crate) const WEIGHT_OF_FOREIGN_KEYS: f64 = 1.0 / 1024.0;

impl Levels {
    /// Has the filters of the runs that overlap `keys` kept before those of the other runs. Without any, all count alike.
    pub fn set_own_keys(&self, keys: Option<KeyRange>) {
        *self.demand.own_keys.lock() = keys;
    }

    /// Ascending keys that cut the largest layer into `count` parts of similar size, as far as memory shows.
    pub fn borders(&self, count: usize) -> Vec<KeyBuffer> {
        let blocks = |layer: &[Arc<Run>]| layer.iter().map(|run| run.meta().blocks).sum::<u64>();
        let Some(layer) = self.layers.iter().max_by_key(|it| blocks(it)) else { return Vec::new() };
        let (total, mut passed, mut borders) = (blocks(layer), 0, Vec::new());
        let mut places = (1..count as u64).map(|part| total * part / count as u64).peekable();
        for run in layer.iter() {
            while let Some(place) = places.next_if(|&it| it < passed + run.meta().blocks) {
                borders.push(run.key_before(place - passed).clone());
            }
            passed += run.meta().blocks;
        }
        borders
    }

    /// The layers, each cut into the runs that overlap this member's keys and the others, with the weight of their filters.
    pub(crate) fn weighed_layers(&self) -> Vec<(Vec<Arc<Run>>, f64)> {
        let (keys, mut parts) = (self.demand.own_keys.lock().clone(), Vec::new());
        for layer in &self.layers {
            let is_own =
                |run: &Arc<Run>| keys.as_ref().is_none_or(|keys| keys.overlaps(&run.meta().keys));
            let (own, foreign): (Vec<_>, _) = layer.iter().cloned().partition(is_own);
            parts.extend([(own, 1.0), (foreign, WEIGHT_OF_FOREIGN_KEYS)]);
        }
        parts.retain(|(runs, _)| !runs.is_empty());
        parts
    }
}
