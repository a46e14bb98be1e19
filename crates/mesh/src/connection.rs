//! Keeps a link supplied with a connection, and moves its batches.
//!
//! One connection carries both directions, so that acknowledgements, TCP's and ours, ride on the
//! answers. Whichever end has something to send dials; an idle link costs nothing, not even a timer.
//! When both dial at once, both keep the connection of higher [`Rank`]. Nothing but progress depends
//! on that: batches are numbered, so any mixture of connections delivers them properly.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use conclave_runtime::{Instant, Listener, Runtime, Stream};
use conclave_transport::{
    Connection, Credentials, Error, FrameReader, FrameWriter, Lobby, Permit, Purpose,
};
use conclave_types::Member;
use serde::{Deserialize, Serialize};

use crate::batch::{self, Batch};
use crate::link::Link;
use crate::pacing::Pacer;
use crate::{Channel, MESSAGE_BYTES_MAX, Mesh, delivery};

/// The wait before dialling again grows with the stall, between these bounds.
const SHORTEST_REDIAL: Duration = Duration::from_millis(2);
const LONGEST_REDIAL: Duration = Duration::from_millis(200);

/// Patience with a connection also grows with the stall, up to this many times its setting, so that
/// a link that is merely very slow gets somewhere.
const MOST_PATIENCE: u32 = 4;

/// How long a caller may take to say who it is.
const GREETING_TIME: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Rank {
    /// One more than that of any connection of this link that the dialler had seen.
    generation: u64,
    dialler: Member,
}

/// The first frame of a connection.
#[derive(Serialize, Deserialize)]
pub(crate) enum Opening {
    /// The dialler sends batches without waiting for an answer.
    Link(Hello),
    Probe,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Hello {
    rank: Rank,
    to: Member,
    channel: Channel,
}

pub(crate) struct Offer {
    rank: Rank,
    connection: Connection,
}

pub(crate) async fn listen(mesh: Mesh, listener: Arc<Listener>) {
    accept_all(&mesh.0.runtime, &mesh.0.credentials, &listener, Some(&mesh)).await;
}

/// Without a mesh only probes are answered. Whoever wants a link dials again.
pub(crate) async fn accept_all(
    runtime: &Runtime,
    credentials: &Credentials,
    listener: &Listener,
    mesh: Option<&Mesh>,
) -> Infallible {
    let lobby = Lobby::default();
    loop {
        match listener.accept().await {
            Ok((stream, address)) => {
                let (runtime, credentials) = (runtime.clone(), credentials.clone());
                let (mesh, lobby) = (mesh.cloned(), lobby.clone());
                runtime.clone().spawn(async move {
                    let greeting = lobby.with_permit(&address, |permit| {
                        greet(&runtime, &credentials, (permit, stream), mesh)
                    });
                    if let Ok(Err(error)) = runtime.timeout(GREETING_TIME, greeting).await {
                        tracing::debug!(address, %error, "a caller was turned away");
                    }
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection from another instance");
                runtime.sleep(LONGEST_REDIAL).await;
            }
        }
    }
}

async fn greet(
    runtime: &Runtime,
    credentials: &Credentials,
    (mut permit, stream): (Permit, Stream),
    mesh: Option<Mesh>,
) -> Result<(), Error> {
    let mut connection = permit.accept(runtime, credentials, stream, Purpose::Mesh).await?;
    let Opening::Link(Hello { rank, to, channel }) = connection.reader.receive().await? else {
        let _hung_up = connection.echo().await;
        return Ok(());
    };
    if let Some(mesh) = mesh.filter(|mesh| to == mesh.0.me && rank.dialler != to) {
        mesh.with_link(rank.dialler, channel, |link| {
            link.offer.update(|best| {
                if best.as_ref().is_none_or(|best| rank > best.rank) {
                    *best = Some(Offer { rank, connection });
                }
            });
        });
    }
    Ok(())
}

/// The one long-lived task of a link. It ends when the peer is gone.
pub(crate) async fn maintain(mesh: Mesh, link: Arc<Link>) {
    let work = runtime_of(&mesh, &link).spawn_owned(work(mesh.clone(), link.clone()));
    tokio::select! {
        biased;
        () = mesh.0.roster.wait_for(|roster| roster.is_gone(link.peer).then_some(())) => {}
        never = delivery::deliver_when_relieved(mesh.clone(), link.clone()) => match never {},
    }
    drop(work);
}

fn runtime_of(mesh: &Mesh, link: &Link) -> Runtime {
    let runtime = &mesh.0.runtime;
    if link.channel == Channel::Forward { runtime.urgent() } else { runtime.clone() }
}

async fn work(mesh: Mesh, link: Arc<Link>) -> Infallible {
    if link.peer == mesh.0.me {
        return loop_back(&mesh, &link).await;
    }
    let address = mesh.0.roster.wait_for(|roster| roster.address(link.peer)).await;
    let _clock = mesh.0.runtime.spawn_owned(keep_time(mesh.0.runtime.clone(), link.clone()));
    let mut driver =
        Driver { mesh, link, address, generation: 0, reported: 0, unacknowledged: VecDeque::new() };
    let mut offer = driver.find_connection(Duration::ZERO).await;
    loop {
        offer = match driver.use_connection(offer).await {
            Some(better) => better,
            None => driver.find_connection(SHORTEST_REDIAL).await,
        };
    }
}

async fn loop_back(mesh: &Mesh, link: &Arc<Link>) -> Infallible {
    let mut buffer = Vec::new();
    loop {
        link.wait_for_work(false).await;
        link.take_batch(&mut buffer);
        batch::finish(&mut buffer, link.counts.received.load(Ordering::Relaxed), 0);
        while delivery::receive(mesh, link, &Batch::from_own(&buffer)).is_err() {
            mesh.0.runtime.sleep(link.settings.tick).await;
        }
        // A handler that keeps sending to itself must not keep the thread.
        mesh.0.runtime.yield_now().await;
    }
}

/// Has late acknowledgements sent, and measures stalls.
async fn keep_time(runtime: Runtime, link: Arc<Link>) -> Infallible {
    loop {
        if !link.is_owed_an_acknowledgement() {
            link.stall.set(Duration::ZERO);
            link.activity.notified().await;
        }
        let (was_owed, before) =
            (link.is_owed_an_acknowledgement(), link.counts.acknowledged.load(Ordering::Relaxed));
        runtime.sleep(link.settings.tick).await;
        let stalled = was_owed && link.counts.acknowledged.load(Ordering::Relaxed) == before;
        link.stall.update(|stall| {
            *stall = if stalled { *stall + link.settings.tick } else { Duration::ZERO }
        });
        link.nudge();
    }
}

struct Driver {
    mesh: Mesh,
    link: Arc<Link>,
    address: String,
    generation: u64,
    /// How many of its batches the peer has been told arrived.
    reported: u64,
    /// The latest batches sent, up to the last, that the peer may not have.
    unacknowledged: VecDeque<Box<[u8]>>,
}

impl Driver {
    /// Waits for the peer to dial, and meanwhile dials if there is anything to send.
    async fn find_connection(&self, first_wait: Duration) -> Offer {
        tokio::select! {
            biased;
            offer = next_offer(&self.link) => offer,
            offer = self.dial_when_needed(first_wait) => offer,
        }
    }

    async fn dial_when_needed(&self, first_wait: Duration) -> Offer {
        let (runtime, link) = (&self.mesh.0.runtime, &self.link);
        if !link.is_owed_an_acknowledgement() {
            link.wait_for_work(false).await;
        }
        link.activity.notify_one();
        let mut least_wait = first_wait;
        loop {
            runtime.sleep((link.stall.get() / 4).clamp(least_wait, LONGEST_REDIAL)).await;
            least_wait = SHORTEST_REDIAL;
            match runtime.timeout(patience(link), self.dial()).await.unwrap_or(Err(Error::TimedOut))
            {
                Ok(offer) => return offer,
                Err(error) => {
                    tracing::trace!(peer = %link.peer, channel = ?link.channel, %error, "cannot connect")
                }
            }
        }
    }

    async fn dial(&self) -> Result<Offer, Error> {
        let shared = &self.mesh.0;
        let mut connection = conclave_transport::connect(
            &shared.runtime,
            &shared.credentials,
            &self.address,
            Purpose::Mesh,
        )
        .await?;
        let rank = Rank { generation: self.generation + 1, dialler: shared.me };
        connection
            .writer
            .send(&Opening::Link(Hello { rank, to: self.link.peer, channel: self.link.channel }))
            .await?;
        Ok(Offer { rank, connection })
    }

    /// Uses a connection until it fails or stalls, or the peer makes a better one, which is returned.
    async fn use_connection(&mut self, Offer { rank, connection }: Offer) -> Option<Offer> {
        self.generation = self.generation.max(rank.generation);
        let (runtime, link) = (runtime_of(&self.mesh, &self.link), self.link.clone());
        let reader = runtime.spawn_owned(read(self.mesh.clone(), link.clone(), connection.reader));
        let better = async {
            loop {
                match next_offer(&link).await {
                    offer if offer.rank > rank => return offer,
                    _ => runtime.probe("mesh: both ends dialled"),
                }
            }
        };
        tokio::select! {
            biased;
            _ = self.write(connection.writer) => {}
            _ = reader => {}
            offer = better => return Some(offer),
            () = stalled(&link) => runtime.probe("mesh: a stalled connection is replaced"),
        }
        tracing::debug!(peer = %link.peer, channel = ?link.channel, "a connection has ended");
        None
    }

    /// May be dropped at any point: a batch is put with the unacknowledged before it is written.
    async fn write(&mut self, mut writer: FrameWriter) -> Result<(), Error> {
        let mut buffer = Vec::new();
        // Whatever the last connection acknowledged may have been lost with it.
        self.finish(&mut buffer);
        writer.write_frames(&buffer).await?;
        for batch in &self.unacknowledged {
            writer.write_frames(batch).await?;
        }
        let mut pacer = Pacer::default();
        let fragile = self.mesh.0.runtime.buggify("mesh: a connection that soon fails");
        while !(fragile && self.mesh.0.runtime.random_in(0..8) == 0) {
            self.link.wait_for_work(true).await;
            match self.delay(&mut pacer) {
                Some(due) => self.mesh.0.runtime.sleep_until(due).await,
                // Tasks that are ready now may add to the batch, which under load halves the CPU used.
                None => self.mesh.0.runtime.yield_now().await,
            }
            self.link.take_batch(&mut buffer);
            if self.finish(&mut buffer) {
                writer.write_frames(&buffer).await?;
            }
        }
        Ok(())
    }

    /// Pages and locks are waited for by many, so only forwarded work is paced, and no full batch.
    fn delay(&self, pacer: &mut Pacer) -> Option<Instant> {
        if self.link.channel != Channel::Forward || !self.link.has_only_an_open_batch() {
            return None;
        }
        let (shared, counts) = (&self.mesh.0, &self.link.counts);
        let unanswered =
            counts.sent.load(Ordering::Relaxed) - counts.acknowledged.load(Ordering::Relaxed);
        pacer.delay(shared.runtime.now(), shared.peers.load(Ordering::Relaxed), unanswered as usize)
    }

    /// Numbers and keeps a batch, which may be empty. Returns whether it tells the peer anything.
    fn finish(&mut self, buffer: &mut Vec<u8>) -> bool {
        let counts = &self.link.counts;
        let (number, has_entries) = (counts.sent.load(Ordering::Relaxed), !buffer.is_empty());
        let outstanding = (number - counts.acknowledged.load(Ordering::Relaxed)) as usize;
        assert!(outstanding <= self.unacknowledged.len(), "invariant 1: kept until acknowledged");
        self.unacknowledged.drain(..self.unacknowledged.len() - outstanding);
        let received = counts.received.load(Ordering::Relaxed);
        batch::finish(buffer, number, received);
        if has_entries {
            self.unacknowledged.push_back(buffer.as_slice().into());
            counts.sent.store(number + 1, Ordering::Relaxed);
            self.link.activity.notify_one();
        }
        std::mem::replace(&mut self.reported, received) < received || has_entries
    }
}

async fn read(mesh: Mesh, link: Arc<Link>, mut reader: FrameReader) -> Option<Infallible> {
    // A batch is closed only after the entry that fills it, and the peer's setting may differ.
    reader.set_limit(2 * MESSAGE_BYTES_MAX);
    loop {
        let batch = Batch::parse(reader.next().await.ok()?)?;
        delivery::receive(&mesh, &link, &batch).ok()?;
    }
}

async fn next_offer(link: &Link) -> Offer {
    link.offer.wait_for(|offer| offer.is_some().then_some(())).await;
    link.offer.update(Option::take).expect("only this task takes offers")
}

fn patience(link: &Link) -> Duration {
    let least = link.settings.reconnect_after;
    link.stall.get().clamp(least, MOST_PATIENCE * least)
}

/// Waits until the link has been stalled for a further [`patience`].
async fn stalled(link: &Link) {
    let (mut since, patience) = (link.stall.get(), patience(link));
    let is_exhausted = |&stall: &Duration| {
        since = since.min(stall);
        stall - since >= patience
    };
    link.stall.wait_until(is_exhausted).await;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_messages() {
        conclave_simulator::fuzz_codec!(Opening);
    }
}
