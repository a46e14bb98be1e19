//! Links that are slow although neither end is slow beside most others: one link of many, or all those
//! of half the nodes. Pages and locks cross every link, so one end of each must go.
//!
//! A link is judged by its quickest answers, in both directions. Load delays only some.

use std::time::Duration;

use super::slow::{CRAWL, MARGIN, median, tolerance_for, vigour};
use crate::evidence::NodeEvidence;
use crate::record::Token;
use crate::report::Contact;

/// The links among the members, and from newcomers to them.
pub(crate) struct Links<'a> {
    members: &'a [&'a NodeEvidence],
    /// How quick the best is. Without one that is sound, fewer members may well do no better.
    best: Option<Duration>,
    /// See [`super::diagnose`].
    leeway: u32,
}

impl<'a> Links<'a> {
    pub fn among(members: &'a [&'a NodeEvidence], leeway: u32) -> Self {
        let pairs = members.iter().enumerate();
        let pairs = pairs.flat_map(|(i, a)| members[..i].iter().map(move |b| (a, b)));
        let best = pairs.map(|(a, b)| pace(a.peer(b)).max(pace(b.peer(a)))).min();
        Self { members, best, leeway }
    }

    pub fn is_slow_to_any(&self, newcomer: &NodeEvidence, limit: Duration) -> bool {
        self.members.iter().any(|member| self.is_slow(newcomer, member, limit))
    }

    /// The members without whom no slow link is left: first those that are slow to the disks as well,
    /// then those with the most such links, then the higher numbers.
    pub fn ends_to_drop(&self, limit: Duration) -> Vec<Token> {
        let (mut staying, mut dropped) = (self.members.to_vec(), Vec::new());
        loop {
            let blame = |(index, node): (usize, &&NodeEvidence)| {
                let count = staying.iter().filter(|it| self.is_slow(node, it, limit)).count();
                (count > 0).then(|| (pace_of_disks(node, least) >= limit, count, index))
            };
            let Some((.., worst)) = staying.iter().enumerate().filter_map(blame).max() else {
                return dropped;
            };
            dropped.push(staying.remove(worst).member_info.token);
        }
    }

    fn is_slow(&self, a: &NodeEvidence, b: &NodeEvidence, limit: Duration) -> bool {
        let limit = limit * tolerance_for(a).max(tolerance_for(b));
        let delay = least(a.peer(b)).min(least(b.peer(a)));
        let is_small = |measure: Duration| measure <= delay / MARGIN;
        let crawls = delay >= limit * CRAWL;
        // Short of a crawl, a membership is only lost by a node that the disks show to be the slow end.
        let is_remote = |node| pace_of_disks(node, least) >= limit;
        // If no link is any better, one node still does well alone.
        let is_better_alone = |node| crawls && is_small(pace_of_disks(node, pace));
        (crawls || delay >= self.leeway.max(2) * limit && (is_remote(a) || is_remote(b)))
            && is_small(vigour(a).lateness.max(vigour(b).lateness))
            && (self.best.is_some_and(is_small) || is_better_alone(a) || is_better_alone(b))
    }
}

fn least(contact: Contact) -> Duration {
    contact.least_delay()
}

/// What a link can be relied on for. Where packets are lost, chance makes some links slow and some quick.
fn pace(contact: Contact) -> Duration {
    match contact.prompt && !contact.lossy {
        true => contact.delay.max(contact.least_delay()),
        false => Duration::MAX,
    }
}

fn pace_of_disks(node: &NodeEvidence, measure: fn(Contact) -> Duration) -> Duration {
    let disks = node.report.iter().flat_map(|report| report.disks.values());
    median(disks.copied().map(measure)).unwrap_or(Duration::MAX)
}
