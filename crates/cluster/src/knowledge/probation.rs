//! For how long nodes have been slow, and when one that was evicted for it may return.
//!
//! If the load was at fault after all, the next hub would be slow in its turn. So each such eviction
//! is followed by a rest, and repeated ones by ever longer rests. Meanwhile that node stays out, and nobody else
//! is evicted for slowness unless it has stayed slow without any work. A hub that starves is excused only by one that starved too.

use std::collections::BTreeMap;
use std::time::Duration;

use conclave_runtime::Instant;
use conclave_types::NodeId;

use crate::evidence::{Limp, NodeEvidence};
use crate::record::{Record, Token};
use crate::verdict::{self, Links};
use crate::{EpochSummary, Settings, Slowness};

/// The rest begins to double after this many evictions, which may well have had causes of their own.
const PLAIN_RESTS: u32 = 3;
const REST_DOUBLINGS: u32 = 6;

/// For how long such an eviction lengthens the rests after later ones.
const MEMORY: Duration = Duration::from_secs(600);

/// Loss comes by chance, and so a lossy link is quick now and then.
const LULL: Duration = Duration::from_millis(300);

/// A link that a recovery has filled is seen to be quick this long after its end.
const AFTER_RECOVERY: Duration = Duration::from_millis(1500);

/// How many times worse a link may be until the checkpoint after a long recovery has ended.
const LEEWAY_OF_FULL_LINKS: u32 = 5;

#[derive(Default)]
pub(super) struct Probation {
    pub links_full_until: Instant,
    recovering_until: Instant,
    /// How late each member has been at worst in that recovery, even one that has gone.
    worst_delays: BTreeMap<NodeId, Duration>,
    spells: BTreeMap<Token, Spell>,
    /// That after the latest eviction for slowness.
    rest: Option<Rest>,
}

/// A time of being slow without a break of more than [`LULL`].
#[derive(Clone, Copy)]
struct Spell {
    slowness: Slowness,
    first: Instant,
    last: Instant,
}

struct Rest {
    /// Nodes that are slow for one cause go together, or within moments of each other.
    nodes: BTreeMap<NodeId, Slowness>,
    until: Instant,
}

impl Probation {
    pub fn allow_full_links_until(&mut self, end: Instant) {
        self.links_full_until = self.links_full_until.max(end);
    }

    pub fn note_recovery(&mut self, now: Instant) {
        self.recovering_until = now + AFTER_RECOVERY;
    }

    fn follow_recovery(&mut self, members: &[&NodeEvidence], now: Instant) {
        if now >= self.recovering_until {
            return self.worst_delays.clear();
        }
        for report in members.iter().filter_map(|node| node.report.as_ref()) {
            let worst = self.worst_delays.entry(report.member_info.member.node).or_default();
            *worst = report.vigour.delay.max(*worst);
            if report.opening {
                self.note_recovery(now);
            }
        }
    }

    /// Whether it has made another member about as late as `node`. If not, the others may well do it far quicker.
    fn may_be_the_recovery(&self, node: &NodeEvidence, settings: &Settings) -> bool {
        let own = node.report.as_ref().map(|it| it.vigour.delay).unwrap_or_default();
        let alike = (own / 2).max(settings.slow_limit.unwrap_or_default());
        self.worst_delays
            .iter()
            .any(|(&it, &worst)| it != node.member_info.member.node && worst >= alike)
    }

    /// Takes a record that has just been decided. Its history is the only memory that all share.
    pub fn learn(&mut self, record: &Record, now: Instant, settings: &Settings) {
        let Some(latest) = record.history.last().map(EpochSummary::proposed_at) else { return };
        let age = |summary: &EpochSummary| latest.duration_since(summary.proposed_at());
        let recent =
            record.history.iter().map(|summary| (age(summary).unwrap_or_default(), summary));
        let evictions = recent.filter(|&(age, _)| age < MEMORY).map(|(age, summary)| {
            // No load blocks a thread.
            let doubtful = summary.slow_evictions().filter(|&(_, how)| how != Slowness::Stuck);
            (age, Vec::from_iter(doubtful))
        });
        let evictions = Vec::from_iter(evictions.filter(|(_, nodes)| !nodes.is_empty()));
        self.rest = evictions.last().map(|&(age, _)| {
            let repeats = (evictions.len() as u32).saturating_sub(PLAIN_RESTS);
            let length = settings.slow_node_rest * (1 << REST_DOUBLINGS.min(repeats));
            let together = evictions.iter().filter(|it| it.0 < age + settings.slow_node_rest);
            let nodes = together.flat_map(|(_, nodes)| nodes.iter().copied()).collect();
            Rest { nodes, until: now + length.saturating_sub(age) }
        });
    }

    /// Looks at every node, and fills in how it has been limping.
    pub fn review(
        &mut self,
        record: &Record,
        nodes: &mut [NodeEvidence],
        now: Instant,
        settings: &Settings,
    ) {
        let is_member = |node: &NodeEvidence| record.member_with(node.member_info.token).is_some();
        let is_alive_member = |node: &&NodeEvidence| is_member(node) && !node.contact.closed;
        let members = Vec::from_iter(nodes.iter().filter(is_alive_member));
        self.follow_recovery(&members, now);
        let leeway = if now < self.links_full_until { LEEWAY_OF_FULL_LINKS } else { 1 };
        let links = Links::among(&members, leeway);
        let ends = settings.slow_limit.map(|limit| links.ends_to_drop(limit)).unwrap_or_default();
        let diagnose = |node: &NodeEvidence, limit| {
            let has_slow_link = match is_member(node) {
                true => ends.contains(&node.member_info.token),
                false => links.is_slow_to_any(node, limit),
            };
            verdict::diagnose(node, &members, (limit, leeway))
                .or(has_slow_link.then_some(Slowness::Late))
        };
        for node in &*nodes {
            let token = node.member_info.token;
            let spell = self.spells.get(&token).copied();
            // One that is slow must get well below the limit to be quick again.
            let limit =
                settings.slow_limit.map(|limit| if spell.is_some() { limit / 2 } else { limit });
            if let Some(slowness) = limit.and_then(|limit| diagnose(node, limit)) {
                let first = spell.map_or(now, |spell| spell.first);
                self.spells.insert(token, Spell { slowness, first, last: now });
            } else if is_member(node) && spell.is_some_and(|spell| now - spell.last > LULL) {
                self.spells.remove(&token);
            }
        }
        // A newcomer must be quick for longer than a member may be slow.
        self.spells.retain(|_, spell| now - spell.last < 2 * settings.slow_patience);

        let rest = self.rest.as_ref().filter(|rest| now < rest.until);
        let has_recovered = |rest: &Rest| {
            let mut its_lives =
                nodes.iter().filter(|it| rest.nodes.contains_key(&it.member_info.member.node));
            its_lives
                .any(|it| !it.contact.closed && !self.spells.contains_key(&it.member_info.token))
        };
        let may_be_the_load = rest.is_some_and(has_recovered);
        // Those that were late say nothing about a hub that lacks processors.
        let was_starved =
            rest.is_some_and(|it| it.nodes.values().any(|it| *it == Slowness::Starved));
        for node in nodes {
            let spell = self.spells.get(&node.member_info.token);
            let limp = spell.map(|it| Limp { slowness: it.slowness, lasted: it.last - it.first });
            node.limp = if is_member(node) {
                let starves_all = node.report.as_ref().is_some_and(|it| it.pivotal)
                    && limp.is_some_and(|it| it.slowness == Slowness::Starved);
                let is_excused = may_be_the_load && (was_starved || !starves_all)
                    || self.may_be_the_recovery(node, settings);
                limp.filter(|limp| limp.slowness == Slowness::Stuck || !is_excused)
            } else {
                let rest = rest.and_then(|rest| rest.nodes.get(&node.member_info.member.node));
                limp.or(rest.map(|&slowness| Limp { slowness, lasted: Duration::ZERO }))
            };
        }
    }
}
