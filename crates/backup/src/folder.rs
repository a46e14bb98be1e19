//! A backup in a directory of this machine, which only its owner can read.
//!
//! A file is written as a draft, and then renamed. Each holder of the lock has drafts of its own, and begins by removing
//! those of all others. So one that has lost the lock has nothing left to rename, however late it wakes.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File, OpenOptions, TryLockError};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;

use crate::archive::FOLDER;
use crate::location::{in_use, taken_over};
use crate::{Access, Store};

/// One large flush would hold up whatever shares the device, such as a log.
const FLUSH_BYTES: usize = 4 << 20;

const LOCK_FILE: &str = "lock";

/// Ends the name of each draft that is written under the lock.
const LOCKED_DRAFT: &str = ".part";

/// It uses the machine directly, so it is not for simulations.
pub struct Folder {
    path: PathBuf,
    /// A directory that is locked for as long as the folder is open.
    _locked: Option<File>,
    writer: Option<Arc<WriterLock>>,
}

/// A network file system may lock a directory on one machine only, but a file that is open for
/// writing on all.
struct WriterLock {
    path: PathBuf,
    /// What it has written into the file, which whoever takes that over replaces.
    name: Vec<u8>,
    file: File,
    draft_extension: String,
}

impl WriterLock {
    fn take(directory: &Path, access: Access) -> io::Result<Self> {
        let path = directory.join(LOCK_FILE);
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(true).truncate(false).mode(0o600);
        let file = options.open(&path)?;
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
        let random = ring::rand::generate::<[u8; 8]>(&ring::rand::SystemRandom::new());
        let random = random.map_err(|_| io::Error::other("no random bytes"))?.expose();
        let name = [access.label(), &random].concat();
        // A full device must not keep backups from being removed.
        let is_written = file.write_all_at(&name, 0).and_then(|()| file.sync_data()).is_ok();
        let draft_extension = format!("{:016x}{LOCKED_DRAFT}", u64::from_le_bytes(random));
        let name = if is_written { name } else { Vec::new() };
        let lock = Self { path, name, file, draft_extension };
        // Its last holder may have removed it after it was opened here.
        lock.require().map_err(|_| in_use(&[]))?;
        for entry in fs::read_dir(directory)? {
            let path = entry?.path();
            if is_locked_draft(&path.to_string_lossy()) {
                match fs::remove_file(path) {
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                    removed => removed?,
                }
            }
        }
        Ok(lock)
    }

    /// A network file system takes the lock from a machine that sleeps, and does not tell the command.
    fn require(&self) -> io::Result<()> {
        let (inode, mut name) = (self.file.metadata()?.ino(), vec![0; self.name.len()]);
        self.file.read_exact_at(&mut name, 0)?;
        let is_named = fs::metadata(&self.path).is_ok_and(|named| named.ino() == inode);
        if is_named && name == self.name { Ok(()) } else { Err(taken_over()) }
    }
}

impl Drop for WriterLock {
    fn drop(&mut self) {
        // One that stays behind is taken over by the next command.
        let _ = self.require().and_then(|()| fs::remove_file(&self.path));
    }
}

fn is_locked_draft(name: &str) -> bool {
    let holder = name.strip_suffix(LOCKED_DRAFT).and_then(|it| it.rsplit_once('.'));
    holder.is_some_and(|(_, it)| it.len() == 16 && u64::from_str_radix(it, 16).is_ok())
}

fn write_durably(path: &Path, contents: &[u8]) -> io::Result<()> {
    // A write that was given up may still have one of this name open.
    drop(fs::remove_file(path));
    let mut options = OpenOptions::new();
    let mut file = options.write(true).create_new(true).mode(0o600).open(path)?;
    for piece in contents.chunks(FLUSH_BYTES) {
        file.write_all(piece)?;
        file.sync_data()?;
    }
    file.sync_all()
}

fn make(path: &Path) -> io::Result<&Path> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    if let Some(parent) = path.canonicalize()?.parent() {
        // A parent that cannot be read cannot be flushed, and is not ours to repair.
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
            Access::Look => (None, None),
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
        Ok(Self { path: path.to_owned(), _locked: locked, writer: writer.map(Arc::new) })
    }

    /// Opens a directory for writing, making it if need be. Nobody else may have it open.
    pub fn create(path: &Path) -> io::Result<Self> {
        Self::with_access(path, Access::Create)
    }

    /// Opens a directory for reading. Nobody may be writing it.
    pub fn open(path: &Path) -> io::Result<Self> {
        Self::with_access(path, Access::Read)
    }

    fn draft_of(&self, name: &str) -> PathBuf {
        let extension = self.writer.as_ref().map_or("new", |it| &it.draft_extension);
        self.path.join(name).with_added_extension(extension)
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

    /// Makes `work` durable. That is given a check of the lock, to make just before it changes what a name means.
    fn change(
        &self,
        name: &str,
        work: impl FnOnce(&Path, &dyn Fn() -> io::Result<()>) -> io::Result<()> + Send + 'static,
    ) -> BoxFuture<'_, io::Result<()>> {
        let writer = self.writer.clone();
        self.with(name, move |path| {
            work(path, &|| writer.as_deref().map_or(Ok(()), WriterLock::require))?;
            File::open(path.parent().expect("a file in a directory"))?.sync_all()
        })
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
            files.retain(|name, _| name != LOCK_FILE && !is_locked_draft(name));
            Ok(files)
        })
    }

    fn put(&self, name: String, contents: Bytes) -> BoxFuture<'_, io::Result<()>> {
        let draft = self.draft_of(&name);
        self.change(&name, move |path, require_lock| {
            require_lock()?;
            write_durably(&draft, &contents).inspect_err(|_| drop(fs::remove_file(&draft)))?;
            require_lock().and_then(|()| fs::rename(draft, path))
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
        self.change(&name, |path, require_lock| require_lock().and_then(|()| fs::remove_file(path)))
    }

    fn set_aside(&self, name: String, _: u64, other: String) -> BoxFuture<'_, io::Result<()>> {
        let other = self.path.join(other);
        self.change(&name, |path, require_lock| {
            require_lock()?;
            // However late a link is made, it takes nothing away. But not every file system has them.
            match fs::hard_link(path, &other) {
                Err(error) if error.kind() != io::ErrorKind::AlreadyExists => {
                    fs::rename(path, other)
                }
                linked => linked,
            }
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

    /// The steps of two `put`s, of which the first has lost its lock just after a look at it.
    #[test]
    fn a_command_that_wakes_within_a_write_puts_no_older_file_back() {
        let directory = tempfile::tempdir().unwrap();
        let inside = |name| directory.path().join(name);
        let sleeper = Folder::with_access(directory.path(), Access::Base).unwrap();
        write_durably(&sleeper.draft_of("manifest"), b"older").unwrap();
        fs::remove_file(inside(LOCK_FILE)).unwrap();
        let heir = Folder::with_access(directory.path(), Access::Base).unwrap();
        assert!(fs::rename(sleeper.draft_of("manifest"), inside("manifest")).is_err());

        write_durably(&heir.draft_of("manifest"), b"newer").unwrap();
        write_durably(&sleeper.draft_of("manifest"), b"older").unwrap();
        fs::rename(heir.draft_of("manifest"), inside("manifest")).unwrap();
        assert_eq!(fs::read(inside("manifest")).unwrap(), b"newer");
    }

    #[test]
    fn nothing_is_changed_once_another_machine_has_taken_the_lock() {
        let directory = tempfile::tempdir().unwrap();
        conclave_runtime::Runtime::run(1, async |_| {
            let folder = Folder::create(directory.path()).unwrap();
            folder.put("manifest".into(), "first".into()).await.unwrap();
            fs::write(directory.path().join("lock"), "command of another").unwrap();
            assert!(folder.put("manifest".into(), "second".into()).await.is_err());
            assert!(folder.remove("manifest".into()).await.is_err());
        })
        .unwrap();
        assert_eq!(fs::read(directory.path().join("manifest")).unwrap(), b"first");
        assert!(directory.path().join("lock").exists());
    }
}
