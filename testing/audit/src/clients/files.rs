//! Takes one file after another through its life, each step through a different instance.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use conclave_instance::Deployment;
use conclave_instance::admin::{Error, Session};
use conclave_runtime::Runtime;
use conclave_types::{BLOCK_SIZE, HashSet, NodeId};
use rand::{random, random_range};

use super::{Client, Crowd, RETRY_PERIOD};
use crate::Claim;
use crate::record::Filing;

const MIB: u64 = 1 << 20;

/// Created, extended, truncated, extended again, and deleted.
const LIFE: [Option<u64>; 5] = [Some(5 * MIB), Some(13 * MIB), Some(3 * MIB), Some(9 * MIB), None];

struct Clerk {
    crowd: Arc<Crowd>,
    runtime: Runtime,
    deployment: Deployment,
}

pub async fn churn(crowd: Arc<Crowd>, runtime: Runtime, deployment: Deployment) {
    let clerk = Clerk { crowd, runtime, deployment };
    while clerk.crowd.is_working() {
        let name = format!("audit-{:08x}", random::<u32>());
        if clerk.live(&name).await.is_none()
            && let Some(mut session) = clerk.attach().await
        {
            let _ = session.delete(name).await;
        }
    }
}

/// Rewrites blocks of one file, and reads all of it through any instance.
pub async fn keep_document(Client { crowd, runtime, .. }: Client) {
    let Some(deployment) = crowd.deployment.clone() else { return };
    let clerk = Clerk { crowd, runtime, deployment };
    let name = loop {
        let name = format!("audit-document-{:08x}", random::<u32>());
        let Some(mut session) = clerk.attach().await else { return };
        if session.create(name.clone(), MIB, 2).await.is_ok() {
            break name;
        }
        clerk.runtime.sleep(RETRY_PERIOD).await;
    };
    let mut blocks = vec![Some(0); MIB as usize / BLOCK_SIZE];
    while let Some(mut session) = clerk.attach().await {
        let _ = clerk.revise(&mut session, &name, &mut blocks).await;
        clerk.runtime.sleep(Duration::from_millis(200)).await;
    }
}

impl Clerk {
    /// `blocks` has the byte that fills each. One whose write may yet land is given up.
    async fn revise(
        &self,
        session: &mut Session,
        name: &str,
        blocks: &mut [Option<u8>],
    ) -> Result<(), Error> {
        session.open(name.into()).await?;
        let contents = session.read(0, blocks.len() * BLOCK_SIZE).await?;
        for (index, (found, byte)) in contents.chunks(BLOCK_SIZE).zip(&mut *blocks).enumerate() {
            if let Some(byte) = byte.take_if(|byte| found != [*byte; BLOCK_SIZE]) {
                self.crowd.object(Claim::Durable, format!("block {index} of {name} is not {byte}"));
            }
        }
        for _ in 0..8 {
            let (index, byte) = (random_range(0..blocks.len()), random());
            if blocks[index].take().is_some() {
                session.write((index * BLOCK_SIZE) as u64, vec![byte; BLOCK_SIZE].into()).await?;
                blocks[index] = Some(byte);
            }
        }
        Ok(())
    }

    /// Gives the file up at the first step that does not succeed, which might yet take effect.
    async fn live(&self, name: &str) -> Option<()> {
        let (mut before, mut marks) = (None, Vec::new());
        for wanted in LIFE {
            self.runtime.sleep(Duration::from_millis(100)).await;
            let mut session = self.attach().await?;
            let outcome = match (before, wanted) {
                (_, None) => session.delete(name.into()).await,
                (None, Some(size)) => session.create(name.into(), size, 2).await,
                (Some(old), Some(size)) if old < size => session.extend(name.into(), size).await,
                (_, Some(size)) => session.truncate(name.into(), size).await,
            };
            let (succeeded, found) = (outcome.is_ok(), self.size_of(name).await?);
            let filing = Filing { name: name.into(), before, wanted, outcome, found };
            self.crowd.record.lock().filings.push(filing);
            succeeded.then_some(())?;
            if let Some(size) = wanted {
                self.check_and_mark(name, size, &mut marks).await.ok()?;
            }
            before = wanted;
        }
        Some(())
    }

    /// Blocks that were written must still be there, and those that were cut off must come back as
    /// zeros. Then the last block is written.
    async fn check_and_mark(
        &self,
        name: &str,
        size: u64,
        marks: &mut Vec<(u64, u8)>,
    ) -> Result<(), Error> {
        let mut session = self.attach().await.ok_or(Error::Failed("the run is over".into()))?;
        session.open(name.into()).await?;
        let last = size - BLOCK_SIZE as u64;
        marks.push((last, 0));
        for (offset, byte) in marks.iter_mut() {
            if *offset >= size {
                *byte = 0;
            } else if session.read(*offset, BLOCK_SIZE).await?[..] != [*byte; BLOCK_SIZE] {
                self.crowd.object(Claim::Files, format!("{name} at {offset} is not all {byte}"));
            }
        }
        let byte = random_range(1..=u8::MAX);
        marks.last_mut().expect("one was pushed").1 = byte;
        session.write(last, Bytes::from(vec![byte; BLOCK_SIZE])).await
    }

    /// `None` if the run ended first.
    async fn size_of(&self, name: &str) -> Option<Option<u64>> {
        loop {
            let Ok(files) = self.attach().await?.list().await else { continue };
            let mut owned = HashSet::default();
            let mut copies = files.iter().flat_map(|file| file.extents()).flatten();
            if let Some(copy) = copies.find(|copy| !owned.insert((copy.disk, copy.extent))) {
                self.crowd.object(Claim::Files, format!("{copy:?} has two owners"));
            }
            return Some(files.iter().find(|file| file.name == name).map(|file| file.size));
        }
    }

    /// To any instance that serves. `None` if the run ended first.
    async fn attach(&self) -> Option<Session> {
        while self.crowd.is_working() {
            let instance = NodeId(random_range(1..=self.crowd.instances()));
            match Session::attach(&self.runtime, &self.deployment, Some(instance)).await {
                Ok(session) => return Some(session),
                Err(_) => self.runtime.sleep(RETRY_PERIOD).await,
            }
        }
        None
    }
}
