//! The identifiers of new objects.
//!
//! An instance reserves a block of them, by a commit of its own that raises the catalog's last identifier. So no two
//! transactions give the same, and a rollback takes none back. A transaction keeps those that it has drawn for all its
//! attempts, since its client may have seen them.
//!
//! Catalog queries, and the order in which foreign keys are checked, take a greater identifier for a later object. So what is
//! left of a block is given up once another instance has committed a greater one, unless it is wanted for a temporary object.
//!
//! Those of objects that came and went within one transaction are given to temporary objects again, long afterwards. A
//! client may remember what it has learnt of one.

use std::collections::VecDeque;

use conclave_plan::catalog::{Edit, OID_STRIDE, Oid};
use conclave_plan::stop::Flow;
use tokio::sync::Mutex;

use crate::Engine;
use crate::locks::table_lock::change_table_locks;
use crate::work::Work;

/// A block is twice as large as what was used of the last, within these limits.
const BLOCK_MIN: Oid = 32;
const BLOCK_MAX: Oid = 1 << 13;

/// So many others are given before a spare one is.
const SPARES_KEPT: usize = 1 << 18;

#[derive(Default)]
pub(crate) struct Identifiers {
    block: Mutex<Block>,
    spares: parking_lot::Mutex<Spares>,
}

#[derive(Default)]
struct Spares(VecDeque<Oid>);

impl Spares {
    fn add(&mut self, oids: &[Oid]) {
        self.0.extend(oids.iter().take((2 * SPARES_KEPT).saturating_sub(self.0.len())));
    }

    /// Appends the oldest to `drawn` while they ascend from `floor`, until it has `length`.
    fn draw(&mut self, drawn: &mut Vec<Oid>, length: usize, floor: Oid) {
        while drawn.len() < length
            && self.0.len() > SPARES_KEPT
            && self.0[0] > drawn.last().map_or(floor, |&last| last.max(floor))
        {
            drawn.extend(self.0.pop_front());
        }
    }
}

#[derive(Default)]
struct Block {
    /// Those above this and up to `last` are free.
    given: Oid,
    last: Oid,
    used: Oid,
}

impl Block {
    fn draw(&mut self, count: Oid, floor: Oid) -> Option<Vec<Oid>> {
        let (before, after) = (self.given, self.given + count * OID_STRIDE);
        (before >= floor && after <= self.last).then(|| {
            (self.given, self.used) = (after, self.used.saturating_add(count));
            (1..=count).map(|it| before + it * OID_STRIDE).collect()
        })
    }

    async fn renew(&mut self, engine: &Engine, wanted: Oid) -> Flow<()> {
        let count = self.used.saturating_mul(2).clamp(BLOCK_MIN, BLOCK_MAX).max(wanted);
        let last = change_table_locks(engine, |_| vec![Edit::Reserve(count)]).await?.last_oid();
        engine.runtime().probe("sql: reserved identifiers");
        let before = last - count * OID_STRIDE;
        *self =
            Self { given: if before == self.last { self.given } else { before }, last, used: 0 };
        Ok(())
    }
}

impl Work {
    /// For one that has committed, and has left the catalog as it was.
    pub(super) fn give_back_oids(&mut self, engine: &Engine) {
        engine.catalogs().identifiers.spares.lock().add(&std::mem::take(&mut self.history.oids));
    }

    /// The next `count` for its objects. It gives the same again until an object has been put with them.
    pub(crate) async fn free_oids(
        &mut self,
        engine: &Engine,
        count: usize,
        is_temporary: bool,
    ) -> Flow<Vec<Oid>> {
        let own = self.attempt.catalog.greatest_own_oid();
        let first = self.history.oids.partition_point(|&it| it <= own);
        let Identifiers { block: shared, spares } = &engine.catalogs().identifiers;
        if is_temporary {
            spares.lock().draw(&mut self.history.oids, first + count, own);
        }
        let lacking = (first + count).saturating_sub(self.history.oids.len()) as Oid;
        if lacking > 0 {
            let floor = if is_temporary { own } else { self.attempt.catalog.newest_oid() };
            let drawn = match shared.try_lock().ok().and_then(|mut it| it.draw(lacking, floor)) {
                Some(drawn) => drawn,
                None => {
                    // The reservation changes a leaf that it has read.
                    self.transaction.let_go();
                    let mut block = shared.lock().await;
                    loop {
                        match block.draw(lacking, floor) {
                            Some(drawn) => break drawn,
                            None => Box::pin(block.renew(engine, lacking)).await?,
                        }
                    }
                }
            };
            self.history.oids.extend(drawn);
        }
        Ok(self.history.oids[first..first + count].to_vec())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fleeting_objects_use_up_only_so_many_identifiers_and_none_comes_back_soon() {
        let (mut spares, mut last) = (Spares::default(), 0);
        let mut turns = std::collections::BTreeMap::new();
        for turn in 0..SPARES_KEPT {
            let mut drawn = Vec::new();
            spares.draw(&mut drawn, 4, 0);
            drawn.resize_with(4, || {
                last += OID_STRIDE;
                last
            });
            assert!(drawn.is_sorted_by(|a, b| a < b));
            for &oid in &drawn {
                assert!(turns.insert(oid, turn).is_none_or(|it| turn - it >= SPARES_KEPT / 4));
            }
            spares.add(&drawn);
        }
        assert!(turns.len() < SPARES_KEPT + 100);
    }
}
