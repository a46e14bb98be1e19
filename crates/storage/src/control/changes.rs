//! Creating, extending, truncating, reformatting and deleting files.

use std::sync::Arc;

use conclave_cluster::DiskState;
use conclave_disk::Priority;
use conclave_runtime::Bug;
use conclave_types::{BLOCK_SIZE, Epoch};
use futures::future::{BoxFuture, OptionFuture};
use tokio::sync::MutexGuard;

use super::{Control, persist};
use crate::metadata::catalog::{Catalog, NewExtents, Record, RequestId};
use crate::metadata::map::{FileId, Kind, Location, Options, Placement};
use crate::metadata::sums;
use crate::mirror::{Payload, Put};
use crate::protocol::{FileChange, FileState, MemberRequest};
use crate::{BlockFormat, Error, File, FileMap, Purpose};

const NAME_LENGTH_MAX: usize = 255;

/// The locks of one change.
pub(super) struct Turn<'a> {
    _changing: MutexGuard<'a, ()>,
    _next: MutexGuard<'a, ()>,
    _tidying: Option<MutexGuard<'a, ()>>,
}

impl Purpose {
    pub(super) fn can_wait(self) -> bool {
        matches!(self, Self::Tidying | Self::Merging)
    }
}

impl FileChange {
    fn can_wait(self) -> bool {
        matches!(self, Self::Create { purpose, .. } | Self::Extend { purpose, .. } if purpose.can_wait())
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
        let (turn, file) = self.await_turn(name, change).await;
        match (change, file) {
            (FileChange::Create { size, options, purpose }, None) => {
                self.create((request, turn), name, size, (options, purpose)).await
            }
            (FileChange::Create { .. }, Some(_)) => Err(Error::AlreadyExists(name.to_owned())),
            (_, None) => Err(Error::NotFound(name.to_owned())),
            (FileChange::Extend { size, purpose }, Some(file)) => {
                check_size(name, file.options, size)?;
                if size < file.size {
                    return Err(Error::WouldShrink { name: name.to_owned(), size: file.size });
                }
                let (_turn, zeroed) =
                    self.zero_ahead(turn, request, (&file, size, purpose)).await?;
                let file = self.find_id(file.id).map.expect("at most it has moved");
                let began_in = self.zero_tail_for_resyncs(&file).await?;
                let mut extents = self.allocate(&file, (size, purpose), zeroed).await?;
                // A disk that has returned in between has missed the first zeros.
                extents.zeroing.began_in = began_in.min(extents.zeroing.began_in);
                self.commit(Record::Extend { request, file: file.id, size, extents }).await?;
                self.node.tell_all(
                    &self.node.disks.view()?,
                    MemberRequest::Grown(self.find_id(file.id)),
                );
                Ok(file.id)
            }
            (FileChange::Truncate { size }, Some(file)) => {
                check_size(name, file.options, size)?;
                assert!(
                    file.options.placement == Placement::Pairs
                        || sums::is_hidden(&file)
                        || file.is_ring(),
                    "a vote disk could bring back what is cut off"
                );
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

    pub(super) async fn take_turn(&self, can_wait: bool) -> Turn<'_> {
        let _tidying = OptionFuture::from(can_wait.then(|| self.tidying.lock())).await;
        let _next = self.next_change.lock().await;
        Turn { _changing: self.changing.lock().await, _next, _tidying }
    }

    /// A file that is busy waits, but without keeping other files waiting.
    async fn await_turn(&self, name: &str, change: FileChange) -> (Turn<'_>, Option<Arc<FileMap>>) {
        loop {
            let changing = self.take_turn(change.can_wait()).await;
            let file = self.catalog.read(|catalog| catalog.named(name).cloned());
            let is_free = |catalog: &Catalog| !catalog.reserved().contains_key(name);
            match &file {
                _ if !self.catalog.read(is_free) => {
                    drop(changing);
                    self.catalog.wait_for(|catalog| is_free(catalog).then_some(())).await;
                }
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
        }
    }

    async fn create(
        &self,
        (request, turn): (RequestId, Turn<'_>),
        name: &str,
        size: u64,
        (options, purpose): (Options, Purpose),
    ) -> Result<FileId, Error> {
        check_name(name, options.kind)?;
        check_size(name, options, size)?;
        if options.placement == Placement::Pairs && !(2..=3).contains(&options.copies) {
            return Err(Error::BadCopies(options.copies));
        }
        let file = FileMap::empty(self.catalog.read(Catalog::next_file), name, options);
        let (_turn, zeroed) = self.zero_ahead(turn, request, (&file, size, purpose)).await?;
        let extents = self.allocate(&file, (size, purpose), zeroed).await?;
        self.commit(Record::Create { request, name: name.to_owned(), options, size, extents })
            .await?;
        Ok(self.catalog.read(|catalog| catalog.named(name).expect("it was just made").id))
    }

    async fn zero_ahead<'a>(
        &'a self,
        turn: Turn<'a>,
        request: RequestId,
        growth @ (file, size, _): (&FileMap, u64, Purpose),
    ) -> Result<(Turn<'a>, Option<NewExtents>), Error> {
        if !self.is_zeroed_aside(file, size) {
            return Ok((turn, None));
        }
        let (turn, extents) = self.zero_aside(turn, request.member, growth).await?;
        Ok((turn, Some(extents)))
    }

    /// A resync takes all that a file has gained since the disk's return for zeroed there (`metadata::tenure`).
    /// But the disk may have missed the truncation that cleared the tail of a plain file.
    /// Returns the epoch since which a disk must have been back to have all that. The caller must hold `changing`, so that `file` stays as it is.
    async fn zero_tail_for_resyncs(&self, file: &Arc<FileMap>) -> Result<Epoch, Error> {
        let (view, extent_size) = (self.node.disks.view()?, self.node.root.extent_size);
        let is_resyncing = view.disks.values().any(|disk| disk.state == DiskState::Resyncing);
        if !is_resyncing || file.options.kind != Kind::Plain {
            return Ok(view.epoch);
        }
        let end = file.size.next_multiple_of(BLOCK_SIZE as u64);
        let (index, start) = (end / extent_size, end % extent_size);
        if start > 0 {
            let zeros = |copy: &Location| Put {
                disk: copy.disk,
                offset: self.node.disks.offset(*copy, start),
                payload: Payload::Zeros(extent_size - start),
            };
            let puts = Vec::from_iter(file.extents.mirrors(index).iter().map(zeros));
            self.node.disks.write(&puts, Priority::Read).await?;
        }
        // This growth will speak for the whole last extent, so it must not clear a disk that missed an earlier one.
        let mut resyncing = view.disks.iter().filter(|(_, it)| it.state == DiskState::Resyncing);
        let last = file.size / extent_size;
        let stays_foreign = !file.size.is_multiple_of(extent_size)
            && resyncing.any(|(&id, disk)| file.tenure.may_be_foreign(last, (id, disk)));
        Ok(if stays_foreign { Epoch::default() } else { view.epoch })
    }

    /// See [`File::reformat`].
    pub async fn reformat(
        &self,
        file: FileId,
        from: BlockFormat,
        to: BlockFormat,
    ) -> Result<(), Error> {
        let changing = self.changing.lock().await;
        if self.find_id(file).map.is_some_and(|map| map.options.format == from) {
            self.commit(Record::Reformat(file, to)).await?;
        }
        drop(changing);
        self.node.stamps.raise().await?;
        self.node.runtime.probe("storage: step file reformatted");
        // A member admitted after this view can only be given the new format.
        let (view, news) = (self.node.disks.view()?, MemberRequest::Remapped(self.find_id(file)));
        self.node.ask_all::<()>(&view, news).await.map(drop)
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
        if node.runtime.planted(Bug("NoQuarantine")) {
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
        if state.map.as_ref().is_some_and(|map| has_tail(map) && !sums::is_hidden(map)) {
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
