//! Backups under a prefix of a bucket of S3, or of a service like it.

mod client;
mod keys;
mod lease;
mod readers;

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use conclave_runtime::Runtime;
use futures::FutureExt;
use futures::future::BoxFuture;
use rusty_s3::actions::ListObjectsV2;

use self::client::{Call, Client, unchanged};
use self::lease::{LOCK_OBJECT, Lease};
use self::readers::Presence;
use crate::{Access, Store};

/// How often a write is tried whose condition the late requests of earlier commands keep spoiling.
const REPLACEMENTS_MAX: u32 = 8;

/// The first of these variables of the environment that has a value.
fn variable(names: &[&str]) -> Option<String> {
    names.iter().find_map(|name| std::env::var(name).ok().filter(|value| !value.is_empty()))
}

/// It uses the machine directly, so it is not for simulations.
pub(crate) struct Bucket {
    client: Client,
    lease: Option<Lease>,
    _presence: Option<Presence>,
}

impl Bucket {
    pub async fn open(
        runtime: &Runtime,
        name: &str,
        prefix: &str,
        access: Access,
    ) -> io::Result<Self> {
        let client = Client::from_environment(runtime, name, prefix)?;
        let lease = match access {
            Access::Look | Access::Read | Access::Archive => None,
            Access::Change | Access::Create | Access::Base => {
                Some(Lease::take(&client, access).await?)
            }
        };
        let _presence =
            if access == Access::Read { Presence::announce(&client).await } else { None };
        Ok(Self { client, lease, _presence })
    }

    /// All that has led to it was read before the lock went to anybody else.
    async fn change(&self, name: String, call: Call) -> io::Result<()> {
        let is_allowed =
            || async { if let Some(lease) = &self.lease { lease.require().await } else { Ok(()) } };
        self.client.call_while(&name, call, is_allowed).await.map(drop)
    }

    /// However late this write arrives, it cannot undo that of the lock's next holder.
    async fn replace(&self, name: String, contents: Bytes) -> io::Result<()> {
        let mut attempts = 1..REPLACEMENTS_MAX;
        loop {
            let condition = unchanged(self.client.find(&name, Some(1)).await?);
            match self.change(name.clone(), Call::Put(contents.clone(), Some(condition))).await {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                    // An earlier attempt may have succeeded unheard.
                    let found = self.client.find(&name, Some(contents.len() as u64 + 1)).await?;
                    if found.is_some_and(|it| it.body == contents) {
                        return Ok(());
                    }
                    attempts.next().ok_or(error)?;
                }
                outcome => return outcome,
            }
        }
    }
}

impl Store for Bucket {
    fn list_in(&self, folder: &'static str) -> BoxFuture<'_, io::Result<BTreeMap<String, u64>>> {
        let list = async move {
            let (mut files, mut after) = (BTreeMap::new(), None);
            loop {
                let page = self.client.call(folder, Call::List { after }).await?.body;
                let page = ListObjectsV2::parse_response(&String::from_utf8_lossy(&page))
                    .map_err(io::Error::other)?;
                for object in page.contents {
                    // A prefix may come back escaped, but our own names have nothing to escape.
                    let key = object.key.replace("%2F", "/");
                    let name = key.rsplit('/').next().filter(|it| !["", LOCK_OBJECT].contains(it));
                    files.extend(
                        name.map(|name| {
                            (format!("{folder}{name}"), object.size.unwrap_or_default())
                        }),
                    );
                }
                after = page.next_continuation_token.filter(|token| !token.is_empty());
                if after.is_none() {
                    return Ok(files);
                }
            }
        };
        list.boxed()
    }

    fn put(&self, name: String, contents: Bytes) -> BoxFuture<'_, io::Result<()>> {
        match self.lease.is_some() {
            true => self.replace(name, contents).boxed(),
            false => self.change(name, Call::Put(contents, None)).boxed(),
        }
    }

    fn put_if_absent(&self, name: String, contents: Bytes) -> BoxFuture<'_, io::Result<()>> {
        let put = self.change(name, Call::Put(contents, Some(unchanged(None))));
        Box::pin(async move {
            match put.await {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
                outcome => outcome,
            }
        })
    }

    fn has_readers(&self) -> BoxFuture<'_, io::Result<bool>> {
        self.watch_readers().boxed()
    }

    fn read(&self, name: String, range: Range<u64>) -> BoxFuture<'_, io::Result<Bytes>> {
        let read = async move {
            if range.is_empty() {
                return Ok(Bytes::new());
            }
            let bytes = self.client.call(&name, Call::Get(Some(range.clone()))).await?.body;
            let short =
                || io::Error::new(io::ErrorKind::UnexpectedEof, format!("{name} is too short"));
            (bytes.len() as u64 == range.end - range.start).then_some(bytes).ok_or_else(short)
        };
        read.boxed()
    }

    fn remove(&self, name: String) -> BoxFuture<'_, io::Result<()>> {
        // This may land late too, but what no backup needed under the lock, no later one can come to need.
        self.change(name, Call::Delete).boxed()
    }
}
