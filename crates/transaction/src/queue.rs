//! Cluster-wide queues for rows that interactive transactions lock.
//!
//! An interactive transaction shows its client what it read, so it cannot quietly be run again.
//! Those that say they will change a row therefore take it in turns. Each row's queue is kept by
//! one member, chosen by hash. This is for fairness only: the check at commit stands behind it, so
//! a place may expire, and the queues of a member that dies are simply forgotten.
//!
//! Deadlocks are not searched for. Every cycle of waits includes one for a row that sorts before a
//! row that the waiter holds, and such a waiter goes on without its place when the queue stands still.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use conclave_cluster::Membership;
use conclave_mesh::{Channel, Mesh};
use conclave_runtime::{Instant, Runtime};
use conclave_tree::TreeId;
use conclave_types::{HashMap, Member, codec};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::{Error, KeyBuffer, Result, Settings};

/// Beyond this many rows a transaction queues no more, which bounds the queues' memory.
const MAX_PLACES: usize = 64;

/// A waiter goes on without its place after this many leases, however the queue moves.
const MAX_LEASES_WAITED: u32 = 3;

type RowHash = u64;
type PlaceNumber = u64;

#[derive(Serialize, Deserialize)]
enum Message {
    Join {
        row: RowHash,
        number: PlaceNumber,
        may_deadlock: bool,
    },
    Leave {
        row: RowHash,
        number: PlaceNumber,
    },
    GoOn {
        number: PlaceNumber,
    },
    /// From the head of the queue, which a failure has blocked.
    Dismiss {
        row: RowHash,
        number: PlaceNumber,
    },
    GiveUp {
        number: PlaceNumber,
    },
}

/// A transaction's place in one queue, at its head or not. Dropping it leaves the queue.
pub(crate) struct Place {
    queues: Arc<Queues>,
    name: (TreeId, KeyBuffer),
    keeper: Member,
    row: RowHash,
    number: PlaceNumber,
}

pub(crate) struct Queues {
    runtime: Runtime,
    membership: Membership,
    lease: Duration,
    deadlock_wait: Duration,
    waiting: Mutex<Waiting>,
    kept: Mutex<HashMap<RowHash, Queue>>,
}

/// This instance's transactions that have not been told to go on yet.
#[derive(Default)]
struct Waiting {
    last_number: PlaceNumber,
    /// The sender is used to say "give up", and dropped to say "go on".
    places: HashMap<PlaceNumber, (Member, oneshot::Sender<()>)>,
}

/// Never empty. The first entry has been told to go on.
struct Queue {
    entries: VecDeque<Entry>,
    moved_at: Instant,
}

struct Entry {
    member: Member,
    number: PlaceNumber,
    may_deadlock: bool,
}

impl Queues {
    pub fn start(runtime: &Runtime, membership: &Membership, settings: &Settings) -> Arc<Self> {
        let queues = Arc::new(Self {
            runtime: runtime.clone(),
            membership: membership.clone(),
            lease: settings.queue_lease,
            deadlock_wait: settings.deadlock_wait,
            waiting: Mutex::default(),
            kept: Mutex::default(),
        });
        let weak = Arc::downgrade(&queues);
        membership.mesh().serve(Channel::Transaction, move |from, message| {
            if let Some(queues) = weak.upgrade() {
                queues.receive(from, codec::decode(message).expect("a member sends only these"));
            }
        });
        runtime.spawn(queues.clone().tend());
        queues
    }

    /// Waits for the row, unless it is among `held`, and adds it to them.
    pub async fn join(
        self: &Arc<Self>,
        tree: TreeId,
        key: &[u8],
        held: &mut Vec<Place>,
    ) -> Result<()> {
        let name = (tree, KeyBuffer::from_slice(key));
        if held.len() >= MAX_PLACES || held.iter().any(|place| place.name == name) {
            return Ok(());
        }
        let may_deadlock = held.iter().any(|place| place.name > name);
        let row = rustc_hash::FxBuildHasher.hash_one(&name);
        let view = self.membership.view();
        let keeper = view.on_duty().nth((row >> 32) as usize % view.on_duty().count());
        let keeper = keeper.expect("somebody is on duty");
        let (sender, told) = oneshot::channel();
        let number = {
            let mut waiting = self.waiting.lock();
            waiting.last_number += 1;
            let number = waiting.last_number;
            waiting.places.insert(number, (keeper, sender));
            number
        };
        let place = Place { queues: self.clone(), name, keeper, row, number };
        send(self.membership.mesh(), keeper, &Message::Join { row, number, may_deadlock });
        // Being told, being forgotten and tiring of it all come to the same.
        if !self.membership.is_evicted()
            && let Ok(Ok(())) = self.runtime.timeout(self.lease * MAX_LEASES_WAITED, told).await
        {
            return Err(Error::Unavailable);
        }
        held.push(place);
        if self.membership.is_evicted() { Err(Error::Unavailable) } else { Ok(()) }
    }

    fn receive(&self, member: Member, message: Message) {
        match message {
            Message::GoOn { number } => drop(self.waiting.lock().places.remove(&number)),
            Message::GiveUp { number } => {
                let place = self.waiting.lock().places.remove(&number);
                place.into_iter().for_each(|(_, waiter)| _ = waiter.send(()));
            }
            Message::Dismiss { row, number } => self.dismiss(row, (member, number)),
            Message::Join { row, number, may_deadlock } => {
                let mut kept = self.kept.lock();
                let moved_at = self.runtime.now();
                let queue = kept.entry(row).or_insert(Queue { entries: VecDeque::new(), moved_at });
                queue.entries.push_back(Entry { member, number, may_deadlock });
                if queue.entries.len() == 1 {
                    self.tell(&queue.entries[0]);
                }
            }
            Message::Leave { row, number } => {
                let mut kept = self.kept.lock();
                let Some(queue) = kept.get_mut(&row) else { return };
                let leaves = |entry: &Entry| (entry.member, entry.number) == (member, number);
                match queue.entries.iter().position(leaves) {
                    Some(0) => self.move_on(queue),
                    Some(index) => drop(queue.entries.remove(index)),
                    None => {}
                }
                if queue.entries.is_empty() {
                    kept.remove(&row);
                }
            }
        }
    }

    fn dismiss(&self, row: RowHash, head: (Member, PlaceNumber)) {
        let mut kept = self.kept.lock();
        let is_headed = |it: &&mut Queue| (it.entries[0].member, it.entries[0].number) == head;
        let Some(queue) = kept.get_mut(&row).filter(is_headed) else { return };
        for Entry { member, number, .. } in queue.entries.drain(1..) {
            self.runtime.probe("queue: a waiter was dismissed");
            send(self.membership.mesh(), member, &Message::GiveUp { number });
        }
    }

    fn move_on(&self, queue: &mut Queue) {
        queue.entries.pop_front();
        queue.moved_at = self.runtime.now();
        if let Some(next) = queue.entries.front() {
            self.tell(next);
        }
    }

    fn tell(&self, entry: &Entry) {
        send(self.membership.mesh(), entry.member, &Message::GoOn { number: entry.number });
    }

    /// Moves on the queues that are held up by the dead, the idle or the deadlocked.
    async fn tend(self: Arc<Self>) {
        scopeguard::defer!(self.waiting.lock().places.clear());
        while !self.membership.is_evicted() {
            self.runtime.sleep(self.deadlock_wait / 5).await;
            let view = self.membership.view();
            self.waiting.lock().places.retain(|_, (keeper, _)| view.contains(*keeper));
            self.kept.lock().retain(|_, queue| {
                while queue.entries.front().is_some_and(|head| !view.contains(head.member)) {
                    self.move_on(queue);
                }
                self.end_standstill(queue);
                !queue.entries.is_empty()
            });
        }
    }

    fn end_standstill(&self, queue: &mut Queue) {
        let still_for = self.runtime.now().duration_since(queue.moved_at);
        if still_for >= self.lease {
            self.runtime.probe("queue: a place expired");
            self.move_on(queue);
        } else if still_for >= self.deadlock_wait {
            let mut behind_head = false;
            queue.entries.retain(|entry| {
                let goes = std::mem::replace(&mut behind_head, true) && entry.may_deadlock;
                if goes {
                    self.runtime.probe("queue: a possible deadlock was broken");
                    self.tell(entry);
                }
                !goes
            });
        }
    }
}

impl Place {
    pub fn dismiss_queue(self) {
        let dismiss = Message::Dismiss { row: self.row, number: self.number };
        send(self.queues.membership.mesh(), self.keeper, &dismiss);
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.queues.waiting.lock().places.remove(&self.number);
        let leave = Message::Leave { row: self.row, number: self.number };
        send(self.queues.membership.mesh(), self.keeper, &leave);
    }
}

fn send(mesh: &Mesh, to: Member, message: &Message) {
    mesh.send(to, Channel::Transaction, |buffer| codec::encode_into(message, buffer));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_messages() {
        conclave_simulator::fuzz_codec!(Message);
    }
}
