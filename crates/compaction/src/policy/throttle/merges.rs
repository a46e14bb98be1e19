//! Keeping the runs shallow enough for flushes to go on.
//!
//! Merges end in large steps and on other members, so their speed cannot be read off as that of a flush can. Instead each
//! layer too many takes a part off the rate at which the trouble began, and the depth settles where the merges keep up.

use std::collections::BTreeMap;
use std::time::Duration;

use conclave_runtime::Instant;
use conclave_transaction::TreeId;

use super::{Load, Share, ThrottleLimit, Tick};
use crate::Settings;
use crate::policy::TreeLoad;

/// Work is held back from this part of `Settings::depth_max` on, which no size of tree needs.
const SHARE_OF_DEPTH: f64 = 0.75;
/// What each further layer leaves of the rate.
const SHARE_PER_LAYER: f64 = 0.7;
/// The rate follows a step of the depth within about this time.
const SMOOTHING: Duration = Duration::from_secs(2);
/// Merges of which none has ended for so long are not merely slow, and holding work back would not help them.
const PATIENCE: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(super) struct MergeDebt {
    /// The trees that are too deep, as they last were, and since when no merge of theirs has ended.
    deep: BTreeMap<TreeId, (TreeLoad, Instant)>,
    excess_layers: f64,
    /// Calls a second, when the trouble began.
    free_rate: f64,
}

/// Of the trees that grow here, and whose merges are slow.
#[derive(Default)]
pub(super) struct DeepTrees {
    /// The most that any has. What waits in its leaves for a flush counts too.
    pub excess_layers: f64,
    pub stop_flushes: bool,
}

impl MergeDebt {
    pub fn deep_trees(
        &mut self,
        Tick { now, .. }: Tick,
        load: &Load,
        gain_of: &dyn Fn(TreeId) -> Option<u64>,
        settings: &Settings,
    ) -> DeepTrees {
        let (allowed, mut all) = (settings.depth_max as f64 * SHARE_OF_DEPTH, DeepTrees::default());
        let earlier = std::mem::take(&mut self.deep);
        // These merges wait for space or for a disk, and not for their turn.
        let are_blocked = |tree: &TreeLoad| load.space.is_tight || tree.spared_depth.is_some();
        for (&id, tree) in &load.trees {
            if tree.depth as f64 <= allowed || are_blocked(tree) {
                continue;
            }
            let since = (earlier.get(&id))
                .filter(|(then, _)| tree.depth >= then.depth && tree.debt_bytes >= then.debt_bytes)
                .map_or(now, |&(_, since)| since);
            self.deep.insert(id, (*tree, since));
            if let Some(gain) = gain_of(id).filter(|_| now - since < PATIENCE && (load.is_own)(id))
            {
                let layers = tree.depth as f64 + gain as f64 / settings.delta_bytes as f64;
                all.excess_layers = all.excess_layers.max(layers - allowed);
                all.stop_flushes |= tree.is_too_deep(settings);
            }
        }
        all
    }

    /// So many `calls` begin each second.
    pub fn share(&mut self, tick: Tick, excess_layers: f64, calls: f64) -> Option<Share> {
        let weight = tick.elapsed.div_duration_f64(SMOOTHING).min(1.0);
        self.excess_layers += (excess_layers - self.excess_layers) * weight;
        if self.excess_layers < 0.1 {
            self.free_rate = calls;
            return None;
        }
        let allowed = self.free_rate * SHARE_PER_LAYER.powf(self.excess_layers);
        Some((allowed / calls.max(1.0), ThrottleLimit::MergeRate))
    }
}
