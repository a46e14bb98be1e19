//! The instance's end of the admin service.

use std::sync::Arc;
use std::time::Duration;

use conclave_cluster::Membership;
use conclave_runtime::{Listener, Runtime, Stream, Watched};
use conclave_storage::{File, Kind, Options, Priority};
use conclave_transport::{Connection, Credentials, Lobby, Permit, Purpose};
use conclave_types::codec;
use serde::Serialize;
use tokio::sync::Semaphore;

use super::{Answer, Error, MESSAGE_BYTES_MAX, Opening, Report, Request, TRANSFER_MAX};
use crate::catalog::CatalogState;
use crate::departure::{DepartureSettings, may_be_removed};
use crate::life::Phase;
use crate::monitor::Vitals;

use crate::status::Activity;
use crate::{Stack, Stop, check};

/// Of callers that have proved who they are. More wait their turn.
const CONNECTIONS_MAX: usize = 256;
const ACCEPT_PAUSE: Duration = Duration::from_millis(20);
const OPENING_PATIENCE: Duration = Duration::from_secs(10);

/// A report goes without the disks' usage rather than wait for a takeover.
const USAGE_PATIENCE: Duration = Duration::from_millis(300);

pub(crate) fn serve(
    credentials: &Credentials,
    listener: Listener,
    vitals: Vitals,
    stop: Watched<Option<Stop>>,
    departure: &DepartureSettings,
) {
    let runtime = vitals.runtime.clone();
    let service = Service {
        runtime: runtime.clone(),
        credentials: credentials.clone(),
        vitals,
        stop,
        departure: departure.clone(),
        lobby: Lobby::default(),
        places: Arc::new(Semaphore::new(CONNECTIONS_MAX)),
    };
    runtime.spawn(Arc::new(service).accept_all(listener));
}

struct Service {
    runtime: Runtime,
    credentials: Credentials,
    vitals: Vitals,
    stop: Watched<Option<Stop>>,
    departure: DepartureSettings,
    lobby: Lobby,
    places: Arc<Semaphore>,
}

impl Service {
    async fn accept_all(self: Arc<Self>, listener: Listener) {
        loop {
            let Ok((stream, peer)) = listener.accept().await else {
                self.runtime.sleep(ACCEPT_PAUSE).await;
                continue;
            };
            let service = self.clone();
            self.runtime.spawn(async move {
                let opening =
                    service.runtime.timeout(OPENING_PATIENCE, service.open(stream, &peer));
                if let Ok(Err(conclave_transport::Error::Refused(refusal))) = opening.await
                    && service.lobby.may_complain(service.runtime.now())
                {
                    tracing::warn!(peer, %refusal, "hung up on an admin connection");
                }
            });
        }
    }

    async fn open(&self, stream: Stream, peer: &str) -> Result<(), conclave_transport::Error> {
        let handshake = |mut permit: Permit| async move {
            permit.accept(&self.runtime, &self.credentials, stream, Purpose::Admin).await
        };
        let mut connection = self.lobby.with_permit(peer, handshake).await?;
        let place = self.places.clone().acquire_owned().await.expect("it is never closed");
        match (connection.reader.receive().await?, self.vitals.phase.get()) {
            (Opening::Report, phase) => {
                let standstills = membership_in(&phase).map_or(Vec::new(), Membership::standstills);
                let wrong_clocks = match &phase {
                    Phase::Serving(stack) | Phase::Draining(stack) => stack.stream.wrong_clocks(),
                    Phase::Joining | Phase::Opening(_) => Vec::new(),
                };
                connection.writer.send(&self.report(phase).await).await?;
                if !(standstills.is_empty() && wrong_clocks.is_empty()) {
                    connection.writer.send(&standstills).await?;
                }
                if !wrong_clocks.is_empty() {
                    connection.writer.send(&wrong_clocks).await?;
                }
                Ok(())
            }
            (Opening::Takeover, phase) => {
                let takeover = membership_in(&phase).and_then(Membership::last_takeover);
                connection.writer.send(&takeover).await
            }
            (Opening::Statements, phase) => {
                let counts = match phase {
                    Phase::Serving(stack) | Phase::Draining(stack) => {
                        Some(stack.engine.statement_counts())
                    }
                    Phase::Joining | Phase::Opening(_) => None,
                };
                connection.writer.send(&counts).await
            }
            (Opening::Reading { window }, _) => {
                connection.writer.send(&self.vitals.read(window)).await
            }
            (Opening::Attach, Phase::Serving(stack)) if stack.membership.in_contact() => {
                connection.writer.send(&true).await?;
                stack.runtime.clone().spawn(async move {
                    let _ =
                        Attachment { stack, file: None, snapshot: None }.serve(connection).await;
                    drop(place);
                });
                Ok(())
            }
            (Opening::Attach, _) => connection.writer.send(&false).await,
            (Opening::Drain, phase) => {
                connection.writer.send(&()).await?;
                let (stop, settings) = (self.stop.clone(), self.departure.clone());
                self.runtime.spawn(async move {
                    if let Phase::Serving(stack) = phase
                        && stack.membership.in_contact()
                    {
                        let runtime = stack.runtime.clone();
                        let asking = async move { may_be_removed(&stack, &settings).await };
                        // An eviction ends the asking, and then nothing keeps it here.
                        if let Ok(false) = runtime.spawn_owned(asking).await {
                            return drop(place);
                        }
                    }
                    stop.update(|stop| *stop = Some(Stop::Drain).max(*stop));
                });
                Ok(())
            }
        }
    }

    async fn report(&self, phase: Phase) -> Report {
        let draining = matches!(phase, Phase::Draining(_));
        match phase {
            Phase::Joining => Report::default(),
            Phase::Opening(membership) => {
                let disk_waits = membership.disk_waits();
                Report { member: Some(membership.me()), disk_waits, ..Report::default() }
            }
            Phase::Serving(stack) | Phase::Draining(stack) => {
                let activity = Some(Activity::of(&stack));
                let Stack { membership, group, scrubber, stream, catalog, .. } = stack;
                let (me, mut storage) = (membership.me(), None);
                if membership.view().control == me {
                    let usage = self.runtime.timeout(USAGE_PATIENCE, group.status()).await;
                    storage = usage.ok().and_then(Result::ok);
                }
                let catalog = catalog.get();
                let serving =
                    membership.in_contact() && !draining && catalog != CatalogState::Loading;
                let scrub = scrubber.report();
                let view = membership.view_with_whole_logs();
                let usage = storage.iter_mut().flat_map(|it| &mut it.disks);
                for disk in usage.filter(|it| view.refilling_vote_slots().any(|id| id == it.disk)) {
                    disk.resync.get_or_insert_default();
                }
                let (member, epoch) = (Some(me), Some(view.epoch));
                let progress = Some(self.vitals.progress());
                let disk_waits = membership.disk_waits();
                Report {
                    member,
                    epoch,
                    progress,
                    serving,
                    draining,
                    catalog_error: catalog.error(),
                    activity,
                    storage,
                    scrub,
                    stream: stream.status(),
                    disk_waits,
                    ..Report::default()
                }
            }
        }
    }
}

fn membership_in(phase: &Phase) -> Option<&Membership> {
    match phase {
        Phase::Joining => None,
        Phase::Opening(membership) => Some(membership),
        Phase::Serving(stack) | Phase::Draining(stack) => Some(&stack.membership),
    }
}

/// A connection that belongs to one incarnation.
struct Attachment {
    stack: Stack,
    file: Option<File>,
    /// That of a table which is being checked.
    snapshot: Option<conclave_transaction::ExportedSnapshot>,
}

impl Attachment {
    async fn serve(mut self, mut connection: Connection) -> Result<(), conclave_transport::Error> {
        connection.reader.set_limit(MESSAGE_BYTES_MAX);
        let mut file_command = None;
        loop {
            let request = connection.reader.receive().await?;
            if uses_a_plain_file(&request) && file_command.is_none() {
                file_command = self.stack.file_commands.clone().try_read_owned().ok();
            }
            let answer = self.answer(request).await;
            let answer = match self.stack.membership.confirm().await {
                Ok(()) => answer,
                Err(evicted) => Err(Error::Unknown(evicted.to_string())),
            };
            connection.writer.send(&answer).await?;
            file_command.take_if(|_| self.file.is_none());
        }
    }

    async fn answer(&mut self, request: Request) -> Answer {
        let group = &self.stack.group;
        match request {
            Request::TrustDamagedMarks => {
                let trusted = self.stack.pages.trust_damaged_marks().await;
                done(trusted.map_err(|error| Error::Unknown(error.to_string()))?)
            }
            Request::Check { repair } => done(check::run_here(&self.stack, repair).await?),
            Request::CheckPart(it) => {
                done(check::answer(&self.stack, it, &mut self.snapshot).await)
            }
            Request::ProvideRing { node, bytes } => {
                done(self.stack.pages.provide_ring(node, bytes).await?)
            }
            Request::DiscardRing(node) => {
                let released = self.stack.stream.release_ring(node).await;
                let is_released = released.map_err(|error| Error::Failed(error.to_string()))?;
                done(is_released && self.stack.pages.discard_ring(node).await?)
            }
            Request::Backup(request) => done(self.stack.backups.answer(request).await),
            Request::Standby(order) => done(self.stack.standby.obey(order).await),
            Request::Reshape(request) => done(group.reshape(request).await?),
            Request::Rebalancing => done(group.status().await?.rebalancing),
            Request::Scrub(order) => done(self.stack.scrubber.order(order)),
            Request::RaiseLevel { level, instances } => {
                if self.stack.membership.view().level < level {
                    self.require_no_former_meanings().await?;
                }
                let change = conclave_cluster::Change::RaiseLevel { level, instances };
                done(self.stack.membership.propose(change).await?.level)
            }
            Request::SetZones(zones) => {
                self.stack.membership.propose(conclave_cluster::Change::SetZones(zones)).await?;
                done(())
            }
            Request::List => done(group.list_all().await?),
            Request::Create { name, size, copies } => {
                group.create(&name, size, Options { copies, ..Options::plain() }).await?;
                done(())
            }
            Request::Extend { name, size } => {
                done(group.extend(self.plain(&name).await?, size).await?)
            }
            Request::Truncate { name, size } => {
                done(group.truncate(self.plain(&name).await?, size).await?)
            }
            Request::Delete { name } => done(group.delete(self.plain(&name).await?).await?),
            Request::Open { name } => {
                let file = group.open_file(self.plain(&name).await?).await?;
                done(self.file.insert(file).size())
            }
            Request::Read { length, .. } if length > TRANSFER_MAX => {
                Err(Error::Failed(format!("one request reads at most {TRANSFER_MAX} bytes")))
            }
            Request::Read { offset, length } => {
                done(self.file()?.read(offset, length, Priority::Read).await?)
            }
            Request::Write { offset, data } => {
                done(self.file()?.write(offset, data, Priority::Background).await?)
            }
        }
    }

    /// Only its owner may give a stored definition another meaning, so the upgrade waits for that.
    async fn require_no_former_meanings(&self) -> Result<(), Error> {
        const NAMED_MAX: usize = 50;
        let found = self.stack.engine.former_meanings().await;
        let found = found.map_err(|error| Error::Failed(error.to_string()))?;
        if found.is_empty() {
            return Ok(());
        }
        Err(Error::Failed(format!(
            "{} stored definitions mean something else than the same text in a query. They keep that \
            meaning. Drop each, create it anew as its line says, and finalize again:\n  {}",
            found.len(),
            found[..found.len().min(NAMED_MAX)].join("\n  ")
        )))
    }

    /// Refuses the name of one of the database's own files.
    async fn plain<'a>(&self, name: &'a str) -> Result<&'a str, Error> {
        match self.stack.group.open_file(name).await?.kind() {
            Kind::Plain => Ok(name),
            Kind::Database => Err(Error::Failed(format!(
                "{name:?} belongs to the database, and can only be listed"
            ))),
        }
    }

    fn file(&self) -> Result<&File, Error> {
        self.file.as_ref().ok_or_else(|| Error::Failed("no file is open".into()))
    }
}

fn uses_a_plain_file(request: &Request) -> bool {
    use Request::{Create, Delete, Extend, Open, Truncate};
    matches!(request, Create { .. } | Extend { .. } | Truncate { .. } | Delete { .. } | Open { .. })
}

fn done(answer: impl Serialize) -> Answer {
    Ok(codec::encode(&answer).into())
}
