//! Reading one copy and writing all of them, for as long as it takes.
//!
//! Nothing here times out. A request to a dead disk ends when the disk is taken offline, which
//! closes its client; it is then tried again by the new routes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use conclave_cluster::Change;
use conclave_disk::{
    DataClient, Error as DiskError, Pending, Priority, TRANSFER_MAX, WHOLE_BATCH_BLOCKS,
};
use conclave_runtime::{Bug, Durability};
use conclave_types::{BLOCK_SIZE, DiskId};
use futures::future::join_all;
use smallvec::SmallVec;

use super::routes::Routes;
use super::tracker::TrackedWrite;
use super::{Blocks, Disks};
use crate::blocks::UNREADABLE;
use crate::metadata::absences::Absence;
use crate::metadata::map::{Location, Mirrors};
use crate::{Copies, Error};

/// How long to wait when a disk's client has no room for another request.
pub(super) const OVERLOAD_PAUSE: Duration = Duration::from_millis(5);

/// Whole blocks of one extent, no more than one request can carry.
#[derive(Clone, Debug)]
pub(crate) struct Span {
    pub mirrors: Mirrors,
    /// Copies that a move is making or giving up. They are written, and never read.
    pub shadows: Mirrors,
    /// Counts from the start of the extent.
    pub bytes: Range<u64>,
}

impl Span {
    /// Divides some `bytes` of a file: the index of each span's extent, and its bytes within that.
    pub fn cut(mut bytes: Range<u64>, extent_size: u64) -> impl Iterator<Item = (u64, Range<u64>)> {
        std::iter::from_fn(move || {
            let (index, start) = (bytes.start / extent_size, bytes.start % extent_size);
            let left = bytes.end.saturating_sub(bytes.start);
            let length = left.min(extent_size - start).min(TRANSFER_MAX as u64);
            bytes.start += length;
            (length > 0).then_some((index, start..start + length))
        })
    }

    pub fn len(&self) -> usize {
        (self.bytes.end - self.bytes.start) as usize
    }
}

/// A write to one disk.
#[derive(Clone, Debug)]
pub(crate) struct Put {
    pub disk: DiskId,
    pub offset: u64,
    pub payload: Payload,
}

#[derive(Clone, Debug)]
pub(crate) enum Payload {
    Data(Bytes),
    /// For blocks that take the place of the only ones with their contents, and so must not tear.
    Whole(Bytes),
    /// One block, so many times over.
    Repeated(Bytes, u16),
    Zeros(u64),
}

impl Put {
    fn bytes(&self) -> Range<u64> {
        match &self.payload {
            Payload::Data(data) | Payload::Whole(data) => {
                self.offset..self.offset + data.len() as u64
            }
            Payload::Repeated(block, times) => {
                self.offset..self.offset + block.len() as u64 * u64::from(*times)
            }
            Payload::Zeros(length) => self.offset..self.offset + length,
        }
    }

    pub(super) fn send(
        &self,
        client: &DataClient,
        durability: Durability,
        priority: Priority,
    ) -> Pending<()> {
        match &self.payload {
            Payload::Data(data) => client.write(self.offset, data.clone(), durability, priority),
            Payload::Whole(data) => client.write_whole(&[(self.offset, data.clone())], priority),
            Payload::Repeated(block, times) => {
                client.write_repeated(self.offset, (block.clone(), *times), durability, priority)
            }
            Payload::Zeros(length) => client.zero(self.offset, *length, priority),
        }
    }
}

/// If all of `puts` are to be written whole, their blocks in as few batches as they fit.
fn whole_batches(puts: &[Put]) -> Option<Vec<Vec<(u64, Bytes)>>> {
    let mut blocks = Vec::new();
    for put in puts {
        let Payload::Whole(data) = &put.payload else { return None };
        let block = |at| (put.offset + at as u64, data.slice(at..at + BLOCK_SIZE));
        blocks.extend((0..data.len()).step_by(BLOCK_SIZE).map(block));
    }
    Some(blocks.chunks(WHOLE_BATCH_BLOCKS).map(Vec::from).collect())
}

/// What a write has left out, on the disks that were offline. No resync of them begins while this lives.
pub(crate) struct Skipped {
    puts: Vec<(Absence, Range<u64>)>,
    _tracked: Few<TrackedWrite>,
}

impl Skipped {
    pub fn blocks(&self) -> BTreeMap<Absence, Blocks> {
        let mut blocks: BTreeMap<_, Blocks> = BTreeMap::new();
        for (absence, bytes) in &self.puts {
            blocks.entry(*absence).or_default().add(bytes.clone());
        }
        blocks
    }
}

/// Room for one write to a file without allocating.
type Few<T> = SmallVec<[T; 3]>;

impl Disks {
    /// Where on its disk byte `within` of a copy is.
    pub fn offset(&self, copy: Location, within: u64) -> u64 {
        u64::from(copy.extent) * self.grain.extent_size + within
    }

    /// The puts that write `payload` to each copy of `span`, in the order of its mirrors and shadows.
    pub fn puts<'a>(&'a self, span: &'a Span, payload: Payload) -> impl Iterator<Item = Put> + 'a {
        span.mirrors.iter().chain(&span.shadows).map(move |copy| Put {
            disk: copy.disk,
            offset: self.offset(*copy, span.bytes.start),
            payload: payload.clone(),
        })
    }

    pub(super) fn count_ios(&self, count: usize) {
        self.ios.fetch_add(count as u64, Relaxed);
    }

    /// Reads the first copy that is online, and the others for any block that it cannot read.
    pub async fn read(&self, span: &Span, priority: Priority) -> Result<Bytes, Error> {
        'again: loop {
            let routes = self.routes()?;
            for copy in &span.mirrors {
                let Some(client) = routes.online(copy.disk) else { continue };
                self.count_ios(1);
                match client.read(self.offset(*copy, span.bytes.start), span.len(), priority).await
                {
                    Ok(data) => return Ok(data),
                    Err(DiskError::Device(_)) => {
                        return Box::pin(self.piece_together(span, priority)).await;
                    }
                    Err(error) => {
                        self.runtime.probe("storage: a read had to be sent again");
                        self.before_retry(&routes, Some(error)).await?;
                        continue 'again;
                    }
                }
            }
            self.before_retry(&routes, None).await?;
        }
    }

    /// Takes each block from the first copy that can read it.
    async fn piece_together(&self, span: &Span, priority: Priority) -> Result<Bytes, Error> {
        let copies = self.read_copies(std::slice::from_ref(span), priority).await?.remove(0);
        let mut data = Vec::with_capacity(span.len());
        for index in 0..span.len() / BLOCK_SIZE {
            let readable = copies.of_block(index).find(|block| *block != UNREADABLE);
            data.extend_from_slice(readable.unwrap_or(&UNREADABLE));
        }
        Ok(data.into())
    }

    /// Reads every copy that is online, of all `spans` by the same routes.
    pub async fn read_copies(
        &self,
        spans: &[Span],
        priority: Priority,
    ) -> Result<Vec<Copies>, Error> {
        // A caller who has seen a disk come online expects its copy too.
        self.catch_up().await?;
        'again: loop {
            let routes = self.routes()?;
            let send = |span: &Span| -> Few<_> {
                let read = |copy: &Location| {
                    let (client, offset) =
                        (routes.online(copy.disk)?, self.offset(*copy, span.bytes.start));
                    self.count_ios(1);
                    Some((client, offset, client.read(offset, span.len(), priority)))
                };
                span.mirrors.iter().filter_map(read).collect()
            };
            let mut all = Vec::new();
            for (span, reads) in spans.iter().zip(spans.iter().map(send).collect::<Vec<_>>()) {
                let mut current = Vec::new();
                for (client, offset, read) in reads {
                    match self.finish_read(client, (offset, span.len()), read, priority).await {
                        Ok(copy) => current.push(copy),
                        Err(DiskError::Device(_)) => self.distrust(&routes, client),
                        Err(error) => {
                            self.before_retry(&routes, Some(error)).await?;
                            continue 'again;
                        }
                    }
                }
                if current.is_empty() {
                    return Err(Error::Unreadable);
                }
                let complete = current.len() == span.mirrors.len();
                all.push(Copies { current, complete, is_shadowed: !span.shadows.is_empty() });
            }
            return Ok(all);
        }
    }

    /// Waits for `read`, which is of these `bytes`, and lets no bad sector fail it.
    pub(super) async fn finish_read(
        &self,
        client: &DataClient,
        bytes: (u64, usize),
        read: Pending<Bytes>,
        priority: Priority,
    ) -> Result<Bytes, DiskError> {
        match read.await {
            Err(DiskError::Device(_)) => {
                Box::pin(self.read_round_bad_sectors(client, bytes, priority)).await
            }
            outcome => outcome,
        }
    }

    /// Makes all of `puts` durable on every disk that is not offline.
    pub async fn write(&self, puts: &[Put], priority: Priority) -> Result<(), Error> {
        self.write_noting_skips(puts, priority).await.map(drop)
    }

    pub async fn write_noting_skips(
        &self,
        puts: &[Put],
        priority: Priority,
    ) -> Result<Skipped, Error> {
        let _tracked = self.track(puts).await?;
        Ok(Skipped { puts: self.send(puts, priority).await?, _tracked })
    }

    /// Like [`Disks::write`], but it goes on after this member's handover.
    pub async fn write_metadata(&self, puts: &[Put], priority: Priority) -> Result<(), Error> {
        let _tracked = self.track_as(puts, true).await?;
        self.send(puts, priority).await.map(drop)
    }

    /// Like [`Disks::write`], but each disk is flushed once for many puts.
    pub async fn write_many(&self, puts: &[Put], priority: Priority) -> Result<Skipped, Error> {
        let _tracked = self.track(puts).await?;
        Ok(Skipped { puts: self.send_many(puts, priority).await?, _tracked })
    }

    /// The same, unless it is `given_up` first. It then returns false, once none of `puts` can land any more.
    pub async fn write_many_unless(
        &self,
        puts: &[Put],
        priority: Priority,
        given_up: impl Future<Output = ()>,
    ) -> Result<bool, Error> {
        let _tracked = self.track(puts).await?;
        tokio::select! {
            biased;
            sent = self.send_many(puts, priority) => return sent.map(|_| true),
            () = given_up => self.runtime.probe("storage: a write was withdrawn"),
        }
        if !self.runtime.planted(Bug("WithdrawnWritesGoOn")) {
            let (routes, disks) =
                (self.routes()?, BTreeSet::from_iter(puts.iter().map(|it| it.disk)));
            let clients = disks.into_iter().filter_map(|disk| routes.client(disk));
            join_all(Vec::from_iter(clients.map(|it| it.withdraw_abandoned(priority)))).await;
        }
        self.routes().map(|_| false)
    }

    async fn send_many(
        &self,
        puts: &[Put],
        priority: Priority,
    ) -> Result<Vec<(Absence, Range<u64>)>, Error> {
        let (mut skipped, mut puts) = (Vec::new(), puts.to_vec());
        puts.sort_by_key(|put| put.disk);
        let to_one_disk = |puts| async move {
            if self.send_and_flush(puts, priority).await? {
                return Ok(Vec::new());
            }
            self.send(puts, priority).await
        };
        // All are seen to their ends, even after an error, as the tracking must outlast them.
        for end in join_all(puts.chunk_by(|a, b| a.disk == b.disk).map(to_one_disk)).await {
            skipped.extend(end?);
        }
        Ok(skipped)
    }

    /// Makes one attempt at one disk's puts, and returns whether they are durable. A client speaks
    /// to one boot of its disk, so its flush covers the writes that it has had answered.
    async fn send_and_flush(&self, puts: &[Put], priority: Priority) -> Result<bool, Error> {
        let routes = self.routes()?;
        let Some(client) = routes.client(puts[0].disk).filter(|_| puts.len() > 1) else {
            return Ok(false);
        };
        let is_durable = if let Some(batches) = whole_batches(puts) {
            let writes = join_all(batches.iter().map(|batch| client.write_whole(batch, priority)));
            writes.await.iter().all(Result::is_ok)
        } else {
            let writes =
                join_all(puts.iter().map(|put| put.send(client, Durability::Volatile, priority)));
            writes.await.iter().all(Result::is_ok) && client.flush(priority).await.is_ok()
        };
        Ok(is_durable && self.acknowledge(client).await?)
    }

    /// Like [`Disks::write`], but no step starts until the one before is durable.
    pub async fn write_in_steps(
        &self,
        steps: &[Vec<Put>],
        priority: Priority,
    ) -> Result<(), Error> {
        let _tracked = self.track(&steps.concat()).await?;
        for step in steps {
            self.send(step, priority).await?;
            self.runtime.probe("storage: step one copy written");
        }
        Ok(())
    }

    /// This comes before the look at the routes, so a resync waits for any write that skips a disk.
    async fn track(&self, puts: &[Put]) -> Result<Few<TrackedWrite>, Error> {
        self.track_as(puts, false).await
    }

    async fn track_as(&self, puts: &[Put], of_metadata: bool) -> Result<Few<TrackedWrite>, Error> {
        self.count_ios(puts.len());
        let mut tracked = Few::new();
        for put in puts {
            tracked.push(
                self.tracker(put.disk).await?.begin(&self.runtime, put.bytes(), of_metadata).await,
            );
        }
        Ok(tracked)
    }

    /// Returns what it has skipped.
    async fn send(
        &self,
        puts: &[Put],
        priority: Priority,
    ) -> Result<Vec<(Absence, Range<u64>)>, Error> {
        let mut skipped = Vec::new();
        let mut unwritten: Few<&Put> = puts.iter().collect();
        loop {
            let routes = self.routes()?;
            let mut sent = Few::new();
            for put in std::mem::take(&mut unwritten) {
                match routes.client(put.disk) {
                    Some(client) => {
                        sent.push((put, client, put.send(client, Durability::Durable, priority)));
                    }
                    None if routes.may_skip(put.disk) => {
                        let absence = Absence::of(put.disk, &routes.view).expect("it is offline");
                        skipped.push((absence, put.bytes()));
                    }
                    None => unwritten.push(put),
                }
            }
            let (mut last_error, mut written) = (None, Few::new());
            for (put, client, write) in sent {
                if let Err(error) = write.await {
                    self.report_failed_write(&routes, client, &error);
                    unwritten.push(put);
                    last_error = Some(error);
                } else {
                    written.push((put, client));
                }
            }
            written.sort_by_key(|(put, _)| put.disk);
            for of_one_disk in written.chunk_by(|one, other| one.0.disk == other.0.disk) {
                if !self.acknowledge(of_one_disk[0].1).await? {
                    unwritten.extend(of_one_disk.iter().map(|(put, _)| *put));
                }
            }
            if unwritten.is_empty() {
                return Ok(skipped);
            }
            self.runtime.probe("storage: a write waited for the routes to change");
            self.before_retry(&routes, last_error).await?;
        }
    }

    /// Waits until it is worth trying again what failed by `routes`. Most errors end with a new
    /// view: the disk is taken offline or opened afresh, or this member is evicted.
    pub(super) async fn before_retry(
        &self,
        routes: &Arc<Routes>,
        error: Option<DiskError>,
    ) -> Result<(), Error> {
        let changed = self.routes_when(|now| !Arc::ptr_eq(now, routes));
        match error {
            Some(DiskError::Overloaded) => self.runtime.sleep(OVERLOAD_PAUSE).await,
            Some(DiskError::Invalid(problem)) => panic!("a disk refused a request: {problem}"),
            // The last copy of some data is never taken offline, but may recover.
            Some(DiskError::Device(_) | DiskError::Full) => {
                self.runtime.timeout(self.settings.retry_pause, changed).await.ok().transpose()?;
            }
            _ => drop(changed.await?),
        }
        Ok(())
    }

    pub(super) fn report_failed_write(
        &self,
        routes: &Routes,
        client: &DataClient,
        error: &DiskError,
    ) {
        if matches!(error, DiskError::Device(_) | DiskError::Full | DiskError::OutOfRange { .. }) {
            let (disk, boot) = (client.disk(), client.boot());
            self.complain(routes, disk, Change::DiskFailed { disk, boot });
        }
    }

    /// For a disk that can read nothing. It is compared in full before it is read again.
    pub(super) fn distrust(&self, routes: &Routes, client: &DataClient) {
        let (disk, boot) = (client.disk(), client.boot());
        self.omissions.note(disk);
        self.complain(routes, disk, Change::Distrust { disk, boot });
    }

    /// Whether every copy of an extent that is not offline is known to be all zeros.
    pub async fn is_hole(&self, mirrors: &Mirrors) -> Result<bool, Error> {
        let routes = self.routes()?;
        let ask = |copy: &Location| {
            let (offset, length) = (self.offset(*copy, 0), self.grain.extent_size);
            Some(routes.client(copy.disk)?.holds_data(offset, length, Priority::Background))
        };
        for answer in mirrors.iter().filter_map(ask).collect::<Few<_>>() {
            if answer.await != Ok(false) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
