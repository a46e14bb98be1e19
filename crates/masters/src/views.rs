//! Knowing that all members have heard of a join or an eviction.
//!
//! Each member tells all others of each view with new members that it gets. A view is *common* once all its
//! members have it, or a later one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use conclave_cluster::View;
use conclave_types::{Epoch, Member};

#[derive(Default)]
pub(crate) struct Views {
    /// The last that this member has told of.
    own: Option<Arc<View>>,
    heard: BTreeMap<Member, Epoch>,
    common: Option<Arc<View>>,
    /// Those of its own views whose eviction is not yet common.
    counted: BTreeSet<Member>,
}

impl Views {
    pub fn note_own(&mut self, view: Arc<View>) {
        self.counted.extend(&view.members);
        self.heard.retain(|&member, _| !view.has_evicted(member));
        self.own = Some(view);
    }

    /// Returns the members whose eviction has now become common. A member also hears from itself.
    pub fn hear(&mut self, from: Member, epoch: Epoch) -> Vec<Member> {
        self.heard.insert(from, epoch);
        let has = |member, view: &View| self.heard.get(member) >= Some(&view.members_since);
        let Some(view) = self.own.clone() else { return Vec::new() };
        if !view.members.iter().all(|member| has(member, &view)) {
            return Vec::new();
        }
        let gone = self.counted.extract_if(.., |&member| view.has_evicted(member)).collect();
        self.common = Some(view);
        gone
    }

    /// Whether all have heard of the joins and evictions up to `epoch`.
    pub fn is_common(&self, epoch: Epoch) -> bool {
        self.common.as_ref().is_some_and(|view| view.members_since >= epoch)
    }

    /// Whether nothing can commit for `member` any more.
    pub fn is_gone(&self, member: Member) -> bool {
        self.common.as_ref().is_some_and(|view| view.has_evicted(member))
    }
}
