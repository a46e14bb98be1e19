//! Taking the measurements that the policy asks for, which may have to wait for pages or for the disks.

use std::collections::BTreeMap;

use conclave_transaction::{KeyRange, Result, RowAge, SettledHorizons, TreeId};
use conclave_types::BLOCK_SIZE;
use futures::{StreamExt, stream};
use tokio::sync::{Mutex, mpsc};

use crate::Compactor;
use crate::control::Event;
use crate::policy::{
    Census, CensusRequest, ExpiredRequest, ExpiredSample, LeafCounts, Sample, SampleRequest,
};

/// The pages that a flush frees stay in their file, so its runs need new space, twice, and with room to spare.
const FREE_PAGES_PER_LEAF: f64 = 8.0;

const LEAVES_SAMPLED_FOR_A_COUNT: usize = 4;
const LEAVES_SAMPLED_FOR_AGES: usize = 64;

impl Compactor {
    /// Answers each request once. The policy has at most one of each kind open, and none waits for another.
    pub(crate) async fn keep_sampling(
        self,
        mut requests: mpsc::UnboundedReceiver<SampleRequest>,
        events: mpsc::Sender<Event>,
    ) {
        let horizons = Mutex::new(SettledHorizons::default());
        let (this, horizons, events) = (&self, &horizons, &events);
        let answer = |request| async move {
            let sample = match request {
                SampleRequest::Missing(trees) => Sample::Missing(this.count_leaves(trees).await),
                SampleRequest::Scattered(trees) => {
                    Sample::Scattered(this.count_leaves(trees).await)
                }
                SampleRequest::Census(request) => {
                    Sample::Census(this.take_census(request).await.ok())
                }
                SampleRequest::Expired(request) => {
                    let horizons = &mut *horizons.lock().await;
                    Sample::Expired(this.sample_expired_rows(request, horizons).await.ok())
                }
            };
            _ = events.send(Event::Sample(sample)).await;
        };
        stream::poll_fn(|context| requests.poll_recv(context))
            .for_each_concurrent(None, answer)
            .await;
    }

    async fn count_leaves(&self, trees: Vec<TreeId>) -> LeafCounts {
        let (forest, mut leaves) = (self.database().forest(), BTreeMap::new());
        for tree in trees {
            if let Ok((_, count)) = forest.sample_leaves(tree, LEAVES_SAMPLED_FOR_A_COUNT).await {
                leaves.insert(tree, count);
            }
        }
        LeafCounts { leaves, leaves_with_space: self.leaves_with_space().await }
    }

    async fn leaves_with_space(&self) -> f64 {
        let status = self.database().forest().pages().group().status().await;
        (status.map_or(0, |it| it.free_bytes()) / BLOCK_SIZE as u64) as f64 / FREE_PAGES_PER_LEAF
    }

    async fn take_census(&self, request: CensusRequest) -> Result<Census> {
        let mut trees = Vec::new();
        for &tree in &request.trees {
            let own = self.router.own_ranges(tree);
            trees.push((tree, self.database().forest().count_leaves(tree, &own).await?));
        }
        tracing::debug!(?trees, "counted the leaves");
        let mut census = request.census(trees);
        if census.is_crowded && !self.is_crowded_by_waste().await {
            census.leaves_with_space = Some(self.leaves_with_space().await);
        }
        Ok(census)
    }

    async fn sample_expired_rows(
        &self,
        request: ExpiredRequest,
        horizons: &mut SettledHorizons,
    ) -> Result<Vec<ExpiredSample>> {
        horizons.advance(self.database()).await?;
        let mut risen = Vec::from_iter(horizons.iter());
        risen.retain(|&(tree, horizon)| {
            horizon > RowAge::OLDEST
                && request.asks_for(tree)
                && !self.router.own_ranges(tree).is_empty()
        });
        let mut samples = Vec::new();
        for (tree, horizon) in risen {
            let bytes = match request.sampled.get(&tree) == Some(&horizon) {
                true => None,
                // A tree may have been dropped.
                false => self.expired_bytes_in_leaves(tree, horizon).await.ok(),
            };
            samples.push(ExpiredSample { tree, horizon, bytes });
        }
        Ok(samples)
    }

    /// Roughly.
    async fn expired_bytes_in_leaves(&self, tree: TreeId, horizon: RowAge) -> Result<u64> {
        let forest = self.database().forest();
        let (sample, count) = forest.sample_leaves(tree, LEAVES_SAMPLED_FOR_AGES).await?;
        let mut bytes = 0;
        for copy in &sample {
            let leaf = copy.leaf();
            let expired = leaf.range(&KeyRange::all().low, None).filter(|it| horizon.retires(it.1));
            bytes += expired.map(|(key, stored)| key.len() + stored.len()).sum::<usize>();
        }
        Ok((bytes as f64 * count / sample.len().max(1) as f64) as u64)
    }
}
