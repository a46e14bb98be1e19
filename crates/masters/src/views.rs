//! Knowing that all members have heard of a join or an eviction.
//!
//! Each member tells all others of each view with new members that it gets. A view is *common* once all its
//! members have it, or a later one.

use std::collections::BTreeMap;
use std::sync::Arc;

use conclave_cluster::View;
use conclave_types::{Epoch, Member};

/// The members for which nothing can commit any more. Among them are those that were evicted before this one joined.
#[derive(Clone, Default)]
pub struct Gone(Option<Arc<View>>);

impl Gone {
    pub fn contains(&self, member: Member) -> bool {
        self.0.as_ref().is_some_and(|common| common.has_evicted(member))
    }
}

#[derive(Default)]
pub(crate) struct Views {
    /// The last that this member has told of.
    own: Option<Arc<View>>,
    heard: BTreeMap<Member, Epoch>,
    common: Gone,
}

impl Views {
    pub fn note_own(&mut self, view: Arc<View>) {
        self.heard.retain(|&member, _| !view.has_evicted(member));
        self.own = Some(view);
    }

    /// Returns all that are gone, if the last view is now common. A member also hears from itself.
    pub fn hear(&mut self, from: Member, epoch: Epoch) -> Option<&Gone> {
        self.heard.insert(from, epoch);
        let has = |member, view: &View| self.heard.get(member) >= Some(&view.members_since);
        let view = self.own.clone()?;
        if !view.members.iter().all(|member| has(member, &view)) {
            return None;
        }
        self.common = Gone(Some(view));
        Some(&self.common)
    }

    /// Whether all have heard of the joins and evictions up to `epoch`.
    pub fn is_common(&self, epoch: Epoch) -> bool {
        self.common.0.as_ref().is_some_and(|view| view.members_since >= epoch)
    }

    /// Whether nothing can commit for `member` any more.
    pub fn is_gone(&self, member: Member) -> bool {
        self.common.contains(member)
    }
}
