//! Applying a chunk of a log to the warm spare copies.
//!
//! The changes are first sorted by partition, which keeps the order of each page's. So a partition is locked once for
//! many of them, and a busy page's changes come together.

use std::sync::Arc;

use conclave_redo::{Lsn, Records};
use futures::future::join_all;
use prefetch_index::prefetch_index;

use super::{Replica, WarmSpare};
use crate::cache::entry::{self, Change};
use crate::peers::roster::{PARTITION_COUNT, Partition};

/// Tasks that absorb one chunk, each for its own partitions.
const WORKERS_MAX: usize = 4;
const CHANGES_PER_YIELD: usize = 512;
const RECORDS_PER_YIELD: usize = 1024;
/// At most so many changes wait for memory together.
const CHANGES_AT_ONCE: usize = 24;

/// Where a change lies in its chunk.
#[derive(Clone, Copy)]
struct Place {
    partition: Partition,
    offset: u32,
    record_end: Lsn,
}

/// A chunk with its changes in the order of their partitions.
pub(super) struct Sorted {
    pub records: Records,
    places: Vec<Place>,
}

impl WarmSpare {
    pub(super) async fn absorb(
        self: &Arc<Self>,
        replica: &Arc<Replica>,
        chunk: &Arc<Sorted>,
    ) -> Option<()> {
        let workers = self.context.runtime.parallelism().div_ceil(2).min(WORKERS_MAX);
        let places = &chunk.places;
        let first_of = |worker| {
            places.partition_point(|it| it.partition.index() * workers < worker * PARTITION_COUNT)
        };
        let start = |worker| {
            let (warm_spare, replica, chunk) = (self.clone(), replica.clone(), chunk.clone());
            let own = first_of(worker)..first_of(worker + 1);
            self.context.runtime.spawn_owned(async move {
                warm_spare.absorb_all(&replica, chunk.records.buffer(), &chunk.places[own]).await
            })
        };
        self.context.counters.followed_bytes.add(chunk.records.buffer().len());
        join_all((0..workers).map(start)).await.into_iter().all(|it| it.is_ok()).then_some(())
    }

    /// A counting sort. A predecessor's records count as ending before all of the primary's.
    pub(super) async fn sort(&self, records: Records, is_primarys: bool) -> Arc<Sorted> {
        let (mut places, mut starts) = (Vec::new(), vec![0; PARTITION_COUNT]);
        for (count, (record_end, record)) in records.iter().enumerate() {
            let record_end = if is_primarys { record_end } else { Lsn::default() };
            for Change { page, encoded, .. } in entry::changes(record) {
                let offset = encoded.as_ptr().addr() - records.buffer().as_ptr().addr();
                let (partition, offset) =
                    (Partition::of(page), offset.try_into().expect("a chunk is short"));
                places.push(Place { partition, offset, record_end });
                starts[partition.index()] += 1;
            }
            if (count + 1) % RECORDS_PER_YIELD == 0 {
                self.context.runtime.yield_now().await;
            }
        }
        starts.iter_mut().fold(0, |sum, count| sum + std::mem::replace(count, sum));
        let mut sorted = places.clone();
        for place in places {
            let next = &mut starts[place.partition.index()];
            sorted[*next] = place;
            *next += 1;
        }
        Arc::new(Sorted { records, places: sorted })
    }

    async fn absorb_all(&self, replica: &Replica, buffer: &[u8], mut places: &[Place]) {
        let (mut group, mut count) = (Vec::with_capacity(CHANGES_AT_ONCE), 0);
        while let Some(&Place { partition, .. }) = places.first() {
            let alike = places
                .iter()
                .take(CHANGES_AT_ONCE)
                .take_while(|it| it.partition == partition)
                .count();
            let now;
            (now, places) = places.split_at(alike);
            places.iter().take(alike).for_each(|next| prefetch_index(buffer, next.offset as usize));
            group.clear();
            for place in now {
                let change = entry::changes(&buffer[place.offset as usize..]).next();
                group.push((change.expect("a change begins there"), place.record_end));
            }
            self.absorb_group(replica, partition, &group);
            count += alike;
            if count >= CHANGES_PER_YIELD {
                count = 0;
                self.context.runtime.yield_now().await;
            }
        }
    }

    /// Hardly any copy is in the processor's cache, so each step on the way to its bytes is taken for all before the next.
    fn absorb_group(&self, replica: &Replica, partition: Partition, group: &[(Change, Lsn)]) {
        let mut copies = replica.partition(partition);
        let mut found = [None; CHANGES_AT_ONCE];
        for ((change, _), found) in group.iter().zip(&mut found) {
            *found = copies.all.get(&change.page).filter(|_| !change.is_image).map(|it| &it.copy);
            found.inspect(|&copy| prefetch_index(std::slice::from_ref(copy), 0));
        }
        for step in self.prefetch.get().copied().unwrap_or_default() {
            for ((change, _), found) in group.iter().zip(&found) {
                if let Some(Some(copy)) = found {
                    step(copy.body(), change.bytes);
                }
            }
        }
        for &(change, end) in group {
            if copies.absorb(self.apply, change, end) {
                replica.unseeded.push(change.page);
            }
        }
    }
}
