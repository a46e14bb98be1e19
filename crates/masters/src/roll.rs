//! Adopting terms, calling the roll, and delivering messages.

use std::collections::BTreeMap;
use std::sync::Arc;

use conclave_cluster::{Stage, View};
use conclave_runtime::{Bug, Runtime, Watched};
use conclave_types::{Epoch, Member, codec};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use crate::clerk::Errand;
use crate::views::Views;
use crate::{Masters, Mastership, Service, Term};

/// What members send each other, for a service with these domains, reports and messages.
#[derive(Serialize, Deserialize)]
pub(crate) enum Envelope<D, R, M> {
    /// The sender has the view of this epoch.
    View(Epoch),
    /// The sender is the master of these, and calls the roll; or it has vacated them.
    Call(Vec<(D, Mastership)>),
    /// The sender has adopted this term of the receiver's, on its call or from the stored row.
    Here(D, Term, R),
    Message(D, Term, M),
}

type EnvelopeOf<S> =
    Envelope<<S as Service>::Domain, <S as Service>::Report, <S as Service>::Message>;

pub(crate) struct Roll<S: Service> {
    pub masters: Masters<S>,
    pub service: Arc<S>,
    /// Held around every call of the service, and shared only for `receive`.
    state: RwLock<State<S>>,
    /// Whether every member has a view with this one.
    pub is_known: Watched<bool>,
}

struct State<S: Service> {
    views: Views,
    calls: BTreeMap<S::Domain, Call<S>>,
    /// What has come for a term that this member has not adopted, or does not serve yet. Each sender waits
    /// for an answer, which bounds it.
    early: BTreeMap<S::Domain, Vec<(Member, EnvelopeOf<S>)>>,
    /// A domain that is not listed as adopted may have been vacated in any term up to this.
    forgotten: Term,
}

/// A roll call of this member's that is under way.
struct Call<S: Service> {
    term: Term,
    view: Arc<View>,
    /// The master before this one, if that has been evicted.
    evicted: Option<Member>,
    reports: BTreeMap<Member, S::Report>,
}

impl<S: Service> Roll<S> {
    pub fn start(masters: Masters<S>, service: Arc<S>) -> Arc<Self> {
        let (views, calls, early, forgotten) = Default::default();
        let state = RwLock::new(State { views, calls, early, forgotten });
        let roll = Arc::new(Self { masters, service, state, is_known: Watched::default() });
        let weak = Arc::downgrade(&roll);
        roll.masters.0.membership.mesh().serve(S::KIND.channel(), move |from, bytes| {
            if let Some(roll) = weak.upgrade() {
                roll.receive(from, codec::decode(bytes).expect("a member sends only these"));
            }
        });
        roll.runtime().spawn(roll.clone().follow_views());
        roll
    }

    fn runtime(&self) -> &Runtime {
        &self.masters.0.runtime
    }

    async fn follow_views(self: Arc<Self>) {
        let membership = &self.masters.0.membership;
        let (mut next, mut told) = (Ok(membership.view()), None);
        while let Ok(view) = next {
            if told.replace(view.members_since) != Some(view.members_since) {
                self.state.write().views.note_own(view.clone());
                let news = Envelope::View(view.epoch);
                view.members.iter().for_each(|&member| self.masters.post(member, &news));
            }
            self.masters.0.wake_clerk.notify_one();
            next = membership.view_after(view.epoch).await;
        }
    }

    fn receive(&self, from: Member, envelope: EnvelopeOf<S>) {
        let state = self.state.read();
        match envelope {
            Envelope::Message(domain, term, message)
                if term == self.masters.of(domain).term && !state.calls.contains_key(&domain) =>
            {
                self.service.receive(from, domain, term, message);
            }
            envelope => {
                drop(state);
                self.handle(&mut self.state.write(), from, envelope);
            }
        }
    }

    fn handle(&self, state: &mut State<S>, from: Member, envelope: EnvelopeOf<S>) {
        match envelope {
            Envelope::View(epoch) => self.hear_of_view(state, from, epoch),
            Envelope::Call(mut news) => {
                news.retain(|&(domain, new)| {
                    let may_be_stale = new.term <= state.forgotten
                        && self.masters.of(domain) == Mastership::default();
                    if may_be_stale {
                        self.masters.order(domain, Errand::Read);
                    }
                    !may_be_stale
                });
                self.adopt_with(state, news);
            }
            Envelope::Here(domain, term, _) | Envelope::Message(domain, term, _)
                if term > self.masters.of(domain).term =>
            {
                self.runtime().probe("masters: heard of its own term from another");
                state.early.entry(domain).or_default().push((from, envelope));
                self.masters.order(domain, Errand::Read);
            }
            Envelope::Here(domain, term, report) => {
                // Otherwise it is outdated, or from a joiner, which holds nothing.
                if let Some(call) = state.calls.get_mut(&domain).filter(|it| it.term == term) {
                    call.reports.insert(from, report);
                    self.end_call(state, domain);
                }
            }
            Envelope::Message(domain, term, message) => {
                let adopted = self.masters.of(domain).term;
                if term < adopted && !self.runtime().planted(Bug("AcceptAnOldTerm")) {
                    self.runtime().probe("masters: dropped a message of an old term");
                } else if state.calls.contains_key(&domain) {
                    let envelope = Envelope::Message(domain, term, message);
                    state.early.entry(domain).or_default().push((from, envelope));
                } else {
                    self.service.receive(from, domain, adopted, message);
                }
            }
        }
    }

    fn hear_of_view(&self, state: &mut State<S>, from: Member, epoch: Epoch) {
        state.views.hear(from, epoch).into_iter().for_each(|gone| self.service.forget(gone));
        if state.views.is_common(Epoch::default()) {
            self.is_known.set(true);
        }
        for domain in Vec::from_iter(state.calls.keys().copied()) {
            self.end_call(state, domain);
        }
    }

    /// Adopts those that are new. They are durable.
    pub fn adopt(&self, news: Vec<(S::Domain, Mastership)>) {
        self.adopt_with(&mut self.state.write(), news);
    }

    fn adopt_with(&self, state: &mut State<S>, mut news: Vec<(S::Domain, Mastership)>) {
        let (me, view) = (self.masters.0.membership.me(), self.masters.0.membership.view());
        news.retain(|&(domain, new)| new.term > self.masters.of(domain).term);
        let is_own = |&(domain, new): &(S::Domain, Mastership)| {
            new.master.or(self.masters.of(domain).master) == Some(me)
        };
        let own = Vec::from_iter(news.iter().copied().filter(is_own));
        if !own.is_empty() {
            let call = Envelope::Call(own);
            let others = view.members.iter().filter(|&&member| member != me);
            others.for_each(|&member| self.masters.post(member, &call));
        }
        for (domain, new @ Mastership { term, master }) in news {
            let evicted = self.masters.of(domain).master.filter(|&it| view.has_evicted(it));
            let report = self.service.adopt(domain, new);
            self.masters.0.adopted.write().insert(domain, new);
            if state.calls.remove(&domain).is_some() {
                self.runtime().probe("masters: a roll call was overtaken");
            }
            if master == Some(me) {
                self.runtime().probe("masters: called the roll");
                let reports = BTreeMap::from([(me, report)]);
                state.calls.insert(domain, Call { term, view: view.clone(), evicted, reports });
            } else if let Some(master) = master {
                self.masters.post(master, &Envelope::Here(domain, term, report));
            }
            self.deliver_early(state, domain);
            self.end_call(state, domain);
        }
        self.masters.wake_waiters();
    }

    fn deliver_early(&self, state: &mut State<S>, domain: S::Domain) {
        for (from, envelope) in state.early.remove(&domain).unwrap_or_default() {
            if !state.views.is_gone(from) {
                self.handle(state, from, envelope);
            }
        }
    }

    /// Begins to serve, if the roll call is complete (invariant 2).
    fn end_call(&self, state: &mut State<S>, domain: S::Domain) {
        let Some(Call { view, reports, .. }) = state.calls.get(&domain) else { return };
        let is_done =
            |member: &Member| reports.contains_key(member) || state.views.is_gone(*member);
        let is_complete =
            state.views.is_common(view.members_since) && view.members.iter().all(is_done);
        if !is_complete && !self.runtime().planted(Bug("ServeBeforeAllAnswer")) {
            return;
        }
        let Call { term, view, evicted, mut reports } =
            state.calls.remove(&domain).expect("it was there");
        if view.members.iter().any(|&member| state.views.is_gone(member)) {
            self.runtime().probe("masters: a roll call outlasted a member");
        }
        reports.retain(|&member, _| !state.views.is_gone(member));
        self.service.serve(domain, term, reports.into_iter().collect());
        if let Some(evicted) = evicted {
            self.masters.0.membership.reach_for(evicted, Stage::MastersServe);
        }
        self.deliver_early(state, domain);
    }

    /// Keeps vacant domains from filling the memory. Only the clerk calls it, and so never between reading a
    /// mastership and adopting that.
    pub fn forget_vacancies(&self, up_to: Term) {
        let mut state = self.state.write();
        state.forgotten = state.forgotten.max(up_to);
        self.masters.0.adopted.write().retain(|_, it| it.master.is_some() || it.term > up_to);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_messages() {
        conclave_simulator::fuzz_codec!(Envelope<u16, bool, u64>);
    }
}
