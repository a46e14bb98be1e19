//! Creating, extending, truncating and deleting files.

use std::ops::Range;
use std::sync::Arc;

use conclave_cluster::DiskState;
use conclave_disk::Priority;
use conclave_runtime::Bug;
use conclave_types::{BLOCK_SIZE, Epoch, codec};
use futures::future::{BoxFuture, OptionFuture};

use super::{Control, persist};
use crate::headroom::leave_headroom;
use crate::metadata::catalog::{Catalog, NewExtents, Record, RequestId};
use crate::metadata::map::{FileId, Kind, Options, Run};
use crate::metadata::sums;
use crate::mirror::{Payload, Put};
use crate::protocol::{FileChange, FileState, MemberRequest};
use crate::{Error, File, FileMap, Purpose};

const NAME_LENGTH_MAX: usize = 255;

impl FileChange {
    fn can_wait(self) -> bool {
        let (Self::Create { purpose, .. } | Self::Extend { purpose, .. }) = self else {
            return false;
        };
        purpose == Purpose::Tidying
    }
}

impl Control {
    /// Makes `change` unless `request` has made it already, and sees it through.
    pub async fn change(
        self: &Arc<Self>,
        request: RequestId,
        name: &str,
        change: FileChange,
    ) -> Result<FileState, Error> {
        let file = match self.catalog.read(|catalog| catalog.receipt(request)) {
            Some(file) => {
                self.node.runtime.probe("storage: a request had taken effect before the takeover");
                file
            }
            None => self.make_change(request, name, change).await?,
        };
        if matches!(change, FileChange::Truncate { .. } | FileChange::Delete) {
            self.after_quarantine(file).await;
        }
        // A disk rolled back to before the record must not pass for one that has the whole log.
        self.node.stamps.raise().await?;
        self.node.runtime.probe("storage: step done");
        Ok(self.find_id(file))
    }

    async fn make_change(
        self: &Arc<Self>,
        request: RequestId,
        name: &str,
        change: FileChange,
    ) -> Result<FileId, Error> {
        self.node.runtime.probe("storage: step asked");
        // A file in quarantine waits, but without keeping other files waiting.
        let (_changing, file) = loop {
            let tidying = OptionFuture::from(change.can_wait().then(|| self.tidying.lock())).await;
            let next = self.next_change.lock().await;
            let changing = (self.changing.lock().await, next, tidying);
            let file = self.catalog.read(|catalog| catalog.named(name).cloned());
            match &file {
                Some(file) if self.catalog.read(|catalog| catalog.is_shrinking(file.id)) => {
                    drop(changing);
                    self.after_quarantine(file.id).await;
                }
                // Some member may still read the old copies, which shrinking would stop writing.
                Some(file)
                    if file.is_switching() && !matches!(change, FileChange::Extend { .. }) =>
                {
                    drop(changing);
                    let is_over =
                        |it: &Catalog| it.file(file.id).is_none_or(|it| !it.is_switching());
                    self.catalog.wait_for(|catalog| is_over(catalog).then_some(())).await;
                }
                _ => break (changing, file),
            }
        };
        match (change, file) {
            (FileChange::Create { size, options, purpose }, None) => {
                self.create(request, name, size, (options, purpose)).await
            }
            (FileChange::Create { .. }, Some(_)) => Err(Error::AlreadyExists(name.to_owned())),
            (_, None) => Err(Error::NotFound(name.to_owned())),
            (FileChange::Extend { size, purpose }, Some(file)) => {
                check_size(name, file.options, size)?;
                if size < file.size {
                    return Err(Error::WouldShrink { name: name.to_owned(), size: file.size });
                }
                let began_in = self.zero_tails_for_resyncs(&file).await?;
                let mut extents = self.allocate(file.size..size, file.options, 0, purpose).await?;
                // A disk that has returned in between has missed the first zeros.
                extents.zeroing.began_in = began_in;
                self.commit(Record::Extend { request, file: file.id, size, extents }).await?;
                self.node.tell_all(
                    &self.node.disks.view()?,
                    MemberRequest::Grown(self.find_id(file.id)),
                );
                Ok(file.id)
            }
            (FileChange::Truncate { size }, Some(file)) => {
                check_size(name, file.options, size)?;
                if size > file.size {
                    return Err(Error::WouldGrow { name: name.to_owned(), size: file.size });
                }
                self.shrink(file.id, Record::Truncate { request, file: file.id, size }).await
            }
            (FileChange::Delete, Some(file)) => {
                self.shrink(file.id, Record::Delete { request, file: file.id }).await
            }
        }
    }

    async fn create(
        &self,
        request: RequestId,
        name: &str,
        size: u64,
        (options, purpose): (Options, Purpose),
    ) -> Result<FileId, Error> {
        check_name(name, options.kind)?;
        check_size(name, options, size)?;
        if !(2..=3).contains(&options.copies) {
            return Err(Error::BadCopies(options.copies));
        }
        let extents = self.allocate(0..size, options, name.len(), purpose).await?;
        self.commit(Record::Create { request, name: name.to_owned(), options, size, extents })
            .await?;
        Ok(self.catalog.read(|catalog| catalog.named(name).expect("it was just made").id))
    }

    /// A resync takes all that a file has gained since the disk's return for zeroed there (`metadata::tenure`).
    /// But the disk may have missed the truncation that cleared the tails of a plain file and of its checksums.
    /// Returns the epoch since which a disk must have been back to have all that. The caller must hold `changing`, so that `file` stays as it is.
    async fn zero_tails_for_resyncs(&self, file: &Arc<FileMap>) -> Result<Epoch, Error> {
        let (view, extent_size) = (self.node.disks.view()?, self.node.root.extent_size);
        let is_resyncing = view.disks.values().any(|disk| disk.state == DiskState::Resyncing);
        let sums = self.catalog.read(|catalog| catalog.sums_of(file.id).cloned());
        let Some(sums) = sums.filter(|_| is_resyncing) else { return Ok(view.epoch) };
        let mut puts = Vec::new();
        for map in [file, &sums] {
            let end = map.size.next_multiple_of(BLOCK_SIZE as u64);
            let (index, start) = (end / extent_size, end % extent_size);
            if start > 0 {
                puts.extend(map.extents.mirrors(index).iter().map(|copy| Put {
                    disk: copy.disk,
                    offset: self.node.disks.offset(*copy, start),
                    payload: Payload::Zeros(extent_size - start),
                }));
            }
        }
        if !puts.is_empty() {
            self.node.disks.write(&puts, Priority::Read).await?;
        }
        // This growth will speak for the whole last extent, so it must not clear a disk that missed an earlier one.
        let mut resyncing = view.disks.iter().filter(|(_, it)| it.state == DiskState::Resyncing);
        let last = file.size / extent_size;
        let stays_foreign = !file.size.is_multiple_of(extent_size)
            && resyncing.any(|(&id, disk)| file.tenure.may_be_foreign(last, (id, disk)));
        Ok(if stays_foreign { Epoch::default() } else { view.epoch })
    }

    /// Finds and zeroes the extents for a file's new `bytes`. They stay free until a record says otherwise, so
    /// a crash leaves nothing to undo. The catalog must have room for them, and for `name_length` more.
    async fn allocate(
        &self,
        bytes: Range<u64>,
        Options { copies, kind, .. }: Options,
        name_length: usize,
        purpose: Purpose,
    ) -> Result<NewExtents, Error> {
        let geometry = self.geometry_to_fill()?;
        let gained = |old: u64, new: u64| {
            new.div_ceil(geometry.extent_size) - old.div_ceil(geometry.extent_size)
        };
        let data_count = gained(bytes.start, bytes.end);
        let sums_count = match kind {
            Kind::Plain => gained(sums::size_for(bytes.start), sums::size_for(bytes.end)),
            Kind::Database => 0,
        };
        let sums_copies = copies.max(self.node.disks.view()?.log_copies);
        let mut extents = self.catalog.read(|catalog| {
            let data = catalog.space().plan(&geometry, data_count, copies)?;
            let mut extents = NewExtents { data, sums_copies, ..NewExtents::default() };
            if sums_count > 0 {
                let mut left = catalog.space().clone();
                left.take(&extents.data.runs_from(0)).expect("they were free");
                extents.sums = left.plan(&geometry, sums_count, sums_copies)?;
            }
            leave_headroom(catalog, &geometry, (data_count + sums_count, copies), purpose)?;
            let needed = codec::encode(&(catalog.contents(), &extents)).len() + name_length;
            if needed <= self.contents_limit { Ok(extents) } else { Err(Error::MetadataFull) }
        })?;
        let zeros = |Run { disk, extents }| Put {
            disk,
            offset: u64::from(extents.start) * geometry.extent_size,
            payload: Payload::Zeros(extents.len() as u64 * geometry.extent_size),
        };
        let runs = [&extents.data, &extents.sums].into_iter().flat_map(|it| it.runs_from(0));
        let puts: Vec<Put> = runs.map(zeros).collect();
        extents.zeroing.began_in = self.node.disks.view()?.epoch;
        if !puts.is_empty() {
            self.node.disks.write(&puts, Priority::Read).await?;
            self.node.runtime.probe("storage: step zeroed");
        }
        // A disk rolled back to before the zeros would show another file's data, or what was cut off.
        if !puts.is_empty() || kind == Kind::Plain && !bytes.is_empty() {
            extents.zeroing.stamp = self.node.stamps.raise().await?;
        }
        Ok(extents)
    }

    async fn shrink(self: &Arc<Self>, file: FileId, record: Record) -> Result<FileId, Error> {
        self.commit(record).await?;
        self.spawn(self.clone().end_quarantine(file));
        Ok(file)
    }

    pub(super) async fn after_quarantine(&self, file: FileId) {
        let ended = |catalog: &Catalog| (!catalog.is_shrinking(file)).then_some(());
        self.catalog.wait_for(ended).await;
    }

    /// Frees what `file` has lost, once no member can write there.
    pub(super) fn end_quarantine(
        self: Arc<Self>,
        file: FileId,
    ) -> BoxFuture<'static, Result<(), Error>> {
        // Boxed, since the checksums of a plain file have a quarantine within the file's.
        Box::pin(self.drain_and_release(file))
    }

    async fn drain_and_release(self: Arc<Self>, file: FileId) -> Result<(), Error> {
        let node = &self.node;
        // A member admitted after this view can only be given the shorter map.
        let (view, news) = (node.disks.view()?, MemberRequest::Remapped(self.find_id(file)));
        if node.runtime.planted(Bug::NoQuarantine) {
            node.tell_all(&view, news);
        } else {
            node.ask_all::<()>(&view, news).await?;
        }
        node.runtime.probe("storage: step members told");
        let state = self.find_id(file);
        let size = state.map.as_ref().map(|map| map.size);
        let has_tail = |map: &Arc<FileMap>| {
            !map.size.is_multiple_of(node.root.extent_size)
                || map.options.kind == Kind::Plain && map.size > 0
        };
        if state.map.as_ref().is_some_and(has_tail) {
            let file = File::from_state(node, state).await?;
            persist(node, || file.clear_tail()).await?;
            node.stamps.raise().await?;
        }
        self.shrink_sums(file, size).await?;
        node.runtime.probe("storage: step ready to release");
        self.commit(Record::Release { file }).await
    }

    /// Fits the checksums of `file`, if it has any, to its `size`. It is in quarantine, so this is
    /// done again after a takeover, and before it can grow.
    async fn shrink_sums(self: &Arc<Self>, file: FileId, size: Option<u64>) -> Result<(), Error> {
        let sums = self.catalog.read(|catalog| catalog.sums_of(file).cloned());
        let change = match (&sums, size.map(sums::size_for)) {
            (Some(_), None) => Some(FileChange::Delete),
            (Some(sums), Some(size)) if size < sums.size => Some(FileChange::Truncate { size }),
            _ => None,
        };
        if let Some(change) = change {
            let request = self.node.open_request();
            self.make_change(request.id, &sums::name_for(file), change).await?;
        }
        if sums.is_some() {
            self.after_quarantine(file.next()).await;
        }
        Ok(())
    }
}

/// Only database files may have a '/' in their names, so no other file can take one that they need.
fn check_name(name: &str, kind: Kind) -> Result<(), Error> {
    let allowed = |byte: u8| {
        byte.is_ascii_alphanumeric()
            || b"._-".contains(&byte)
            || (byte == b'/' && kind == Kind::Database)
    };
    let valid = (1..=NAME_LENGTH_MAX).contains(&name.len()) && name.bytes().all(allowed);
    if valid && name != "." && name != ".." { Ok(()) } else { Err(Error::BadName(name.to_owned())) }
}

fn check_size(name: &str, options: Options, size: u64) -> Result<(), Error> {
    if options.kind == Kind::Database && !size.is_multiple_of(BLOCK_SIZE as u64) {
        return Err(Error::Unaligned(name.to_owned()));
    }
    Ok(())
}
