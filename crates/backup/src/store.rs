//! Where a backup's files are kept.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use parking_lot::Mutex;

/// Named files that are written whole.
pub trait Store: Send + Sync {
    /// The whole name and the length of each file right in `folder`, which is empty or ends with a slash.
    fn list_in(&self, folder: &'static str) -> BoxFuture<'_, io::Result<BTreeMap<String, u64>>>;

    /// The files that are in no folder.
    fn list(&self) -> BoxFuture<'_, io::Result<BTreeMap<String, u64>>> {
        self.list_in("")
    }

    /// Makes or replaces a file, durably, and entirely or not at all.
    fn put(&self, name: String, contents: Bytes) -> BoxFuture<'_, io::Result<()>>;

    /// The same, but a file that is there stays. A store that commands can share must make that one step.
    fn put_if_absent(&self, name: String, contents: Bytes) -> BoxFuture<'_, io::Result<()>> {
        Box::pin(async move {
            match self.list().await?.contains_key(&name) {
                true => Ok(()),
                false => self.put(name, contents).await,
            }
        })
    }

    /// Whether another command is reading the backups, if no lock keeps those out.
    fn has_readers(&self) -> BoxFuture<'_, io::Result<bool>> {
        ready(Ok(false)).boxed()
    }

    fn read(&self, name: String, range: Range<u64>) -> BoxFuture<'_, io::Result<Bytes>>;

    fn remove(&self, name: String) -> BoxFuture<'_, io::Result<()>>;

    /// Keeps a damaged file of this length under another name, without reading it if the store can.
    fn set_aside(&self, name: String, length: u64, other: String) -> BoxFuture<'_, io::Result<()>> {
        async move { self.put(other, self.read(name, 0..length).await?).await }.boxed()
    }
}

/// A store in memory, which is what a simulation can use.
#[derive(Default)]
pub struct MemoryStore {
    pub files: Mutex<BTreeMap<String, Bytes>>,
}

impl Store for MemoryStore {
    fn list_in(&self, folder: &'static str) -> BoxFuture<'_, io::Result<BTreeMap<String, u64>>> {
        let files = self.files.lock();
        let lengths = files.iter().map(|(name, file)| (name.clone(), file.len() as u64));
        let is_inside = |name: &str| name.strip_prefix(folder).is_some_and(|it| !it.contains('/'));
        ready(Ok(lengths.filter(|(name, _)| is_inside(name)).collect())).boxed()
    }

    fn put(&self, name: String, contents: Bytes) -> BoxFuture<'_, io::Result<()>> {
        self.files.lock().insert(name, contents);
        ready(Ok(())).boxed()
    }

    fn read(&self, name: String, range: Range<u64>) -> BoxFuture<'_, io::Result<Bytes>> {
        let file = self.files.lock().get(&name).cloned();
        let file = file.filter(|file| range.end <= file.len() as u64);
        let part = file.map(|file| file.slice(range.start as usize..range.end as usize));
        ready(part.ok_or_else(|| io::ErrorKind::UnexpectedEof.into())).boxed()
    }

    fn remove(&self, name: String) -> BoxFuture<'_, io::Result<()>> {
        self.files.lock().remove(&name);
        ready(Ok(())).boxed()
    }
}
