//! Cluster-wide queues for rows that interactive transactions lock.
//!
//! An interactive transaction shows its client what it read, so it cannot quietly be run again.
//! Those that say they will change a row therefore take it in turns. The hub keeps all the queues,
//! since that is where the transactions on hot rows run: a row then passes from one to the next
//! without a message. This is for fairness only: the check at commit stands behind it, so a place
//! may expire, and the queues of a hub that dies are simply forgotten.

mod table;

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use conclave_cluster::Membership;
use conclave_mesh::Channel;
use conclave_runtime::{Instant, Runtime};
use conclave_tree::TreeId;
use conclave_types::{HashMap, Member, codec};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tokio::sync::oneshot;

use self::table::{Owner, RowHash, Table, Verdict, Verdicts};
use crate::{Error, Result, Settings};

/// Beyond this many rows a transaction queues no more, which bounds the queues' memory.
const PLACES_MAX: usize = 256;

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
        may_wait: bool,
    },
    Leave(Owner),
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
}

/// One transaction's places. Dropping this leaves all its queues, wherever they were joined.
pub(crate) struct Places {
    queues: Arc<Queues>,
    owner: Owner,
    masters: SmallVec<[Member; 1]>,
    held: SmallVec<[RowHash; 4]>,
    /// Outlasts the future that waits, so that the next can go on from the same place.
    wait: Option<Wait>,
    /// So others are probably waiting for it in their turn.
    pub has_waited: bool,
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
        });
        let weak = Arc::downgrade(&queues);
        membership.mesh().serve(Channel::Transaction, move |from, message| {
            if let Some(queues) = weak.upgrade() {
                queues.receive(from, codec::decode(message).expect("a member sends only these"));
            }
        });
        runtime.spawn(queues.clone().tend(settings.queue_check_interval));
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
            Message::Join { owner, row, number, may_wait } => {
                let verdict = self.table.lock().join(owner, row, (from, number), may_wait, now);
                verdicts.extend(verdict.map(|verdict| ((from, number), verdict)));
            }
            Message::Leave(owner) => self.table.lock().leave(owner, now, &mut verdicts),
            Message::Dismiss(owner) => self.table.lock().dismiss(owner, &mut verdicts),
            Message::Verdict { number, verdict } => {
                let wait = self.waiting.lock().remove(&number);
                wait.into_iter().for_each(|(_, waiter)| _ = waiter.send(verdict));
            }
        }
        self.tell(verdicts);
    }

    fn tell(&self, verdicts: Verdicts) {
        for ((member, number), verdict) in verdicts {
            self.send(member, Message::Verdict { number, verdict });
        }
    }

    /// Moves on the queues that are held up by the dead or the idle.
    async fn tend(self: Arc<Self>, interval: Duration) {
        scopeguard::defer!(self.waiting.lock().clear());
        while !self.membership.is_evicted() {
            self.runtime.sleep(interval).await;
            let (view, now, mut verdicts) =
                (self.membership.view(), self.runtime.now(), Verdicts::new());
            self.waiting.lock().retain(|_, (master, _)| !view.has_evicted(*master));
            let cutoff = now.as_nanos().saturating_sub(self.lease.as_nanos() as u64);
            let mut table = self.table.lock();
            table.forget_the_dead(|member| !view.has_evicted(member), now, &mut verdicts);
            if table.expire(Instant::from_nanos(cutoff), now, &mut verdicts) {
                self.runtime.probe("queue: a place expired");
            }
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
        })
    }

    pub fn number(&self) -> u64 {
        self.owner.1
    }

    /// Waits for the row. Returns false if it is taken, and the caller would not wait.
    pub async fn join(
        &mut self,
        master: Member,
        tree: TreeId,
        key: &[u8],
        may_wait: bool,
    ) -> Result<bool> {
        let row = rustc_hash::FxBuildHasher.hash_one((tree, key));
        if self.held.len() >= PLACES_MAX || self.held.contains(&row) {
            return Ok(true);
        }
        if self.wait.as_ref().is_none_or(|wait| wait.row != row) {
            self.ask(master, row, may_wait);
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
                    self.ask(heir, row, may_wait);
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

    fn ask(&mut self, master: Member, row: RowHash, may_wait: bool) {
        self.stop_waiting();
        let (queues, (sender, verdict)) = (&self.queues, oneshot::channel());
        let is_here = master == queues.membership.me();
        let leases = if is_here { LEASES_WAITED_MAX } else { LEASES_WAITED_AFAR_MAX };
        let (number, deadline) =
            (queues.new_number(), queues.runtime.now() + queues.lease * leases);
        queues.waiting.lock().insert(number, (master, sender));
        queues.send(master, Message::Join { owner: self.owner, row, number, may_wait });
        self.masters.extend((!self.masters.contains(&master)).then_some(master));
        self.wait = Some(Wait { row, number, deadline, verdict });
    }

    fn stop_waiting(&mut self) {
        if let Some(wait) = self.wait.take() {
            self.queues.waiting.lock().remove(&wait.number);
        }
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
