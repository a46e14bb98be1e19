//! What a transaction has put off until its end: checks of constraints, and notifications.

use conclave_plan::catalog::Oid;
use conclave_plan::memory::size_of_values;
use conclave_syntax::ast::Deferral;
use conclave_value::Value;
use rpds::{ListSync, RedBlackTreeSetSync};

use super::Principal;

/// What `SET CONSTRAINTS` has said of one constraint or of all, the latest first.
pub(super) type Modes = ListSync<(Option<Oid>, bool)>;

/// The lists are persistent, so that a savepoint costs the same however long they are.
#[derive(Clone, Default)]
pub struct Deferred {
    pub(super) modes: Modes,
    pub(super) withheld: Option<std::sync::Arc<super::hastened::Withheld>>,
    duties: ListSync<Duty>,
    duty_bytes: usize,
    /// Channels and payloads, the latest first.
    notifications: ListSync<(String, String)>,
    /// The same, to find repeats.
    notified: Option<RedBlackTreeSetSync<(String, String)>>,
    notified_bytes: usize,
    /// Those of a bulk transaction that has come to its commit.
    pub(crate) of_bulk_transaction: Option<std::sync::Arc<crate::notify::Notifications>>,
}

#[derive(Clone)]
pub struct Duty {
    /// That of a foreign key or a trigger. If it has been dropped since, there is nothing to do.
    pub oid: Oid,
    /// The key that must have a parent if it has children, or the trigger's arguments.
    pub values: Vec<Value>,
    /// It arose from a change of a foreign key's parent, and not of the key's own table.
    pub is_of_parent: bool,
    /// Absent until it is deferred.
    pub(super) deferred_by: Option<Principal>,
}

impl Duty {
    #[inline]
    pub fn new(oid: Oid, values: Vec<Value>, is_of_parent: bool) -> Self {
        Self { oid, values, is_of_parent, deferred_by: None }
    }
}

impl Deferred {
    pub fn is_empty(&self) -> bool {
        self.duties.is_empty() && self.notifications.is_empty()
    }

    /// Unless it is a repeat. Returns the size of them all.
    pub(crate) fn add_notification(&mut self, channel: &str, payload: &str) -> usize {
        let (new, known) =
            ((channel.to_owned(), payload.to_owned()), self.notified.get_or_insert_default());
        if !known.contains(&new) {
            known.insert_mut(new.clone());
            self.notifications.push_front_mut(new);
            self.notified_bytes += 8 + channel.len() + payload.len();
        }
        self.notified_bytes
    }

    /// In the order in which they were sent.
    pub(crate) fn take_notifications(&mut self) -> ListSync<(String, String)> {
        (self.notified, self.notified_bytes) = (None, 0);
        std::mem::take(&mut self.notifications).reverse()
    }

    pub(crate) fn has_modes(&self) -> bool {
        !self.modes.is_empty()
    }

    pub(crate) fn defers(&self, oid: Oid, deferral: Deferral) -> bool {
        let mut modes = self.modes.iter().filter(|(own, _)| own.is_none_or(|it| it == oid));
        deferral.is_deferrable && modes.next().map_or(deferral.is_initially_deferred, |(_, it)| *it)
    }

    pub(crate) fn set_mode(&mut self, oid: Option<Oid>, is_deferred: bool) {
        // What it overrules is dropped, so there is never more than one for each constraint.
        let stays = |(own, _): &&(Option<Oid>, bool)| oid.is_some() && *own != oid;
        self.modes = self.modes.iter().filter(stays).cloned().collect();
        self.modes.push_front_mut((oid, is_deferred));
    }

    pub(super) fn add(&mut self, duty: Duty) {
        self.duty_bytes += 2 * size_of::<Duty>() + size_of_values(&duty.values);
        self.duties.push_front_mut(duty);
    }

    /// The latest first.
    pub(crate) fn duties(&self) -> impl Iterator<Item = &Duty> {
        self.duties.iter()
    }

    pub fn memory_bytes(&self) -> usize {
        self.duty_bytes + 16 * self.notified_bytes
    }

    /// In the order in which they arose.
    pub fn take(&mut self) -> Vec<Duty> {
        self.duty_bytes = 0;
        std::mem::take(&mut self.duties).reverse().iter().cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_modes_that_count_are_kept() {
        let mut deferred = Deferred::default();
        for oid in [Some(1), None, Some(2), Some(3), Some(2), Some(2)] {
            deferred.set_mode(oid, oid.is_none());
        }
        let deferral = Deferral { is_deferrable: true, is_initially_deferred: false };
        let modes = [1, 2, 3].map(|oid| deferred.defers(oid, deferral));
        assert_eq!((modes, deferred.modes.len()), ([true, false, false], 3));
    }
}
