//! Keeping two commands from changing the backups in a bucket at once.
//!
//! The holder keeps rewriting one object, each time on the condition that nobody else has. Another command takes
//! that over once it has watched it stand still for a while. The holder begins no change after half of that.
//! No two clocks are compared.

use std::io::{self, ErrorKind};
use std::time::Duration;

use conclave_runtime::{Instant, Task, Watched};

use super::client::{Call, Client, Condition, Reply};
use crate::Access;
use crate::location::in_use;

pub(super) const LOCK_OBJECT: &str = "lock";

const RENEWAL_PERIOD: Duration = Duration::from_secs(2);
const TERM: Duration = Duration::from_secs(15);
const ABANDONED_AFTER: Duration = Duration::from_secs(30);

pub(super) struct Lease {
    client: Client,
    /// When the last renewal that succeeded was begun.
    renewed: Watched<Instant>,
    renewing: Option<Task<()>>,
}

struct Holder {
    client: Client,
    /// All that it writes begins with this.
    name: Vec<u8>,
}

impl Holder {
    async fn look(&self) -> io::Result<Option<Reply>> {
        match self.client.call(LOCK_OBJECT, Call::Get(None)).await {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            found => found.map(Some),
        }
    }

    /// Replaces what it has `seen`. Returns whether the lock is now its own.
    async fn write(&self, seen: Option<Reply>) -> io::Result<bool> {
        let condition: Condition =
            seen.map_or(("if-none-match", "*".into()), |it| ("if-match", it.tag));
        let contents =
            [&self.name[..], format!(" {:016x}\n", self.client.runtime.random()).as_bytes()]
                .concat();
        match self.client.call(LOCK_OBJECT, Call::Put(contents.into(), Some(condition))).await {
            // An earlier attempt may have succeeded unheard.
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                Ok(self.own().await?.is_some())
            }
            outcome => outcome.map(|_| true),
        }
    }

    async fn own(&self) -> io::Result<Option<Reply>> {
        Ok(self.look().await?.filter(|lock| lock.body.starts_with(&self.name)))
    }

    /// Returns once the lock is gone, or abandoned. Fails if its holder shows life.
    async fn outwait(&self) -> io::Result<Option<Reply>> {
        let Some(first) = self.look().await? else { return Ok(None) };
        tracing::warn!("another command has locked it; waiting to see whether that still runs");
        let (runtime, since) = (&self.client.runtime, self.client.runtime.now());
        while runtime.now() - since < ABANDONED_AFTER {
            runtime.sleep(RENEWAL_PERIOD / 2).await;
            match self.look().await? {
                None => return Ok(None),
                Some(lock) if lock.body != first.body => return Err(in_use(&lock.body)),
                Some(_) => {}
            }
        }
        Ok(Some(first))
    }
}

impl Lease {
    pub async fn take(client: &Client, access: Access) -> io::Result<Self> {
        let runtime = client.runtime.clone();
        let name = [access.label(), format!(" {:016x}", runtime.random()).as_bytes()].concat();
        let holder = Holder { client: client.clone(), name };
        let (abandoned, renewed) = (holder.outwait().await?, Watched::new(runtime.now()));
        if !holder.write(abandoned).await? {
            return Err(in_use(&holder.look().await?.map(|lock| lock.body).unwrap_or_default()));
        }
        let noted = renewed.clone();
        let renewing = client.runtime.spawn_owned(async move {
            loop {
                runtime.sleep(RENEWAL_PERIOD).await;
                let began = runtime.now();
                if let Ok(own @ Some(_)) = holder.own().await
                    && let Ok(true) = holder.write(own).await
                {
                    noted.set(began);
                }
            }
        });
        Ok(Self { client: client.clone(), renewed, renewing: Some(renewing) })
    }

    pub fn require(&self) -> io::Result<()> {
        let holds = self.client.runtime.now() - self.renewed.get() < TERM;
        holds
            .then_some(())
            .ok_or_else(|| io::Error::other("its lock could not be renewed; run the command again"))
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        drop(self.renewing.take());
        // One that stays behind is taken over by the next command.
        drop(self.client.close_with(LOCK_OBJECT, Call::Delete, || self.require()));
    }
}
