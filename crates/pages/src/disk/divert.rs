//! Choosing where a batch of pages goes: to the data file, or past a slow pair to the off-load files.
//!
//! A write that a slow pair has not finished is withdrawn, which empties that pair's links, but takes a few round trips to it. Until
//! then it is a *straggler*, and pins its pages: they stay with this owner, and all their writes are off-loaded. So it lands
//! on no newer one (invariant 3).

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use conclave_runtime::Bug;
use conclave_storage::Priority;
use conclave_types::BLOCK_SIZE;
use futures::FutureExt;
use futures::future::join_all;
use tokio::sync::oneshot;

use super::PageWriter;
use crate::error::Error;
use crate::event::Event;
use crate::file::{join_neighbours, offset_of};
use crate::offload::LOOK_INTERVAL;
use crate::page::PageId;

/// The part of a batch that lies in one extent.
struct Part<'a> {
    pages: &'a [PageId],
    writes: Vec<(u64, Bytes)>,
}

impl PageWriter {
    /// Marks the blocks of `pages`, which are in order and being written, and puts them on every mirror of some pair.
    pub(super) async fn store(
        self: &Arc<Self>,
        pages: &[PageId],
        blocks: Vec<u8>,
        priority: Priority,
    ) -> Result<(), Error> {
        let (blocks, offload) = (Bytes::from(blocks), self.file.offload());
        let (mut by_pair, mut rest) = (BTreeMap::<_, Vec<Part>>::new(), blocks.clone());
        for pages in pages.chunk_by(|a, b| offload.extent_of(*a) == offload.extent_of(*b)) {
            let writes = join_neighbours(pages, rest.split_to(pages.len() * BLOCK_SIZE));
            let disks = self.file.storage().disks_at(offset_of(pages[0]));
            by_pair.entry(disks).or_default().push(Part { pages, writes });
        }
        let write = async {
            let writes = by_pair.values().map(|parts| self.write_to_pair(parts, priority));
            join_all(writes).await.into_iter().collect()
        };
        self.file.store_by(&blocks, write).await
    }

    async fn write_to_pair(
        self: &Arc<Self>,
        parts: &[Part<'_>],
        priority: Priority,
    ) -> Result<(), Error> {
        let (runtime, pages) = (&self.context.runtime, || parts.iter().flat_map(|it| it.pages));
        let is_slow = || self.file.is_slow_at(parts[0].pages[0]);
        // Making a file takes stamps, which must not wait behind the first attempt. If none can be made, the second has to end.
        let mut is_first = true;
        let write = 'attempts: loop {
            let is_pinned = pages().any(|&it| self.cache.find(it).is_some_and(|it| it.is_pinned()));
            if (is_pinned || is_slow()) && self.offload(parts, priority).await? {
                return Ok(());
            } else if is_pinned {
                runtime.sleep(LOOK_INTERVAL).await;
                continue;
            }
            is_first &= !is_slow();
            let writes = Vec::from_iter(parts.iter().flat_map(|it| it.writes.clone()));
            let (file, (wanted, given_up)) = (self.file.clone(), oneshot::channel::<()>());
            let write =
                async move { file.write_unless(writes, priority, given_up.map(drop)).await };
            let (mut write, mut wanted) = (runtime.spawn_owned(write), Some(wanted));
            loop {
                if let Ok(outcome) = runtime.timeout(LOOK_INTERVAL, &mut write).await {
                    match outcome.map_err(|_| Error::Evicted)?? {
                        true => return Ok(()),
                        false => continue 'attempts,
                    }
                } else if is_slow() {
                    wanted.take_if(|_| {
                        std::mem::take(&mut is_first) && self.file.offload().may_be_made()
                    });
                    if self.offload(parts, priority).await? {
                        break 'attempts write;
                    }
                }
            }
        };
        runtime.probe("pages: a write was left to straggle");
        let (writer, pages) = (self.clone(), Vec::from_iter(pages().copied()));
        self.set_pinned(&pages, true);
        self.context.spawn(async move {
            write.await.map_err(|_| Error::Evicted)??;
            writer.set_pinned(&pages, false);
            Ok(())
        });
        Ok(())
    }

    fn set_pinned(&self, pages: &[PageId], is_pinned: bool) {
        for &page in pages {
            self.context.observe(|| Event::Straggling { page, is_in_flight: is_pinned });
            if !self.context.runtime.planted(Bug("StragglerPinsNothing")) {
                self.locks.set_pinned(page, is_pinned);
            }
        }
    }

    /// Returns whether all of `parts` have been written.
    async fn offload(&self, parts: &[Part<'_>], priority: Priority) -> Result<bool, Error> {
        let offload = self.file.offload();
        let write = async |Part { pages, writes }: &Part<'_>| {
            let next = || async {
                let mut dirty = self.cache.pages_behind(self.cache.round().next()).await;
                dirty.sort_unstable();
                dirty.dedup_by_key(|page| offload.extent_of(*page));
                dirty.retain(|page| self.file.is_slow_at(*page));
                dirty
            };
            let is_done =
                offload.write((offload.extent_of(pages[0]), writes), next, priority).await?;
            self.context.counters.offloaded_pages.add(if is_done { pages.len() } else { 0 });
            Ok::<_, Error>(is_done)
        };
        let outcomes = join_all(Vec::from_iter(parts.iter().map(write))).await;
        outcomes.into_iter().try_fold(true, |all, one| Ok(all & one?))
    }
}
