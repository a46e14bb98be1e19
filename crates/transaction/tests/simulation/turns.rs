//! A transaction that has lost often takes a turn, and its rivals wait.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use conclave_simulator::simulate;
use conclave_transaction::{
    Claimant, Intent, Lock, LockCheck, LockMode, LockVerdict, Note, Notes, SessionId, Tenure,
};
use futures::future::join;

use crate::{committed, create_tree, start};

struct Admissions(Arc<AtomicU32>);

impl LockCheck for Admissions {
    fn admit(&self, _: Claimant, _: &mut Notes) -> LockVerdict {
        self.0.fetch_add(1, Relaxed);
        LockVerdict::Admitted
    }
}

/// Each admission would void what the other has drawn under the same lock.
#[test]
fn a_rival_that_waits_for_a_turn_has_not_had_its_locks() {
    simulate(0..4, |world| async move {
        let cluster = start(&world, 1).await;
        let (database, admitted) = (cluster.next_life(1).await.layers, Arc::<AtomicU32>::default());
        let tree = create_tree(&database).await;
        database.set_lock_check(Box::new(Admissions(admitted.clone())));
        let mut loser = database.begin();
        loser.expect_writes();
        for _ in 0..20 {
            loser.get(tree, b"row", Intent::Write).await.unwrap();
            loser.restart().await.unwrap();
        }
        let mut rival = database.begin();
        let compete = async {
            committed!(rival, {
                rival.put(tree, b"row", b"new")?;
                let (lock, mode) = (Lock::row(tree, b"row"), LockMode::FOR_UPDATE);
                rival.notes_mut().add(Note { lock, mode, tenure: Tenure::Lasting });
                let session = SessionId { pid: 1, origin: database.me() };
                rival.check_notes_for(Some(Claimant { session, locker: None, principal: None }));
            })
        };
        let end_turn = async {
            world.sleep(Duration::from_millis(200)).await;
            assert_eq!(admitted.load(Relaxed), 0, "it was admitted in another's turn");
            loser.let_go();
        };
        join(compete, end_turn).await.0.unwrap();
        assert!(admitted.load(Relaxed) > 0);
    });
}
