//! Creating, extending, truncating and deleting files.

use std::sync::Arc;

use conclave_disk::Priority;
use conclave_runtime::Bug;
use conclave_types::{BLOCK_SIZE, codec};
use futures::future::OptionFuture;

use super::{Control, persist};
use crate::headroom::leave_headroom;
use crate::metadata::catalog::{Catalog, Record, RequestId};
use crate::metadata::map::{ExtentMap, FileId, Kind, Options, Run};
use crate::mirror::{Payload, Put};
use crate::protocol::{FileChange, FileState, MemberRequest};
use crate::{Error, File, Purpose};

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
                let count = size.div_ceil(self.node.root.extent_size) - file.extents.len();
                let extents = self.allocate(count, file.options.copies, 0, purpose).await?;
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
        let count = size.div_ceil(self.node.root.extent_size);
        let extents = self.allocate(count, options.copies, name.len(), purpose).await?;
        self.commit(Record::Create { request, name: name.to_owned(), options, size, extents })
            .await?;
        Ok(self.catalog.read(|catalog| catalog.named(name).expect("it was just made").id))
    }

    /// Finds and zeroes `count` extents. They stay free until a record says otherwise, so a crash
    /// leaves nothing to undo. The catalog must have room for them, and for `name_length` more.
    async fn allocate(
        &self,
        count: u64,
        copies: u8,
        name_length: usize,
        purpose: Purpose,
    ) -> Result<ExtentMap, Error> {
        let geometry = self.geometry_to_fill()?;
        let extents = self.catalog.read(|catalog| {
            let extents = catalog.space().plan(&geometry, count, copies)?;
            leave_headroom(catalog, &geometry, (count, copies), purpose)?;
            let needed = codec::encode(&(catalog.contents(), &extents)).len() + name_length;
            if needed <= self.contents_limit { Ok(extents) } else { Err(Error::MetadataFull) }
        })?;
        let zeros = |Run { disk, extents }| Put {
            disk,
            offset: u64::from(extents.start) * geometry.extent_size,
            payload: Payload::Zeros(extents.len() as u64 * geometry.extent_size),
        };
        let puts: Vec<Put> = extents.runs_from(0).into_iter().map(zeros).collect();
        if !puts.is_empty() {
            self.node.disks.write(&puts, Priority::Read).await?;
            self.node.runtime.probe("storage: step zeroed");
            // A disk rolled back to before the zeros would show another file's data.
            self.node.stamps.raise().await?;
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
    pub(super) async fn end_quarantine(self: Arc<Self>, file: FileId) -> Result<(), Error> {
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
        if state.map.as_ref().is_some_and(|map| !map.size.is_multiple_of(node.root.extent_size)) {
            let file = File::from_state(node, state).await?;
            persist(node, || file.clear_tail()).await?;
            node.stamps.raise().await?;
        }
        node.runtime.probe("storage: step ready to release");
        self.commit(Record::Release { file }).await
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
