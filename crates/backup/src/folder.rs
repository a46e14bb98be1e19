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

use crate::archive::FOLDER;
use crate::location::in_use;
use crate::{Access, Store};

/// One large flush would hold up whatever shares the device, such as a log.
const FLUSH_BYTES: usize = 4 << 20;

const LOCK_FILE: &str = "lock";

/// It uses the machine directly, so it is not for simulations.
pub struct Folder {
    path: PathBuf,
    /// A directory that is locked for as long as the folder is open.
    _locked: Option<File>,
    _writer: Option<WriterLock>,
}

/// A network file system may lock a directory on one machine only, but a file that is open for
/// writing on all.
struct WriterLock {
    path: PathBuf,
    _file: File,
}

impl WriterLock {
    fn take(directory: &Path, access: Access) -> io::Result<Self> {
        let path = directory.join(LOCK_FILE);
        let mut options = OpenOptions::new();
        let file = options.write(true).create(true).truncate(false).mode(0o600).open(&path)?;
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => {
                return Err(in_use(&fs::read(&path).unwrap_or_default()));
            }
            Err(TryLockError::Error(error)) => {
                let why = "it cannot be locked, so two commands could destroy each other's backups";
                return Err(io::Error::other(format!("{why} ({error})")));
            }
            Ok(()) => {}
        }
        // A full device must not keep backups from being removed.
        drop(file.write_all_at(access.label(), 0));
        // Its last holder may have removed it after it was opened here.
        let inode = file.metadata()?.ino();
        let is_named = fs::metadata(&path).is_ok_and(|named| named.ino() == inode);
        if is_named { Ok(Self { path, _file: file }) } else { Err(in_use(&[])) }
    }
}

impl Drop for WriterLock {
    fn drop(&mut self) {
        // One that stays behind is taken over by the next command.
        let _ = fs::remove_file(&self.path);
    }
}

fn make(path: &Path) -> io::Result<&Path> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    if let Some(parent) = path.canonicalize()?.parent() {
        // A parent that cannot be read cannot be flushed, and is not ours to mend.
        File::open(parent).map_or(Ok(()), |parent| parent.sync_all())?;
    }
    Ok(path)
}

/// Without this lock, a reader or an archiver at worst fails.
fn lock(path: &Path, how: fn(&File) -> Result<(), TryLockError>) -> io::Result<File> {
    let directory = File::open(path)?;
    match how(&directory) {
        Err(TryLockError::WouldBlock) => Err(in_use(&[])),
        _ => Ok(directory),
    }
}

impl Folder {
    pub(crate) fn with_access(path: &Path, access: Access) -> io::Result<Self> {
        let (locked, writer) = match access {
            Access::Read => (Some(lock(path, File::try_lock_shared)?), None),
            Access::Change => {
                (Some(lock(path, File::try_lock)?), Some(WriterLock::take(path, access)?))
            }
            Access::Create => return Self::with_access(make(path)?, Access::Change),
            // It removes nothing that a reader needs, and must not be in the way of a restore.
            Access::Base => (None, Some(WriterLock::take(path, access)?)),
            Access::Archive => {
                (Some(lock(make(&make(path)?.join(FOLDER))?, File::try_lock)?), None)
            }
        };
        Ok(Self { path: path.to_owned(), _locked: locked, _writer: writer })
    }

    /// Opens a directory for writing, making it if need be. Nobody else may have it open.
    pub fn create(path: &Path) -> io::Result<Self> {
        Self::with_access(path, Access::Create)
    }

    /// Opens a directory for reading. Nobody may be writing it.
    pub fn open(path: &Path) -> io::Result<Self> {
        Self::with_access(path, Access::Read)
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
    fn list_in(&self, folder: &'static str) -> BoxFuture<'_, io::Result<BTreeMap<String, u64>>> {
        self.with(folder, move |path| {
            let mut files = BTreeMap::new();
            if !folder.is_empty() && !path.try_exists()? {
                return Ok(files);
            }
            for entry in fs::read_dir(path)? {
                let entry = entry?;
                let name = format!("{folder}{}", entry.file_name().display());
                match fs::metadata(entry.path()) {
                    // An archiver has renamed or removed it meanwhile.
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                    Ok(found) if found.is_dir() && FOLDER.strip_suffix('/') == Some(&name) => {}
                    found => drop(files.insert(name, found?.len())),
                }
            }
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
        assert!(Folder::with_access(directory.path(), Access::Change).is_err());
        drop(elsewhere);
        drop(Folder::with_access(directory.path(), Access::Change).unwrap());
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
    }
}
