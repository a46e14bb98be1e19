//! A backup in a directory of this machine, which only its owner can read.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File, OpenOptions, TryLockError};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;

use crate::Store;

/// One large flush would hold up whatever shares the device, such as a log.
const FLUSH_BYTES: usize = 4 << 20;

const LOCK_FILE: &str = "lock";

/// It uses the machine directly, so it is not for simulations.
pub struct Folder {
    path: PathBuf,
    /// Locked for as long as the folder is open.
    _directory: File,
    _writer: Option<WriterLock>,
}

/// A network file system may lock a directory on one machine only, but a file that is open for
/// writing on all.
struct WriterLock {
    path: PathBuf,
    _file: File,
}

impl WriterLock {
    fn take(directory: &Path) -> io::Result<Self> {
        let path = directory.join(LOCK_FILE);
        let mut options = OpenOptions::new();
        let file = options.write(true).create(true).truncate(false).mode(0o600).open(&path)?;
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => return Err(in_use()),
            Err(TryLockError::Error(error)) => {
                let why = "it cannot be locked, so two commands could destroy each other's backups";
                return Err(io::Error::other(format!("{why} ({error})")));
            }
            Ok(()) => {}
        }
        // Its last holder may have removed it after it was opened here.
        let inode = file.metadata()?.ino();
        let is_named = fs::metadata(&path).is_ok_and(|named| named.ino() == inode);
        if is_named { Ok(Self { path, _file: file }) } else { Err(in_use()) }
    }
}

impl Drop for WriterLock {
    fn drop(&mut self) {
        // One that stays behind is taken over by the next command.
        let _ = fs::remove_file(&self.path);
    }
}

fn in_use() -> io::Error {
    io::Error::other("another command is using it")
}

impl Folder {
    /// Opens a directory for writing, making it if need be. Nobody else may have it open.
    pub fn create(path: &Path) -> io::Result<Self> {
        DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        if let Some(parent) = path.canonicalize()?.parent() {
            // A parent that cannot be read cannot be flushed, and is not ours to mend.
            File::open(parent).map_or(Ok(()), |parent| parent.sync_all())?;
        }
        Self::change(path)
    }

    /// The same for a directory that must exist.
    pub fn change(path: &Path) -> io::Result<Self> {
        let folder = Self::locked(path, File::try_lock)?;
        Ok(Self { _writer: Some(WriterLock::take(path)?), ..folder })
    }

    /// Opens a directory for reading. Nobody may be writing it.
    pub fn open(path: &Path) -> io::Result<Self> {
        Self::locked(path, File::try_lock_shared)
    }

    fn locked(path: &Path, lock: fn(&File) -> Result<(), TryLockError>) -> io::Result<Self> {
        let directory = File::open(path)?;
        // This only keeps readers and writers apart, and without it a reader at worst fails.
        if let Err(TryLockError::WouldBlock) = lock(&directory) {
            return Err(in_use());
        }
        Ok(Self { path: path.to_owned(), _directory: directory, _writer: None })
    }

    fn with<T: Send + 'static>(
        &self,
        name: &str,
        work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> BoxFuture<'_, io::Result<T>> {
        let path = self.path.join(name);
        let named = move || {
            work(&path).map_err(|it| io::Error::new(it.kind(), format!("{}: {it}", path.display())))
        };
        async { tokio::task::spawn_blocking(named).await? }.boxed()
    }
}

impl Store for Folder {
    fn list(&self) -> BoxFuture<'_, io::Result<BTreeMap<String, u64>>> {
        self.with("", |path| {
            let describe = |entry: io::Result<fs::DirEntry>| {
                let entry = entry?;
                let length = fs::metadata(entry.path())?.len();
                Ok((entry.file_name().to_string_lossy().into_owned(), length))
            };
            let mut files: BTreeMap<_, _> =
                fs::read_dir(path)?.map(describe).collect::<io::Result<_>>()?;
            // The top of an otherwise empty file system is a natural place for a backup.
            files.remove("lost+found");
            files.remove(LOCK_FILE);
            Ok(files)
        })
    }

    fn put(&self, name: String, contents: Bytes) -> BoxFuture<'_, io::Result<()>> {
        self.with(&name, move |path| {
            let draft = path.with_added_extension("new");
            let mut options = OpenOptions::new();
            let mut file =
                options.write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
            for piece in contents.chunks(FLUSH_BYTES) {
                file.write_all(piece)?;
                file.sync_data()?;
            }
            file.sync_all()?;
            fs::rename(draft, path)?;
            File::open(path.parent().expect("a file in a directory"))?.sync_all()
        })
    }

    fn read(&self, name: String, range: Range<u64>) -> BoxFuture<'_, io::Result<Bytes>> {
        self.with(&name, move |path| {
            let mut bytes = vec![0; (range.end - range.start) as usize];
            File::open(path)?.read_exact_at(&mut bytes, range.start)?;
            Ok(bytes.into())
        })
    }

    fn remove(&self, name: String) -> BoxFuture<'_, io::Result<()>> {
        self.with(&name, |path| {
            fs::remove_file(path)?;
            // A manifest must not come back after a power cut without its files.
            File::open(path.parent().expect("a file in a directory"))?.sync_all()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Another machine's lock of the directory would not be seen here, but that of the file is.
    #[test]
    fn a_directory_whose_lock_file_is_held_cannot_be_changed() {
        let directory = tempfile::tempdir().unwrap();
        let elsewhere = File::create(directory.path().join("lock")).unwrap();
        elsewhere.lock().unwrap();
        assert!(Folder::change(directory.path()).is_err());
        drop(elsewhere);
        drop(Folder::change(directory.path()).unwrap());
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
    }
}
