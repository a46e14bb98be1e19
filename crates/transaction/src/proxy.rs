//! Having another member look ahead in the runs.
//!
//! The hub and its standbys need their memory for pages. Where that leaves too little for the filters,
//! one message to a member that has them replaces a read for each layer. What comes back are ordinary
//! findings, on which no answer depends.
//!
//! Each range of keys of a tree that fits no one memory has a *reader*, which is everybody's proxy for it.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use arc_swap::ArcSwap;
use conclave_mesh::Channel;
use conclave_tree::TreeId;
use conclave_types::{HashMap, KeyBuffer, Member, codec};

use crate::Database;
use crate::access_set::Touch;
use crate::findings::{Findings, Lack};

/// About so many of the keys that readers were last asked for are remembered.
const RECENT_KEYS: usize = 4096;

/// Who reads which keys for this member.
#[derive(Clone, Default)]
pub struct Readers {
    /// For each range, unless that is this member or is silent.
    pub members: Vec<Option<Member>>,
    /// The first key of each of a tree's ranges but the first.
    pub borders: HashMap<TreeId, Vec<KeyBuffer>>,
    /// Whether this member would need a read for each layer.
    pub lacks_filters: bool,
}

/// The members that look ahead for this one.
pub(crate) struct Proxies {
    /// For any key. There are none while its own memory will do.
    general: ArcSwap<Vec<Member>>,
    readers: ArcSwap<Readers>,
    /// Hashes of keys.
    recent: Box<[AtomicU32]>,
}

impl Default for Proxies {
    fn default() -> Self {
        let (general, readers) = Default::default();
        Self {
            general,
            readers,
            recent: std::iter::repeat_with(AtomicU32::default).take(RECENT_KEYS).collect(),
        }
    }
}

impl Proxies {
    /// Whether another member is likely to have the prefix ends of `tree` that this one lacks.
    pub fn have_ends_of(&self, tree: TreeId) -> bool {
        let readers = self.readers.load();
        !self.general.load().is_empty()
            || (readers.lacks_filters && readers.borders.contains_key(&tree))
    }

    /// Notes the key, and returns whether it has been noted lately.
    fn repeats(&self, touch: &Touch) -> bool {
        let hash = rustc_hash::FxBuildHasher.hash_one((touch.tree, &touch.key));
        let tag = (hash >> u32::BITS) as u32;
        self.recent[hash as usize % RECENT_KEYS].swap(tag, Relaxed) == tag
    }

    fn dismiss(&self, member: Member) {
        self.general.rcu(|all| Vec::from_iter(all.iter().copied().filter(|&it| it != member)));
        self.readers.rcu(|readers| {
            let members = readers.members.iter().map(|it| it.filter(|&it| it != member)).collect();
            Readers { members, ..Readers::clone(readers) }
        });
    }
}

impl Database {
    pub fn set_proxies(&self, members: Vec<Member>) {
        self.0.proxies.general.store(members.into());
    }

    pub fn set_readers(&self, readers: Readers) {
        self.0.proxies.readers.store(readers.into());
    }

    /// Sorts `touches` by who is to look for them, if not this member.
    pub(crate) fn deal_out<'a>(
        &self,
        touches: Vec<&'a Touch>,
    ) -> Vec<(Option<Member>, Vec<&'a Touch>)> {
        let (proxies, mut shares) = (&self.0.proxies, Vec::<(_, Vec<_>)>::new());
        let (general, readers) = (proxies.general.load(), proxies.readers.load());
        let general = (!general.is_empty())
            .then(|| general[self.0.runtime.random() as usize % general.len()]);
        for touch in touches {
            let range = readers
                .borders
                .get(&touch.tree)
                .map(|it| it.partition_point(|key| *key <= touch.key));
            let reader = range.and_then(|range| *readers.members.get(range)?);
            // A busy row had better be in every cache than keep one member busy.
            let member =
                reader.filter(|_| readers.lacks_filters || !proxies.repeats(touch)).or(general);
            match shares.iter_mut().find(|share| share.0 == member) {
                Some((_, share)) => share.push(touch),
                None => shares.push((member, vec![touch])),
            }
        }
        shares
    }

    /// A proxy that is late is not asked again until it has been named anew.
    pub(crate) async fn ask_proxy(
        &self,
        proxy: Member,
        touches: &[&Touch],
    ) -> Option<bytes::Bytes> {
        let call = self.0.membership.mesh().call(proxy, Channel::Lookups, &codec::encode(&touches));
        let findings = self.0.runtime.timeout(self.0.settings.proxy_patience, call).await;
        let findings = findings.ok().and_then(Result::ok);
        match findings {
            Some(_) => self.0.runtime.probe("transaction: a proxy looked ahead"),
            None => self.0.proxies.dismiss(proxy),
        }
        findings
    }

    pub(crate) fn serve_as_proxy(&self) {
        let weak = Arc::downgrade(&self.0);
        self.0.membership.mesh().serve_calls(Channel::Lookups, move |_, message| {
            let touches: Vec<Touch> = codec::decode(&message).expect("a member sends only touches");
            let database = weak.upgrade().map(Database);
            async move {
                let mut findings = Findings::default();
                if let Some(database) = database {
                    let is_open = |it: &&Touch| findings.settle(&database, it) == Lack::Read;
                    let open = Vec::from_iter(touches.iter().filter(is_open));
                    findings.read(&database, &open).await;
                }
                findings.into_bytes()
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_touches() {
        conclave_simulator::fuzz_codec!(Vec<Touch>);
    }
}
