//! The least service that needs all of this layer: one mutex in each domain, for one client on each member.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use conclave_cluster::Membership;
use conclave_masters::{Gone, Kind, Masters, Mastership, Service, Term};
use conclave_runtime::Watched;
use conclave_transaction::Result;
use conclave_types::Member;
use serde::{Deserialize, Serialize};

pub struct Mutexes {
    pub masters: Masters<Self>,
    membership: Membership,
    state: Watched<State>,
}

#[derive(Default)]
struct State {
    adopted: BTreeMap<u16, Mastership>,
    held: BTreeSet<u16>,
    /// For the domains that it serves: the holder, and then those who wait.
    queues: BTreeMap<u16, VecDeque<Member>>,
    gone: Gone,
}

#[derive(Serialize, Deserialize)]
pub enum Message {
    Lock,
    Granted,
    Release,
}

impl Mutexes {
    pub fn new(masters: Masters<Self>, membership: &Membership) -> Self {
        Self { masters, membership: membership.clone(), state: Watched::default() }
    }

    pub async fn lock(&self, domain: u16, wish: Member) -> Result<()> {
        loop {
            let (master, term) = self.masters.find(domain, wish).await?;
            self.masters.send(master, domain, term, Message::Lock);
            let outcome = |it: &State| {
                let is_held = it.held.contains(&domain);
                let is_over = it.adopted[&domain].term != term;
                (is_held || is_over).then_some(is_held)
            };
            if self.state.wait_for(outcome).await {
                return Ok(());
            }
        }
    }

    pub fn release(&self, domain: u16) {
        self.state.update(|state| {
            state.held.remove(&domain);
            let Mastership { term, master } = state.adopted[&domain];
            master.inspect(|&master| self.masters.send(master, domain, term, Message::Release));
        });
    }

    /// What a transaction that takes no lock asks as it commits.
    pub fn is_surely_free(&self, domain: u16) -> bool {
        self.masters.is_loaded()
            && self.state.read(|state| {
                state.adopted.get(&domain).is_none_or(|it| it.master.is_none())
                    || state.queues.get(&domain).is_some_and(VecDeque::is_empty)
            })
    }

    /// Stops serving the domain if it is unused, and returns the term that is then to be vacated.
    pub fn close(&self, domain: u16) -> Option<Term> {
        self.state.update(|state| {
            state.queues.get(&domain).filter(|queue| queue.is_empty())?;
            state.queues.remove(&domain).map(|_| state.adopted[&domain].term)
        })
    }

    pub fn has_forgotten(&self, member: Member) -> bool {
        self.state.read(|state| state.gone.contains(member))
    }

    fn leave(&self, state: &mut State, domain: u16, member: Member) {
        let Some(queue) = state.queues.get_mut(&domain) else { return };
        let was_holder = queue.front() == Some(&member);
        queue.retain(|&it| it != member);
        if let Some(&next) = queue.front().filter(|_| was_holder) {
            self.masters.send(next, domain, state.adopted[&domain].term, Message::Granted);
        }
    }
}

impl Service for Mutexes {
    type Domain = u16;
    type Report = bool;
    type Message = Message;

    const KIND: Kind = Kind::Sequences;

    fn adopt(&self, domain: u16, new: Mastership) -> bool {
        self.state.update(|state| {
            let old = state.adopted.insert(domain, new).unwrap_or_default();
            assert!(old.term < new.term || old == new, "a term went back");
            state.queues.remove(&domain);
            state.held.contains(&domain)
        })
    }

    fn serve(&self, domain: u16, _: Term, reports: Vec<(Member, bool)>) {
        let holders = reports.into_iter().filter(|it| it.1).map(|it| it.0);
        self.state.update(|state| state.queues.insert(domain, holders.collect()));
    }

    fn receive(&self, from: Member, domain: u16, term: Term, message: Message) {
        self.state.update(|state| match message {
            Message::Granted => _ = state.held.insert(domain),
            Message::Release => self.leave(state, domain, from),
            Message::Lock => {
                let Some(queue) = state.queues.get_mut(&domain) else { return };
                if queue.is_empty() {
                    self.masters.send(from, domain, term, Message::Granted);
                }
                queue.push_back(from);
            }
        });
    }

    fn forget(&self, gone: &Gone) {
        self.state.update(|state| {
            state.gone = gone.clone();
            for (domain, queue) in state.queues.clone() {
                for member in queue.into_iter().filter(|&it| gone.contains(it)) {
                    self.leave(state, domain, member);
                }
            }
        });
    }

    fn heir(&self, _: Self::Domain) -> Member {
        self.membership.view().on_duty().next().unwrap()
    }
}
