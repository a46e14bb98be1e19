//! What the members tell each home of its trees, and what the hub tells them of all homes.

use std::collections::BTreeMap;

use conclave_mesh::Channel;
use conclave_routing::Router;
use conclave_transaction::{Growth, TreeId};
use conclave_types::{Member, codec};
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};

use crate::Compactor;
use crate::control::Event;
use crate::memory::Memories;
use crate::policy::{Activity, Outlook, Policy};
use crate::readers::Lineup;

/// A silent home's last outlook counts for so many ticks. By then it has an heir.
const TICKS_OF_AN_OUTLOOK: u32 = 40;

/// What one member has seen of one home's trees in one tick.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Report {
    pub activity: Activity,
    /// For the hub: the bytes that the member's runs may use, and how its own trees fare.
    pub own: Option<(u64, Outlook)>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Advice {
    pub of_all: Outlook,
    /// The members that have just reported, and the memory of their runs.
    pub memories: Vec<(Member, u64)>,
}

/// What one tick has for the other members.
pub(crate) struct Mail {
    /// By the homes of the trees.
    pub activities: BTreeMap<Member, Activity>,
    pub hub: Hub,
}

pub(crate) enum Hub {
    /// This member is the hub, and has made the advice itself.
    Here(Advice),
    /// Another member is, and is to hear this member's outlook.
    Elsewhere(Member, Outlook),
}

/// What the hub knows of the other members.
#[derive(Default)]
pub(crate) struct Advisor {
    memories: Memories,
    /// Those of the other members, and how many ticks ago they came.
    outlooks: BTreeMap<Member, (Outlook, u32)>,
    advice: Advice,
}

#[derive(Default)]
pub(crate) struct Reporter {
    /// At the last report.
    pages_read: u64,
    /// What other homes have counted of their trees.
    handover: Vec<(TreeId, Growth)>,
}

impl Reporter {
    /// Puts what this member has seen of its own trees before the `policy`, and returns the rest by their
    /// homes. One that is no home has its misses go to the `hub`.
    pub fn next(
        &mut self,
        router: &Router,
        policy: &mut Policy,
        home_of: impl Fn(TreeId) -> Option<Member>,
        hub: Option<Member>,
    ) -> BTreeMap<Member, Activity> {
        let database = router.database();
        let (pages, meters) = (database.forest().pages().statistics(), database.meters());
        let read = pages.pages_read - std::mem::replace(&mut self.pages_read, pages.pages_read);
        let misses = if pages.evicted_pages > 0 { read } else { 0 };
        let (mut reports, mut sampled) = (BTreeMap::<Option<Member>, Activity>::new(), 0);
        for it in meters.lookups.take() {
            sampled += it.1.all;
            reports.entry(home_of(it.0)).or_default().lookups.push(it);
        }
        // A scan or a recovery reads pages too.
        reports.entry(hub).or_default().misses =
            misses.min(sampled * database.settings().growth_sampling);
        for it in meters.growth.take() {
            reports.entry(home_of(it.0)).or_default().growth.push(it);
        }
        for it in meters.clutter.take() {
            let home = router.other_owner_of_scan(it.0, &it.1.start, it.1.direction);
            reports.entry(home).or_default().clutter.push(it);
        }
        let inherited = self.handover.extract_if(.., |it| home_of(it.0).is_none());
        for it in inherited.chain(policy.hand_over(|tree| home_of(tree).is_some())) {
            reports.entry(home_of(it.0)).or_default().handed_over.push(it);
        }
        policy.hear(reports.remove(&None).unwrap_or_default());
        reports.into_iter().filter_map(|(home, report)| Some((home?, report))).collect()
    }

    /// What has just become this member's own is kept for the next report.
    pub fn note_handover(
        &mut self,
        handover: &[(TreeId, Growth)],
        home_of: impl Fn(TreeId) -> Option<Member>,
    ) {
        self.handover.retain(|it| home_of(it.0).is_none());
        self.handover.extend(handover.iter().filter(|it| home_of(it.0).is_some()));
    }
}

impl Activity {
    fn has_news(&self) -> bool {
        let has_growth = !self.growth.is_empty() || !self.handed_over.is_empty();
        has_growth || !self.clutter.is_empty() || self.misses > 0
    }

    fn append(&mut self, later: Self) {
        self.growth.extend(later.growth);
        self.handed_over.extend(later.handed_over);
        self.clutter.extend(later.clutter);
        self.lookups.extend(later.lookups);
        self.misses += later.misses;
    }
}

impl Advisor {
    /// Takes another member's report, and returns the answer to it.
    pub fn hear(&mut self, from: Member, report: Report, policy: &mut Policy) -> Vec<u8> {
        if let Some((memory, outlook)) = report.own {
            self.memories.hear(from, memory);
            self.outlooks.insert(from, (outlook, 0));
        }
        policy.hear(report.activity);
        self.advice.of_all.is_behind |= policy.is_behind();
        codec::encode(&self.advice)
    }

    /// On the hub, once for each tick.
    pub fn advise(&mut self, mut of_all: Outlook) -> Advice {
        self.outlooks.retain(|_, (_, ticks)| *ticks < TICKS_OF_AN_OUTLOOK);
        for (other, ticks) in self.outlooks.values_mut() {
            *ticks += 1;
            of_all.is_behind |= other.is_behind;
            of_all.warm_trees.extend(&other.warm_trees);
            of_all.handover.extend(&other.handover);
        }
        of_all.warm_trees.sort_unstable();
        self.advice = Advice { of_all, memories: self.memories.close_tick() };
        self.advice.clone()
    }
}

impl Compactor {
    /// The task that talks to the hub, so that no flush waits for its answer.
    pub(crate) async fn keep_reporting(
        self,
        mut outbox: mpsc::Receiver<Mail>,
        events: mpsc::Sender<Event>,
    ) {
        let (meters, mut lineup) = (self.database().meters(), Lineup::default());
        while let Some(mut mail) = outbox.recv().await {
            // The ticks that have passed while the hub was slow are sent as one.
            while let Ok(later) = outbox.try_recv() {
                for (home, activity) in later.activities {
                    mail.activities.entry(home).or_default().append(activity);
                }
                mail.hub = later.hub;
            }
            let advice = self.exchange(mail).await;
            let handover = advice.as_ref().map(|it| it.of_all.handover.clone());
            let Advice { of_all, memories } = advice.unwrap_or_default();
            self.choose_proxies(&memories);
            self.choose_readers(&mut lineup, &memories);
            meters.growth.set_too_fast(of_all.is_behind);
            meters.lookups.set_warm_trees(of_all.warm_trees);
            if let Some(handover) = handover {
                _ = events.send(Event::Handover(handover)).await;
            }
        }
    }

    /// Sends the reports, and returns the hub's advice. A report that is lost only puts a flush or a retrieval off.
    async fn exchange(&self, Mail { mut activities, hub }: Mail) -> Option<Advice> {
        let (database, mesh) = (self.database(), self.membership().mesh());
        let for_hub = match &hub {
            Hub::Here(_) => None,
            Hub::Elsewhere(hub, _) => activities.remove(hub),
        };
        for (home, activity) in activities.into_iter().filter(|it| it.1.has_news()) {
            drop(mesh.call(home, Channel::Growth, &codec::encode(&Report { activity, own: None })));
        }
        let (hub, outlook) = match hub {
            Hub::Here(advice) => return Some(advice),
            Hub::Elsewhere(hub, outlook) => (hub, outlook),
        };
        let activity = for_hub.unwrap_or_default();
        let has_news = activity.has_news() || !outlook.handover.is_empty();
        if !has_news && !database.meters().growth.is_too_fast() && !database.has_runs() {
            return None;
        }
        let report = Report { activity, own: Some((database.runs().memory(), outlook)) };
        let call = mesh.call(hub, Channel::Growth, &codec::encode(&report));
        let reply = self.runtime().timeout(self.settings.retry_pause, call).await.ok()?.ok()?;
        Some(codec::decode(&reply).expect("a member answers only with advice"))
    }

    pub(crate) fn serve_reports(&self, events: mpsc::Sender<Event>) {
        self.membership().mesh().serve_calls(Channel::Growth, move |from, message| {
            let report = codec::decode(&message).expect("a member sends only reports");
            let (events, (reply, answer)) = (events.clone(), oneshot::channel());
            async move {
                _ = events.send(Event::Report { from, report, reply }).await;
                // Only an incarnation that is ending has no answer.
                answer.await.unwrap_or_else(|_| codec::encode(&Advice::default()))
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use conclave_transaction::{Clutter, Lookups};

    use super::*;

    /// Release 0.5.0 has the activity's five fields in the report itself.
    #[test]
    fn a_report_has_the_bytes_of_release_0_5() {
        let growth = |added| vec![(TreeId::ROOT, Growth { added, ..Growth::default() })];
        let lookups = vec![(TreeId::ROOT, Lookups { all: 3, cold: 4 })];
        let own = Some((6_u64, (true, vec![TreeId::ROOT], growth(7))));
        let clutter = Vec::<(TreeId, Clutter)>::new();
        let old = codec::encode(&(growth(1), growth(2), clutter, lookups, 5_u64, own));
        let report: Report = codec::decode(&old).unwrap();
        let Activity { growth, handed_over, lookups, misses, .. } = &report.activity;
        let numbers = [growth[0].1.added, handed_over[0].1.added, lookups[0].1.all, *misses];
        assert_eq!((numbers, codec::encode(&report)), ([1, 2, 3, 5], old));
    }
}
