//! Sequences that only their transaction can see.
//!
//! One that is created, restarted or given other steps gets a new tree. It counts in the run's memory, so a
//! lost run or a rollback leaves nothing behind, and the commit stores its place. The sequence that it
//! replaces is locked first, so that others wait to draw, as in PostgreSQL.

use std::sync::Arc;

use conclave_plan::catalog::{Object, Sequence};
use conclave_plan::stop::{Flow, fail};
use conclave_sequences::Place;
use conclave_transaction::{Allowance, Lock, LockMode};

use crate::sequence::Drawing;

impl Drawing<'_, '_> {
    /// Puts a new sequence in the catalog.
    pub(crate) async fn create_sequence(&mut self, sequence: Sequence, first: i64) -> Flow<()> {
        let place = Place { last: first, is_called: false };
        self.put_sequence(sequence, place, Allowance::Ordinary).await
    }

    pub(crate) async fn restart_sequence(&mut self, sequence: &Sequence, first: i64) -> Flow<()> {
        self.replace_sequence(sequence, Place { last: first, is_called: false }).await
    }

    /// Gives a sequence other options, and has it go on from where it stands.
    pub(crate) async fn redefine_sequence(
        &mut self,
        old: &Arc<Sequence>,
        new: Sequence,
    ) -> Flow<()> {
        // So widening a key's column, which takes long, stops no insert.
        let is_wider = new.minimum <= old.minimum && old.maximum <= new.maximum && !new.cycle;
        let has_same_limits = (old.minimum, old.maximum) == (new.minimum, new.maximum);
        if (old.increment, old.cycle) == (new.increment, new.cycle) && (is_wider || has_same_limits)
        {
            return self.executor.put_object(Object::Sequence(Arc::new(new))).await;
        }
        self.lock_sequence(old).await?;
        // Only a lock that the client knows of is sure to have lasted since an earlier run's look. So a replay
        // must not come here unless the run that was answered did.
        self.executor.work.note_effect(&old.name);
        let is_known =
            self.executor.work.answers.is_replaying() || self.executor.work.is_fresh(old.tree);
        let place = if is_known { self.place_of(old).await? } else { self.look_anew(old).await? };
        if !(new.minimum..=new.maximum).contains(&place.last) {
            fail!(
                INVALID_PARAMETER_VALUE,
                "the sequence's value ({}) must lie between MINVALUE and MAXVALUE",
                place.last
            );
        }
        self.replace_sequence(&new, place).await
    }

    pub(super) async fn set_privately(&mut self, sequence: &Sequence, place: Place) -> Flow<()> {
        // In a bulk transaction, a table that was filled from it and has yet to catch up must notice.
        let is_bulk_transaction = self.executor.work.is_bulk_transaction();
        match self
            .executor
            .work
            .attempt
            .drawn
            .own
            .get_mut(&sequence.tree)
            .filter(|_| !is_bulk_transaction)
        {
            Some((_, own)) => *own = place,
            None => self.replace_sequence(sequence, place).await?,
        }
        Ok(())
    }

    /// Has others wait to draw, until the transaction ends.
    pub(crate) async fn lock_sequence(&mut self, sequence: &Sequence) -> Flow<()> {
        if self.executor.work.is_fresh(sequence.tree) {
            return Ok(());
        }
        Box::pin(self.executor.locking().outwait_writers_of_owner(sequence)).await?;
        Box::pin(self.executor.locking().lock_now(
            Lock::table(sequence.tree),
            LockMode::ShareRowExclusive,
            true,
        ))
        .await?;
        self.require_current(sequence).await
    }

    async fn replace_sequence(&mut self, sequence: &Sequence, place: Place) -> Flow<()> {
        self.executor.work.expect_writes();
        self.lock_sequence(sequence).await?;
        self.executor.work.transaction.drop_tree(sequence.tree)?;
        self.put_sequence(sequence.clone(), place, Allowance::Reserve).await
    }

    async fn put_sequence(
        &mut self,
        sequence: Sequence,
        place: Place,
        allowance: Allowance,
    ) -> Flow<()> {
        // A kept load knows the sequence by its tree, so a later run may use that only for the same.
        let Sequence { name, increment, minimum, maximum, cycle, .. } = &sequence;
        let purpose = format!("sequence {name} {:?}", (increment, minimum, maximum, cycle));
        let tree = self.executor.empty_tree(&purpose, allowance).await?;
        self.executor.work.attempt.drawn.own.insert(tree, (sequence.id, place));
        let sequence = Sequence { tree, first: place.last.into(), ..sequence };
        self.executor.put_object(Object::Sequence(Arc::new(sequence))).await
    }

    /// Writes their places, just before the commit.
    pub fn store_places(&mut self) -> Flow<()> {
        let work = &mut *self.executor.work;
        for (&tree, &(id, place)) in &work.attempt.drawn.own {
            let current = work.attempt.catalog.own_sequence(id).filter(|it| it.tree == tree);
            if current.is_some_and(|it| place.is_called || it.first != place.last.into()) {
                place.write(&mut work.transaction, tree)?;
            }
        }
        Ok(())
    }
}
