//! Cluster-wide queues for rows that interactive transactions lock.
//!
//! An interactive transaction shows its client what it read, so it cannot quietly be run again.
//! Those that say they will change a row therefore take it in turns. The hub keeps all the queues,
//! since that is where the transactions on hot rows run: a row then passes from one to the next
//! without a message. This is for fairness only: the check at commit stands behind it, so a place
//! may expire, and the queues of a hub that dies are simply forgotten.
//!
//! A change that shows nothing needs no place, since it can be run again unseen. Its place is
//! *deferred*: taken only when the transaction comes to show something, or if at its commit one of
//! those rows has been shown to another. Places are then taken in the order of the changes, so
//! clients that keep to an order do not deadlock.

mod locked;
mod table;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use conclave_cluster::Membership;
use conclave_mesh::Channel;
use conclave_runtime::{Instant, Runtime};
use conclave_types::{HashMap, Member, codec};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tokio::sync::oneshot;

use self::locked::LockedTrees;
pub(crate) use self::locked::{hash_of, may_be_in};
pub(crate) use self::table::Owner;
pub(crate) use self::table::{Purpose, RowHash};
use self::table::{Table, Verdict, Verdicts};
use crate::{Error, Result, Settings};

/// Beyond this many rows a transaction queues no more, which bounds the queues' memory.
pub(crate) const PLACES_MAX: usize = 256;

/// A waiter goes on without its place after this many leases, however the queue moves. A master
/// that is another instance may be blocked, so that is not waited for as long.
const LEASES_WAITED_MAX: u32 = 30;
const LEASES_WAITED_AFAR_MAX: u32 = 3;

#[derive(Serialize, Deserialize)]
enum Message {
    Join {
        owner: Owner,
        row: RowHash,
        number: u64,
        purpose: Purpose,
    },
    /// Rows of this one's tree are being shown to their holders.
    Locking(RowHash),
    Overtake(RowHash, Option<Owner>),
    /// From a holder whose client is getting on.
    Active(Owner),
    Leave(Owner),
    /// From a holder that is in a deadlock: it keeps only these rows.
    Yield(Owner, Vec<RowHash>),
    /// From a holder that a failure has blocked.
    Dismiss(Owner),
    Verdict {
        number: u64,
        verdict: Verdict,
    },
}

pub(crate) struct Queues {
    runtime: Runtime,
    membership: Membership,
    lease: Duration,
    last_number: AtomicU64,
    /// The waits of this instance's transactions, each with the master that it has asked.
    waiting: Mutex<HashMap<u64, (Member, oneshot::Sender<Verdict>)>>,
    table: Mutex<Table>,
    locked: LockedTrees,
}

/// One transaction's places. Dropping this leaves all its queues, wherever they were joined.
pub(crate) struct Places {
    queues: Arc<Queues>,
    pub owner: Owner,
    masters: SmallVec<[Member; 1]>,
    held: SmallVec<[RowHash; 4]>,
    /// Outlasts the future that waits, so that the next can go on from the same place.
    wait: Option<Wait>,
    /// So others are probably waiting for it in their turn.
    pub has_waited: bool,
    /// When the masters last heard of it.
    told_at: Instant,
}

struct Wait {
    row: RowHash,
    number: u64,
    deadline: Instant,
    verdict: oneshot::Receiver<Verdict>,
}

impl Queues {
    pub fn start(runtime: &Runtime, membership: &Membership, settings: &Settings) -> Arc<Self> {
        let queues = Arc::new(Self {
            runtime: runtime.clone(),
            membership: membership.clone(),
            lease: settings.queue_lease,
            last_number: AtomicU64::new(0),
            waiting: Mutex::default(),
            table: Mutex::default(),
            locked: LockedTrees::new(),
        });
        let weak = Arc::downgrade(&queues);
        membership.mesh().serve(Channel::Transaction, move |from, message| {
            if let Some(queues) = weak.upgrade() {
                queues.receive(from, codec::decode(message).expect("a member sends only these"));
            }
        });
        runtime
            .spawn(queues.clone().tend(settings.queue_check_interval, settings.idle_holder_limit));
        queues
    }

    /// Never the same twice.
    pub fn new_number(&self) -> u64 {
        self.last_number.fetch_add(1, Ordering::Relaxed)
    }

    /// Each waiter and its row's holder, by the low halves of their transactions' numbers.
    pub fn waits(&self) -> Vec<(u32, u32)> {
        let table = self.table.lock();
        table.waits().map(|(waiter, holder)| (waiter.1 as u32, holder.1 as u32)).collect()
    }

    /// Whether another transaction might hold one of `rows`, here or elsewhere.
    pub fn may_be_held(&self, rows: &[RowHash]) -> bool {
        rows.iter().any(|&row| self.locked.has(row))
    }

    /// Whether a commit of `rows` would cost another transaction an error. To be asked under their
    /// latches, under which the other checks what it is about to show.
    pub fn protects_any(&self, rows: &[RowHash], owner: Option<Owner>) -> bool {
        let table = self.table.lock();
        rows.iter().any(|&row| table.is_shown_to_another(row, owner))
    }

    /// For a commit that has waited long enough.
    pub fn overtake(&self, master: Member, rows: &[RowHash], places: Option<&Places>) {
        let owner = places.map(|places| places.owner);
        rows.iter().for_each(|&row| self.send(master, Message::Overtake(row, owner)));
    }

    /// For the hub, at each interval. Returns `heir` if that can take over, since no row is held.
    pub fn leave_to(&self, heir: Option<Member>) -> Option<Member> {
        let mut table = self.table.lock();
        let heir = heir.filter(|_| table.is_empty());
        table.heir = heir.filter(|&heir| heir != self.membership.me());
        heir
    }

    fn send(&self, to: Member, message: Message) {
        if to == self.membership.me() {
            return self.receive(to, message);
        }
        let encode = |buffer: &mut Vec<u8>| codec::encode_into(&message, buffer);
        self.membership.mesh().send(to, Channel::Transaction, encode);
    }

    fn receive(&self, from: Member, message: Message) {
        let (now, mut verdicts) = (self.runtime.now(), Verdicts::new());
        match message {
            Message::Join { owner, row, number, purpose } => {
                if !purpose.is_commit() {
                    self.announce_locking(row, now);
                }
                let verdict = self.table.lock().join(owner, row, (from, number), purpose, now);
                verdicts.extend(verdict.map(|verdict| ((from, number), verdict)));
            }
            Message::Locking(row) => self.locked.add(row, now + 2 * self.lease),
            Message::Overtake(row, owner) => self.table.lock().overtake(row, owner),
            Message::Active(owner) => self.table.lock().note_activity(owner, now),
            Message::Leave(owner) => self.table.lock().leave(owner, now, &mut verdicts),
            Message::Yield(owner, kept) => {
                self.table.lock().keep_only(owner, &kept, now, &mut verdicts)
            }
            Message::Dismiss(owner) => self.table.lock().dismiss(owner, &mut verdicts),
            Message::Verdict { number, verdict } => {
                let wait = self.waiting.lock().remove(&number);
                wait.into_iter().for_each(|(_, waiter)| _ = waiter.send(verdict));
            }
        }
        self.tell(verdicts);
    }

    fn announce_locking(&self, row: RowHash, now: Instant) {
        if !self.locked.lasts_until(row, now + self.lease) {
            let view = self.membership.view();
            view.members.iter().for_each(|&member| self.send(member, Message::Locking(row)));
        }
    }

    fn tell(&self, verdicts: Verdicts) {
        for ((member, number), verdict) in verdicts {
            self.send(member, Message::Verdict { number, verdict });
        }
    }

    /// Moves on the queues that are held up by the dead or the idle.
    async fn tend(self: Arc<Self>, interval: Duration, idle_limit: Duration) {
        scopeguard::defer!(self.waiting.lock().clear());
        let mut view = self.membership.view();
        while !self.membership.is_evicted() {
            // Those who wait for a master that has left must not also wait for the next look.
            _ = self.runtime.timeout(interval, self.membership.view_after(view.epoch)).await;
            view = self.membership.view();
            let (now, mut verdicts) = (self.runtime.now(), Verdicts::new());
            self.waiting.lock().retain(|_, (master, _)| !view.has_evicted(*master));
            let ago = |span: Duration| {
                Instant::from_nanos(now.as_nanos().saturating_sub(span.as_nanos() as u64))
            };
            self.locked.expire(now);
            let mut table = self.table.lock();
            table.forget_the_dead(|member| !view.has_evicted(member), now, &mut verdicts);
            if table.expire(ago(self.lease), now, &mut verdicts) {
                self.runtime.probe("queue: a place expired");
            }
            if table.overtake_idle(ago(idle_limit), &mut verdicts) {
                self.runtime.probe("queue: commits overtook an idle holder");
            }
            table.urge_commits();
            drop(table);
            self.tell(verdicts);
        }
    }
}

impl Places {
    /// For the transaction to which `origin` gave this number.
    pub fn new(queues: &Arc<Queues>, origin: Member, number: u64) -> Box<Self> {
        let (masters, held) = Default::default();
        Box::new(Self {
            queues: queues.clone(),
            owner: Owner(origin, number),
            masters,
            held,
            wait: None,
            has_waited: false,
            told_at: Instant::default(),
        })
    }

    pub fn number(&self) -> u64 {
        self.owner.1
    }

    /// Waits for the row. Returns false if it is taken, and the caller would not wait.
    pub async fn join(&mut self, master: Member, row: RowHash, purpose: Purpose) -> Result<bool> {
        if self.held.len() >= PLACES_MAX || self.held.contains(&row) {
            return Ok(true);
        }
        if self.wait.as_ref().is_none_or(|wait| wait.row != row) {
            self.ask(master, row, purpose);
        }
        while !self.queues.membership.is_evicted() {
            let (runtime, wait) = (&self.queues.runtime, self.wait.as_mut().expect("it has asked"));
            let verdict = runtime.timeout_at(wait.deadline, &mut wait.verdict).await;
            // Being forgotten, or tiring of it, comes to the same as being told.
            let verdict = verdict.ok().and_then(Result::ok).unwrap_or(Verdict::Granted);
            self.stop_waiting();
            match verdict {
                Verdict::Elsewhere(heir) => {
                    self.queues.runtime.probe("queue: a request followed the hub");
                    self.ask(heir, row, purpose);
                    continue;
                }
                Verdict::Taken => return Ok(false),
                Verdict::GiveUp => {
                    self.queues.runtime.probe("queue: a waiter was dismissed");
                    break;
                }
                Verdict::Deadlock => self.queues.runtime.probe("queue: a deadlock was avoided"),
                Verdict::HandedOn => self.has_waited = true,
                Verdict::Granted if self.queues.membership.is_evicted() => break,
                Verdict::Granted => {}
            }
            self.held.push(row);
            return Ok(true);
        }
        Err(Error::Unavailable)
    }

    fn ask(&mut self, master: Member, row: RowHash, purpose: Purpose) {
        self.stop_waiting();
        let (queues, (sender, verdict)) = (&self.queues, oneshot::channel());
        let is_here = master == queues.membership.me();
        let leases = if is_here { LEASES_WAITED_MAX } else { LEASES_WAITED_AFAR_MAX };
        let (number, deadline) =
            (queues.new_number(), queues.runtime.now() + queues.lease * leases);
        queues.waiting.lock().insert(number, (master, sender));
        queues.send(master, Message::Join { owner: self.owner, row, number, purpose });
        self.masters.extend((!self.masters.contains(&master)).then_some(master));
        self.told_at = queues.runtime.now();
        self.wait = Some(Wait { row, number, deadline, verdict });
    }

    fn stop_waiting(&mut self) {
        if let Some(wait) = self.wait.take() {
            self.queues.waiting.lock().remove(&wait.number);
        }
    }

    /// Keeps commits from taking a holder for idle, if it is called more often than `idle_limit`.
    pub fn note_activity(&mut self, now: Instant, idle_limit: Duration) {
        if now.duration_since(self.told_at) >= idle_limit / 8 {
            self.told_at = now;
            self.masters.iter().for_each(|&it| self.queues.send(it, Message::Active(self.owner)));
        }
    }

    pub fn keep_only(&mut self, master: Member, kept: Vec<RowHash>) {
        self.held.retain(|row| kept.contains(row));
        self.queues.send(master, Message::Yield(self.owner, kept));
    }

    pub fn dismiss_waiters(&self, master: Member) {
        self.queues.send(master, Message::Dismiss(self.owner));
    }
}

impl Drop for Places {
    fn drop(&mut self) {
        self.stop_waiting();
        self.masters
            .iter()
            .for_each(|&master| self.queues.send(master, Message::Leave(self.owner)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_messages() {
        conclave_simulator::fuzz_codec!(Message);
    }
}
