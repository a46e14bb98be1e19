//! Giving each range of keys of a large tree a member that reads it.
//!
//! Otherwise all members keep the same filters and blocks, and the cluster has the memory of one. Each member works the
//! ranges out for itself, from the manifests and from what the hub has heard of everybody's memory. While two disagree,
//! some look-ups cost more reads. No answer depends on it.
//!
//! A home that looks ahead for itself reads for nobody else, and keeps the filters of its own rows first.

use conclave_transaction::Readers;
use conclave_types::{KeyRange, Member};

use crate::Compactor;

/// A change of readers has filters read again, so it waits until it has been due for so many ticks.
const TICKS_BEFORE_CHANGE: u32 = 50;
const TICKS_BEFORE_FIRST: u32 = 5;

/// A tree fits if it and all smaller ones take no more than this part of one member's memory for runs.
const PARTS_OF_MEMORY: u64 = 2;

/// If trees are so many times larger than all the readers' memories, their blocks are not worth a message.
const TIMES_ALL_MEMORY: u64 = 4;

/// Who the readers are, in order.
#[derive(Default)]
pub(crate) struct Lineup {
    members: Vec<Member>,
    /// Who they should be, and for how many ticks that has been so.
    due: (Vec<Member>, u32),
}

impl Lineup {
    fn review(&mut self, fit: Vec<Member>) {
        let ticks = if fit == self.due.0 { self.due.1.saturating_add(1) } else { 0 };
        let is_first = self.members.len() < 2;
        if ticks >= if is_first { TICKS_BEFORE_FIRST } else { TICKS_BEFORE_CHANGE } {
            self.members.clone_from(&fit);
        }
        self.due = (fit, ticks);
    }
}

impl Compactor {
    /// To be called once for each tick, with the members that have just reported.
    pub(crate) fn choose_readers(&self, lineup: &mut Lineup, memories: &[(Member, u64)]) {
        let (database, me) = (self.database(), self.database().me());
        let most = memories.iter().map(|&(_, bytes)| bytes).max().unwrap_or(0);
        let is_fit =
            |it: &&(Member, u64)| it.1 >= most / 2 && !self.router.looks_ahead_itself(it.0);
        lineup.review(memories.iter().filter(is_fit).map(|it| it.0).collect());
        if memories.is_empty() && lineup.members.len() >= 2 {
            // The hub is changing. Nobody is known to answer, and the filters stay where they are.
            return database.set_readers(Readers::default());
        }
        let (members, is_short) = (&lineup.members, database.runs().is_short_of_memory());
        let may_be_asked = |it: &Member| *it != me && memories.iter().any(|heard| heard.0 == *it);
        let mut readers = Readers {
            members: members.iter().map(|&it| Some(it).filter(may_be_asked)).collect(),
            lacks_filters: is_short,
            ..Readers::default()
        };
        let is_forced = self.runtime().buggify("memory: every tree has readers");
        let (mut manifests, mut bytes) = (Vec::from_iter(database.known_manifests()), 0);
        manifests.sort_by_cached_key(|(_, manifest)| manifest.levels.bytes());
        for (tree, manifest) in manifests {
            bytes += manifest.levels.bytes();
            let at_home = self.router.looks_ahead_itself(me).then(|| {
                let own = self.router.own_ranges(tree).into_iter();
                own.reduce(|all, next| all.joined_with(&next)).unwrap_or(KeyRange::new(&[], &[]))
            });
            if members.len() < 2 || (bytes <= most / PARTS_OF_MEMORY && !is_forced) {
                manifest.levels.set_own_keys(at_home);
                continue;
            }
            let borders = manifest.levels.borders(members.len());
            let border = |at: usize| borders.get(at).map_or(KeyRange::END, |key| &key[..]);
            let range_of =
                |at: usize| KeyRange::new(at.checked_sub(1).map_or(&[], border), border(at));
            let own = at_home.or_else(|| members.iter().position(|&it| it == me).map(range_of));
            manifest.levels.set_own_keys(Some(own.unwrap_or(KeyRange::new(&[], &[]))));
            if is_short || is_forced || bytes / TIMES_ALL_MEMORY <= most * members.len() as u64 {
                readers.borders.insert(tree, borders);
            }
        }
        database.set_readers(readers);
    }
}
