//! Keeping two commands from changing the backups in a bucket at once.
//!
//! The holder keeps rewriting one object, each time on the condition that nobody else has. Another command takes
//! that over once it has watched it stand still for a while. Its machine may sleep for longer and never know,
//! so the holder looks at the object before each change. It ends by emptying the object, on the same condition, since a request may
//! arrive at any later time.

use std::io::{self, ErrorKind};
use std::time::Duration;

use conclave_runtime::Task;

use super::client::{Call, Client, Condition, Reply, unchanged};
use crate::Access;
use crate::location::{in_use, taken_over};

pub(super) const LOCK_OBJECT: &str = "lock";

pub(super) const RENEWAL_PERIOD: Duration = Duration::from_secs(2);
pub(super) const ABANDONED_AFTER: Duration = Duration::from_secs(30);

pub(super) struct Lease {
    holder: Holder,
    renewing: Option<Task<()>>,
}

#[derive(Clone)]
struct Holder {
    client: Client,
    /// All that it writes begins with this.
    name: Vec<u8>,
}

impl Holder {
    async fn look(&self) -> io::Result<Option<Reply>> {
        self.client.find(LOCK_OBJECT, None).await
    }

    /// Replaces what it has `seen`. Returns whether the lock is now its own.
    async fn write(&self, seen: Option<Reply>) -> io::Result<bool> {
        let condition = unchanged(seen);
        match self.put(condition).await {
            // An earlier attempt may have succeeded unheard.
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                Ok(self.own().await?.is_some())
            }
            outcome => outcome.map(|_| true),
        }
    }

    async fn put(&self, condition: Condition) -> io::Result<Reply> {
        let contents =
            [&self.name[..], format!(" {:016x}\n", self.client.runtime.random()).as_bytes()]
                .concat();
        self.client.call(LOCK_OBJECT, Call::Put(contents.into(), Some(condition))).await
    }

    /// Tries writes that must fail, since some services accept a condition and ignore it.
    async fn require_conditions(&self) -> io::Result<()> {
        let never_seen = Reply { body: Default::default(), tag: format!("\"{:032}\"", 0) };
        for condition in [unchanged(None), unchanged(Some(never_seen))] {
            match self.put(condition).await {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
                Err(error) => return Err(error),
                Ok(_) => {
                    return Err(io::Error::other(
                        "this service ignores conditional writes, so two commands could spoil each other's backups",
                    ));
                }
            }
        }
        Ok(())
    }

    async fn own(&self) -> io::Result<Option<Reply>> {
        Ok(self.look().await?.filter(|lock| lock.body.starts_with(&self.name)))
    }

    /// Returns once the lock is free, or abandoned. Fails if its holder shows life.
    async fn outwait(&self) -> io::Result<Option<Reply>> {
        let first = match self.look().await? {
            Some(lock) if !lock.body.is_empty() => lock,
            free => return Ok(free),
        };
        tracing::warn!("another command has locked it; waiting to see whether that still runs");
        let (runtime, since) = (&self.client.runtime, self.client.runtime.now());
        while runtime.now() - since < ABANDONED_AFTER {
            runtime.sleep(RENEWAL_PERIOD / 2).await;
            match self.look().await? {
                Some(lock) if lock.body == first.body => {}
                Some(lock) if !lock.body.is_empty() => return Err(in_use(&lock.body)),
                free => return Ok(free),
            }
        }
        Ok(Some(first))
    }

    /// It blocks the thread.
    fn release(&self) -> io::Result<()> {
        self.client.close();
        let lock = self.client.send(LOCK_OBJECT, Call::Get(None))?;
        if lock.body.starts_with(&self.name) {
            let emptying = Call::Put(Default::default(), Some(unchanged(Some(lock))));
            self.client.send(LOCK_OBJECT, emptying)?;
        }
        Ok(())
    }
}

impl Lease {
    pub async fn take(client: &Client, access: Access) -> io::Result<Self> {
        let runtime = client.runtime.clone();
        let name = [access.label(), format!(" {:016x}", runtime.random()).as_bytes()].concat();
        let holder = Holder { client: client.clone(), name };
        if !holder.write(holder.outwait().await?).await? {
            return Err(in_use(&holder.look().await?.map(|lock| lock.body).unwrap_or_default()));
        }
        let renewer = holder.clone();
        let renewing = client.runtime.spawn_owned(async move {
            loop {
                runtime.sleep(RENEWAL_PERIOD).await;
                if let Ok(own @ Some(_)) = renewer.own().await {
                    drop(renewer.write(own).await);
                }
            }
        });
        let lease = Self { holder, renewing: Some(renewing) };
        lease.holder.require_conditions().await?;
        Ok(lease)
    }

    /// Fails unless nobody else has had the lock since it was taken.
    pub async fn require(&self) -> io::Result<()> {
        self.holder.own().await?.map(drop).ok_or_else(taken_over)
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        drop(self.renewing.take());
        // One that stays behind is taken over by the next command.
        drop(self.holder.release());
    }
}
