//! Where backups are kept, as a command is told it.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use conclave_runtime::Runtime;

use crate::bucket::Bucket;
use crate::{Folder, Store};

const RETRY_PAUSE: Duration = Duration::from_millis(200);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Location {
    Directory(PathBuf),
    /// The prefix is empty, or ends with a slash.
    Bucket {
        name: String,
        prefix: String,
    },
}

/// What a command means to do there. Of those that change the backups, only one can at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// To read one small file, in nobody's way.
    Look,
    Read,
    /// To remove backups.
    Change,
    /// To add a backup.
    Create,
    /// The same for an archiver. Nobody has asked for that backup, so others wait for it, and do not fail.
    Base,
    /// To add to the archive.
    Archive,
}

impl Access {
    /// What the lock of whoever has this access begins with.
    pub(crate) fn label(self) -> &'static [u8] {
        if self == Self::Base { b"archive" } else { b"command" }
    }
}

/// The error for a lock that has these contents.
pub(crate) fn in_use(lock: &[u8]) -> io::Error {
    match lock.starts_with(Access::Base.label()) {
        true => {
            io::Error::new(io::ErrorKind::WouldBlock, "`conclave archive` is taking a backup there")
        }
        false => io::Error::other("another command is using it"),
    }
}

pub(crate) fn taken_over() -> io::Error {
    io::Error::other("another command has taken over its lock meanwhile; run this one again")
}

impl Location {
    pub fn parse(path: PathBuf) -> Result<Self, String> {
        let text = path.to_string_lossy();
        if let Some(rest) = text.strip_prefix("s3://") {
            let (name, prefix) = rest.split_once('/').unwrap_or((rest, ""));
            let parts = prefix.split('/').filter(|part| !part.is_empty());
            let is_fit = |it: char| it.is_ascii_alphanumeric() || "-._".contains(it);
            if !name.starts_with(char::is_alphanumeric)
                || !name.chars().all(is_fit)
                || parts.clone().any(|it| it == "." || it == "..")
            {
                return Err("write it as s3://BUCKET/PREFIX".into());
            }
            return Ok(Self::Bucket {
                name: name.into(),
                prefix: parts.flat_map(|it| [it, "/"]).collect(),
            });
        }
        // A colon before a digit is rather that of a time of day.
        let names_a_place = text.split_once(':').is_some_and(|(before, after)| {
            !before.contains('/') && !after.starts_with(|it: char| it.is_ascii_digit())
        });
        // As a path it would name a directory here, and the backup would be lost with this machine.
        match names_a_place || text.contains("://") {
            true => Err(format!(
                "backups are kept only in directories and at s3://BUCKET/PREFIX, and this looks like another URL or \
                 another host. If a local name has a colon, write ./{}",
                path.components().collect::<PathBuf>().display()
            )),
            false => Ok(Self::Directory(path)),
        }
    }

    /// The same however it was written, and whether or not it exists.
    pub fn canonical_name(&self) -> io::Result<String> {
        let Self::Directory(path) = self else { return Ok(self.to_string()) };
        let path = std::path::absolute(path)?;
        let resolve =
            |start: &Path| Some(start.canonicalize().ok()?.join(path.strip_prefix(start).ok()?));
        let resolved = path.ancestors().find_map(resolve).unwrap_or(path.clone());
        Ok(resolved.components().collect::<PathBuf>().display().to_string())
    }

    pub async fn open(&self, runtime: &Runtime, access: Access) -> io::Result<Arc<dyn Store>> {
        let mut has_told = false;
        loop {
            let store = match self {
                Self::Directory(path) => {
                    Folder::with_access(path, access).map(|it| Arc::new(it) as _)
                }
                Self::Bucket { name, prefix } => {
                    Bucket::open(runtime, name, prefix, access).await.map(|it| Arc::new(it) as _)
                }
            };
            match store {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    if !std::mem::replace(&mut has_told, true) {
                        tracing::warn!("{error}; waiting for that to end");
                    }
                    runtime.sleep(RETRY_PAUSE).await;
                }
                store => return store,
            }
        }
    }
}

impl fmt::Display for Location {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Directory(path) => path.display().fmt(formatter),
            Self::Bucket { name, prefix } => {
                format!("s3://{name}/{prefix}").trim_end_matches('/').fmt(formatter)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_place_has_one_name_however_it_is_written() {
        let name = |text: &str| Location::parse(text.into()).map(|it| it.canonical_name().unwrap());
        assert_eq!(name("s3://books//a/b/").unwrap(), "s3://books/a/b");
        assert_eq!(name("./absent/"), name("src/../absent"));
        assert!(
            ["s3://", "s3:///a", "s3://a@b/c", "s3://a/../b", "gs://a"]
                .iter()
                .all(|it| name(it).is_err())
        );
    }
}
