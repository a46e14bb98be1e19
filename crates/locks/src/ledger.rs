//! What one locker has been granted, and what it is asking for.

use std::sync::Arc;
use std::time::Duration;

use conclave_runtime::Instant;
use conclave_transaction::{Lock, Note};
use conclave_types::HashMap;
use smallvec::SmallVec;
use tokio::sync::Notify;

use crate::Blockade;
use crate::claim::{Claim, Domain, Manner, Modes, Owner};
use crate::message::Terms;
use crate::table::{USUAL_LOCKS, Verdict};

pub(crate) struct Ledger {
    pub owner: Owner,
    pub held: HashMap<Lock, Modes>,
    /// What it has gained since it last settled.
    pub untold: Vec<Claim>,
    /// All in which a master may know of it.
    pub domains: SmallVec<[Domain; 4]>,
    pub request: Option<Request>,
    pub answered: Arc<Notify>,
    pub waits: u32,
    /// One of its domains has had a new term, so a master may have been told of its locks a second time.
    pub has_met_roll_call: bool,
    pub blame: Blame,
}

/// What masters have said that it costs others. It is added up here, since they may be many, and may change.
#[derive(Default)]
pub(crate) struct Blame {
    waited: Duration,
    lasted: Duration,
    /// When the first report came, and what it said of `lasted`.
    first: Option<(Instant, Duration)>,
}

impl Blame {
    /// Takes a report on the latest moments, and returns it with the sums.
    pub fn add(&mut self, report: Blockade, now: Instant) -> Blockade {
        let (since, before) = *self.first.get_or_insert((now, report.latest));
        let lasted = (self.lasted + report.latest).min(before + (now - since));
        let latest = lasted - std::mem::replace(&mut self.lasted, lasted);
        self.waited += report.waited;
        Blockade { waited: self.waited, lasted, latest, ..report }
    }
}

/// It outlasts the future that waits, so that the next can go on from the same place in the queue.
pub(crate) struct Request {
    pub number: u64,
    pub claims: Vec<Claim>,
    pub terms: Terms,
    pub manner: Manner,
    /// When the first claim was first asked for.
    pub since: Instant,
    pub verdict: Option<Verdict>,
}

/// A request that is made again, as at a new master, has a higher number but is the same wait. Otherwise each change of
/// master would start the search for a deadlock afresh. Numbers of earlier releases lack the mark.
const MARK: u64 = 1 << 63;
const REPEAT_BITS: u32 = 12;

pub(crate) fn first_request(unique: u64) -> u64 {
    MARK | unique << REPEAT_BITS
}

pub(crate) fn repeat(request: u64) -> Option<u64> {
    Some(request + 1).filter(|&next| wait_of(next) == wait_of(request))
}

/// Tells a session's waits apart.
pub(crate) fn wait_of(request: u64) -> u64 {
    if request & MARK == 0 { request } else { request >> REPEAT_BITS }
}

impl Ledger {
    pub fn new(owner: Owner, answered: Arc<Notify>) -> Self {
        let (held, untold, domains, blame) = Default::default();
        let (request, waits, has_met_roll_call) = Default::default();
        Self { owner, held, untold, domains, request, answered, waits, has_met_roll_call, blame }
    }

    pub fn modes_of(&self, lock: &Lock) -> Modes {
        self.held.get(lock).copied().unwrap_or_default()
    }

    pub fn has(&self, claim: &Claim) -> bool {
        self.modes_of(&claim.lock).contains(claim.modes)
    }

    pub fn covers(&self, Note { lock, mode, .. }: &Note) -> bool {
        !self.modes_of(lock).and(Modes::real(*mode).with(Modes::pass(*mode))).is_empty()
    }

    pub fn claims(&self) -> impl Iterator<Item = Claim> {
        self.held.iter().map(|(lock, &modes)| Claim { lock: lock.clone(), modes })
    }

    pub fn note_domain(&mut self, domain: Domain) {
        if !self.domains.contains(&domain) {
            self.domains.push(domain);
        }
    }

    /// Returns whether it is new.
    pub fn add(&mut self, claim: &Claim) -> bool {
        self.note_domain(claim.domain());
        if self.held.capacity() == 0 {
            self.held.reserve(USUAL_LOCKS);
        }
        let own = self.held.entry(claim.lock.clone()).or_default();
        !std::mem::replace(own, own.with(claim.modes)).contains(claim.modes)
    }

    pub fn remove(&mut self, claim: &Claim) {
        match self.modes_of(&claim.lock).without(claim.modes) {
            left if left.is_empty() => self.held.remove(&claim.lock),
            left => self.held.insert(claim.lock.clone(), left),
        };
    }

    /// A request that is still open was made in terms that still hold: see [`Self::ask_again_in`].
    pub fn hear(&mut self, number: u64, verdict: Verdict) {
        let is_open = |it: &mut Request| it.number == number && it.verdict.is_none();
        let Some(request) = self.request.take_if(is_open) else { return };
        if verdict == Verdict::HandedOn {
            self.waits = self.waits.saturating_add(1);
        }
        let count = match verdict {
            Verdict::Granted(count) => count,
            Verdict::HandedOn | Verdict::Behind(_) => 1,
            _ => 0,
        };
        for claim in &request.claims[..count] {
            if self.add(claim) {
                self.untold.push(claim.clone());
            }
        }
        self.request = Some(Request { verdict: Some(verdict), ..request });
        self.answered.notify_one();
    }

    /// Closes a request that names the domain, so that no reply to it counts (invariant 2).
    pub fn ask_again_in(&mut self, domain: Domain) {
        self.has_met_roll_call |= self.domains.contains(&domain);
        if let Some(request) = &self.request
            && request.terms.iter().any(|it| it.0 == domain)
        {
            self.hear(request.number, Verdict::AskAgain);
        }
    }
}
