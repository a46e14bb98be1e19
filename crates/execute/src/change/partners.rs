//! Watching the two tables of a large update or delete with a join, so that their writers need not wait for it.
//!
//! No row of the other table may change that could be anybody's partner. A row of its own table may, unless it has
//! or had one.

use std::collections::BTreeSet;

use conclave_plan::catalog::Path;
use conclave_plan::plan::{Expression, Modify, Pairing, Plan, Scan};
use conclave_plan::stop::Flow;
use conclave_transaction::{Changed, KEY_LENGTH_MAX, Round};
use conclave_value::{Value, key};

use super::Changer;
use super::watch::{decode_all, is_watchable, may_all_hold, slots_read_by};
use crate::executor::{Frame, RowStore};
use crate::large::bulk_transaction::{Concern, Condition, Partnership};

/// Those that a row of `own` must meet whatever its partner.
fn condition_on(own: &Scan, other: &Scan, pairing: &Pairing, frame: &Frame) -> Condition {
    let is_own = |it: &&Expression| !it.reads(|slot| other.row().contains(&slot));
    Condition {
        path: Path::Primary,
        prefixes: vec![Vec::new()],
        filter: pairing.conditions.iter().filter(is_own).cloned().collect(),
        slots: slots_read_by(&pairing.conditions, frame, |slot| {
            !own.row().contains(&slot) && !other.row().contains(&slot)
        }),
        base: own.base,
    }
}

impl Changer<'_, '_> {
    /// For a bulk transaction.
    pub(super) async fn change_beside_partners(
        &mut self,
        (plan, modify): (&Plan, &Modify),
        frame: &mut Frame,
        returned: Option<&mut RowStore>,
    ) -> Flow<u64> {
        let Some(partnership) = self.partnership_of(plan, modify, frame) else {
            return self.change_staged(plan, modify, frame, returned).await;
        };
        let pairing @ Pairing { target, partner, .. } = &partnership.pairing;
        let (other, transaction) = (partner.table.clone(), &mut self.executor.work.transaction);
        // It counts as read even if no row has needed a partner yet.
        transaction.rely_on_key(other.tree_of(Path::Primary), &[]);
        let condition =
            Some(condition_on(partner, target, pairing, frame)).filter(|it| !it.filter.is_empty());
        let excused = modify.table.trees().chain(other.trees().filter(|_| condition.is_some()));
        transaction.excuse(&Vec::from_iter(excused));
        let outcome = self.change_staged(plan, modify, frame, returned).await;
        let partnership = Partnership { are_partners_watched: condition.is_some(), ..partnership };
        self.executor.watch(&modify.table, &outcome, |_| Concern::Partnership(partnership.into()));
        if let Some(condition) = condition {
            self.executor.watch(&other, &outcome, |_| Concern::Condition(condition.into()));
        }
        outcome
    }

    fn partnership_of(&self, plan: &Plan, modify: &Modify, frame: &Frame) -> Option<Partnership> {
        let is_plain = plan.uses.tables.len() == 2 && is_watchable(plan, modify);
        let (pairing, work) =
            (is_plain.then(|| Pairing::of(&modify.source))??, &self.executor.work);
        // Late rows' partners are looked up as the others see them.
        let is_as_committed =
            |tree| !work.is_fresh(tree) && !work.transaction.has_changes_for(tree);
        let own = condition_on(&pairing.target, &pairing.partner, &pairing, frame);
        (pairing.target.base == modify.old
            && pairing.partner.table.trees().all(is_as_committed)
            && self.executor.has_room_to_watch(&own))
        .then_some(Partnership { pairing, own, are_partners_watched: false })
    }

    /// Whether none of the rows has a partner, or had one. A row that would have failed the statement counts too.
    pub(super) async fn lack_partners(
        &mut self,
        Partnership { pairing, own, are_partners_watched }: &Partnership,
        Changed { before, after, .. }: &Changed,
        round: &Round,
    ) -> Flow<bool> {
        let (Pairing { target, partner, .. }, work) = (pairing, &mut *self.executor.work);
        let (mut slots, mut sought) = (own.slots.clone(), Vec::<(Vec<u8>, Vec<Value>)>::new());
        for row in
            decode_all(&target.table, before)?.into_iter().chain(decode_all(&target.table, after)?)
        {
            slots[target.row()].clone_from_slice(&row);
            if !may_all_hold(&own.filter, &slots, &work.context) {
                continue;
            }
            let mut partner_key = Vec::new();
            for part in &pairing.key {
                let Ok(value) = part.evaluate(&slots, &work.context) else { return Ok(false) };
                key::encode(&value, &mut partner_key);
            }
            sought.extend((partner_key.len() <= KEY_LENGTH_MAX).then_some((partner_key, row)));
        }
        sought.sort_by(|one, other| one.0.cmp(&other.0));
        let keys = Vec::from_iter(BTreeSet::from_iter(sought.iter().map(|it| &it.0[..])));
        let (tree, mut rest) = (partner.table.tree_of(Path::Primary), &keys[..]);
        keys.iter()
            .filter(|_| !are_partners_watched)
            .for_each(|key| work.transaction.rely_on_key(tree, key));
        while !rest.is_empty() {
            let found = round.look_up_some((tree, partner.table.horizon()), &mut rest).await?;
            for (key, value) in found.iter() {
                partner.table.decode(key, value, |_| true, &mut slots[partner.row()])?;
                let first = sought.partition_point(|it| it.0[..] < *key);
                for (_, row) in sought[first..].iter().take_while(|it| it.0 == key) {
                    slots[target.row()].clone_from_slice(row);
                    if may_all_hold(&pairing.conditions, &slots, &work.context) {
                        return Ok(false);
                    }
                }
            }
        }
        Ok(true)
    }
}
