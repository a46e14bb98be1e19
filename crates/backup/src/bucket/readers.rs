//! Keeping backups from being removed while a command reads them.
//!
//! Each reader keeps rewriting an object of its own, if it may write. A reader whose backup goes all the same only fails.

use std::collections::BTreeMap;
use std::io;

use conclave_runtime::Task;

use super::Bucket;
use super::client::{Call, Client};
use super::lease::{ABANDONED_AFTER, RENEWAL_PERIOD};
use crate::Store;

const FOLDER: &str = "readers/";

pub(super) struct Presence {
    client: Client,
    name: String,
    renewing: Option<Task<()>>,
}

impl Presence {
    pub async fn announce(client: &Client) -> Option<Self> {
        let name = format!("{FOLDER}{:016x}", client.runtime.random());
        let (writer, object) = (client.clone(), name.clone());
        if write(client, &name).await.is_err_and(|it| it.kind() != io::ErrorKind::ResourceBusy) {
            return None;
        }
        let renewing = client.runtime.spawn_owned(async move {
            loop {
                writer.runtime.sleep(RENEWAL_PERIOD).await;
                drop(write(&writer, &object).await);
            }
        });
        Some(Self { client: client.clone(), name, renewing: Some(renewing) })
    }
}

async fn write(client: &Client, name: &str) -> io::Result<()> {
    let contents = format!("{:016x}\n", client.runtime.random());
    client.call(name, Call::Put(contents.into(), None)).await.map(drop)
}

impl Drop for Presence {
    fn drop(&mut self) {
        drop(self.renewing.take());
        self.client.close();
        drop(self.client.send(&self.name, Call::Delete));
    }
}

impl Bucket {
    /// Watches the readers' objects until one changes, or all have gone or have been abandoned.
    pub(super) async fn watch_readers(&self) -> io::Result<bool> {
        let (runtime, mut seen) = (&self.client.runtime, BTreeMap::new());
        loop {
            let names = self.list_in(FOLDER).await?;
            if names.is_empty() {
                return Ok(false);
            }
            for name in names.into_keys() {
                let tag = self.client.find(&name, None).await?.map(|it| it.body);
                let (first, since) =
                    seen.entry(name.clone()).or_insert((tag.clone(), runtime.now()));
                if *first != tag && tag.is_some() || runtime.now() - *since > 2 * ABANDONED_AFTER {
                    return Ok(true);
                } else if runtime.now() - *since > ABANDONED_AFTER {
                    self.remove(name).await?;
                }
            }
            runtime.sleep(RENEWAL_PERIOD / 2).await;
        }
    }
}
