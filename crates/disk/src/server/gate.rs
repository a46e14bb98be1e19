//! Decides, under one lock, which requests reach the device, and knows which writes are there.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use conclave_runtime::{Bug, Device, Instant, Runtime, Watched};
use conclave_types::{Epoch, Member, number_type};
use tokio::sync::oneshot;

use super::superblock::{Revoked, State};
use crate::protocol::Hello;
use crate::{BootId, Confirmation, Counters, Error};

number_type! {
    /// Counts the data sessions of one run of a server.
    SessionId(u64)
}

number_type! {
    /// Counts the writes that may have reached only the device's cache.
    Exposures(u64)
}

#[derive(Clone)]
pub(super) struct Gate {
    runtime: Runtime,
    state: Watched<GateState>,
}

struct GateState {
    status: Status,
    epoch: Option<Epoch>,
    /// The members of the newest durable record.
    members: Vec<Member>,
    /// Runs ahead of the durable record while a fence is being written, and overrides it.
    revoked: Revoked,
    next_session: SessionId,
    /// Those that are live, and those that still have writes at the device.
    sessions: BTreeMap<SessionId, Session>,
    /// When the device last finished something, or was last idle.
    progressed: Instant,
    /// Volatile writes and failed ones, both of which may be readable without being durable.
    exposed: Exposures,
    /// How many of those a flush has covered.
    flushed: Exposures,
}

/// The gate's part of a disk's header.
#[derive(Clone, Copy, Default)]
pub(super) struct Status {
    pub boot: BootId,
    pub open: bool,
    pub refused_writes: u64,
    pub counters: Counters,
}

struct Session {
    hello: Hello,
    /// Dropped to end the session, which also tells its connection.
    live: Option<oneshot::Sender<()>>,
    writes: u32,
}

/// What a request is about to do at the device.
#[derive(Clone, Copy)]
pub(super) enum Access {
    Read { bytes: u64 },
    Write { bytes: u64 },
    Flush,
}

impl Gate {
    /// A closed gate with a new boot id.
    pub fn new(runtime: &Runtime, state: &State) -> Self {
        let gate = Self {
            runtime: runtime.clone(),
            state: Watched::new(GateState {
                status: Status { boot: BootId(runtime.random()), ..Status::default() },
                epoch: None,
                members: Vec::new(),
                revoked: Revoked::default(),
                next_session: SessionId::default(),
                sessions: BTreeMap::new(),
                progressed: runtime.now(),
                exposed: Exposures::default(),
                flushed: Exposures::default(),
            }),
        };
        gate.revoke(state);
        gate.admit(state);
        gate
    }

    pub fn status(&self) -> Status {
        self.state.read(|gate| gate.status)
    }

    /// For how long the device has had work and finished none.
    pub fn stalled_for(&self) -> Duration {
        let busy = |gate: &GateState| gate.status.counters.in_flight > 0;
        let since = self.state.read(|gate| busy(gate).then_some(gate.progressed));
        since.map_or(Duration::ZERO, |since| self.runtime.now() - since)
    }

    pub fn open(&self, boot: BootId) -> Result<(), Error> {
        self.state.update(|gate| {
            if gate.status.boot != boot {
                return Err(Error::Rebooted);
            }
            gate.status.open = true;
            Ok(())
        })
    }

    /// Shuts out, from now on, the members that `state` has revoked.
    pub fn revoke(&self, state: &State) {
        self.state.update(|gate| gate.revoked.absorb(&state.revoked));
    }

    /// Lets in the members of `state`, which is durable.
    pub fn admit(&self, state: &State) {
        self.state.update(|gate| {
            assert!(gate.epoch <= state.epoch(), "disk invariant 1: a fence is taken back");
            gate.epoch = state.epoch();
            gate.members = state.members().to_vec();
        });
    }

    pub fn is_revoked(&self, member: Member) -> bool {
        self.state.read(|gate| gate.revoked.contains(member))
    }

    pub fn confirm(&self, member: Member) -> Confirmation {
        self.state.read(|gate| Confirmation {
            epoch: gate.epoch,
            open: gate.status.open,
            admitted: gate.members.contains(&member) && !gate.revoked.contains(member),
        })
    }

    /// Waits until no revoked member has a write at the device.
    pub async fn drain_revoked(&self) {
        self.drain(|gate, session| gate.revoked.contains(session.hello.member)).await;
    }

    /// Notes a write that may be readable without being durable. It must still be in flight, so
    /// that a fence which has waited for it will also see this.
    pub fn note_exposure(&self, _write: &InFlight) {
        self.state.update(|gate| gate.exposed = gate.exposed.next());
    }

    /// Whether some write may be readable without being durable.
    pub fn is_exposed(&self) -> bool {
        self.state.read(|gate| gate.flushed < gate.exposed)
    }

    /// Makes durable all that the writes which have ended left on `device`.
    pub async fn flush(&self, device: &Device) -> io::Result<()> {
        let covered = self.state.read(|gate| gate.exposed);
        device.flush().await?;
        self.state.update(|gate| gate.flushed = gate.flushed.max(covered));
        Ok(())
    }

    /// Starts a session. It ends the member's session in the same path and those of its other
    /// clients, and waits for their writes. The receiver learns when this one is ended in turn.
    pub async fn start_session(&self, hello: Hello) -> Result<(GatePass, Ended), Error> {
        let (live, ended) = oneshot::channel();
        let id = self.state.update(|gate| {
            self.check_data(gate, &hello)?;
            gate.end_sessions(|other| {
                other.member == hello.member
                    && (other.client != hello.client || other.priority == hello.priority)
            });
            let id = gate.next_session;
            gate.next_session = id.next();
            gate.sessions.insert(id, Session { hello, live: Some(live), writes: 0 });
            Ok::<_, Error>(id)
        })?;
        let admission = GatePass { gate: self.clone(), id, hello };
        self.drain(|_, other| other.hello.member == hello.member && other.live.is_none()).await;
        Ok((admission, ended))
    }

    /// Notes that the device failed. If that may have lost writes, the boot ends here.
    pub fn device_failed(&self, error: &io::Error, may_have_lost_writes: bool) -> Error {
        tracing::error!(%error, may_have_lost_writes, "the device failed");
        self.state.update(|gate| {
            gate.status.counters.device_errors += 1;
            if may_have_lost_writes {
                self.runtime.probe("disk: a device error ended the boot");
                gate.status.boot = BootId(self.runtime.random());
                gate.status.open = false;
                gate.end_sessions(|_| true);
            }
        });
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Error::Full,
            _ => Error::Device(error.to_string()),
        }
    }

    fn check_data(&self, gate: &GateState, hello: &Hello) -> Result<(), Error> {
        match gate.check(hello.member, hello.boot) {
            Err(Error::Revoked(_)) if self.runtime.planted(Bug("SkipFence")) => Ok(()),
            verdict => verdict,
        }
    }

    async fn drain(&self, doomed: impl Fn(&GateState, &Session) -> bool) {
        let drained = |gate: &GateState| {
            let busy = gate.sessions.values().any(|it| it.writes > 0 && doomed(gate, it));
            if busy {
                self.runtime.probe("disk: waited for the writes of a fenced or replaced session");
            }
            (!busy).then_some(())
        };
        self.state.wait_for(drained).await;
    }
}

impl GateState {
    fn check(&self, member: Member, boot: BootId) -> Result<(), Error> {
        if self.revoked.contains(member) {
            Err(Error::Revoked(member))
        } else if boot != self.status.boot {
            Err(Error::Rebooted)
        } else if !self.status.open {
            Err(Error::Closed)
        } else if !self.members.contains(&member) {
            Err(Error::NotAdmitted { epoch: self.epoch })
        } else {
            Ok(())
        }
    }

    fn end_sessions(&mut self, doomed: impl Fn(&Hello) -> bool) {
        self.sessions.retain(|_, session| {
            if doomed(&session.hello) {
                session.live = None;
            }
            !session.is_over()
        });
    }

    fn change_session(&mut self, id: SessionId, change: impl FnOnce(&mut Session)) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        change(session);
        if session.is_over() {
            self.sessions.remove(&id);
        }
    }
}

impl Session {
    fn is_over(&self) -> bool {
        self.live.is_none() && self.writes == 0
    }
}

/// Resolves when the gate has ended a session.
pub(super) type Ended = oneshot::Receiver<()>;

/// A session's way through the gate.
pub(super) struct GatePass {
    gate: Gate,
    id: SessionId,
    pub hello: Hello,
}

/// Why a request was not let through.
pub(super) enum Stopped {
    Refused(Error),
    /// The client will send the request again in its next session, so it must get no answer here.
    SessionEnded,
}

impl GatePass {
    /// Lets a request through. The caller must hold the result until the device has finished.
    pub fn enter(&self, access: Access) -> Result<InFlight, Stopped> {
        let is_write = matches!(access, Access::Write { .. });
        let entered = self.gate.runtime.now();
        self.gate.state.update(|gate| {
            if let Err(error) = self.gate.check_data(gate, &self.hello) {
                if is_write && matches!(error, Error::Revoked(_)) {
                    self.gate.runtime.probe("disk: refused the write of a fenced member");
                    gate.status.refused_writes += 1;
                }
                return Err(Stopped::Refused(error));
            }
            let session = gate.sessions.get_mut(&self.id).filter(|it| it.live.is_some());
            session.ok_or(Stopped::SessionEnded)?.writes += u32::from(is_write);
            if gate.status.counters.in_flight == 0 {
                gate.progressed = entered;
            }
            gate.status.counters.in_flight += 1;
            let epoch = gate.epoch.unwrap_or_default();
            Ok(InFlight { gate: self.gate.clone(), session: self.id, access, epoch, entered })
        })
    }

    /// Must follow a read. No fence waits for that, so it may have met what was written after one.
    pub fn require_member(&self) -> Result<(), Stopped> {
        match self.gate.state.read(|gate| self.gate.check_data(gate, &self.hello)) {
            Err(error @ Error::Revoked(_)) => Err(Stopped::Refused(error)),
            _ => Ok(()),
        }
    }

    /// Ends the session. Its writes at the device still hold up its successor.
    pub fn end(&self) {
        self.gate.state.update(|gate| gate.change_session(self.id, |session| session.live = None));
    }
}

impl Drop for GatePass {
    fn drop(&mut self) {
        self.end();
    }
}

/// A request that is at the device.
pub(super) struct InFlight {
    gate: Gate,
    session: SessionId,
    access: Access,
    /// That of the fence which let it in.
    pub epoch: Epoch,
    entered: Instant,
}

impl InFlight {
    /// For a request of several steps, each of which shows that the device works.
    pub fn note_progress(&self) {
        let now = self.gate.runtime.now();
        self.gate.state.update(|gate| gate.progressed = now);
    }
}

impl Drop for InFlight {
    fn drop(&mut self) {
        let now = self.gate.runtime.now();
        self.gate.state.update(|gate| {
            gate.progressed = now;
            assert!(
                !matches!(self.access, Access::Write { .. })
                    || gate.sessions.contains_key(&self.session),
                "disk invariants 2 and 3: a write was at the device, where no fence could see it"
            );
            let counters = &mut gate.status.counters;
            counters.in_flight -= 1;
            counters.device_microseconds += (now - self.entered).as_micros() as u64;
            match self.access {
                Access::Read { bytes } => {
                    counters.reads += 1;
                    counters.bytes_read += bytes;
                }
                Access::Write { bytes } => {
                    counters.writes += 1;
                    counters.bytes_written += bytes;
                    gate.change_session(self.session, |session| session.writes -= 1);
                }
                Access::Flush => {}
            }
        });
    }
}
