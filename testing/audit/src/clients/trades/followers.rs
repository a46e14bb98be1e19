//! A client of the feed, which is killed at any moment. Now and then, and at the end, its copy of the ledger is
//! compared with a snapshot at the same position.

use std::sync::atomic::Ordering;
use std::time::Duration;

use conclave_follower::Follower;
use futures::FutureExt;
use rand::random_range;

use super::Charter;
use crate::Claim;
use crate::clients::{CHORE_PATIENCE, Client, Crowd, RETRY_PERIOD};
use crate::record::Outcome;
use crate::session::Request;

pub const FOLLOWERS: Charter = Charter {
    setup: "DROP PUBLICATION IF EXISTS audit;
        DROP TABLE IF EXISTS audit_relay_1, audit_relay_2;
        CREATE TABLE audit_relay_1 (leg bigint PRIMARY KEY, last bigint);
        CREATE TABLE audit_relay_2 (LIKE audit_relay_1 INCLUDING ALL);
        CREATE PUBLICATION audit FOR TABLE audit_accounts, audit_transfers, audit_entries, audit_keyless, audit_moving,
            audit_relay_1, audit_relay_2",
    tickets: None,
    flaws: &[],
    staff: |at| vec![follow(at(1)).boxed(), relay([at(1), at(2)]).boxed()],
};

const LIFE_MAX: Duration = Duration::from_secs(3);
const RELAY_PAUSE: Duration = Duration::from_millis(50);
const LIVES_PER_COMPARISON: u32 = 8;

/// Two instances take turns at tables of their own, so that nothing but time orders their commits. Payments
/// exchange so many messages that the logical clocks alone would.
async fn relay(mut clients: [Client; 2]) {
    let mut last = 0;
    for leg in 1.. {
        let client = &mut clients[leg % 2];
        if !client.rest(if leg % 3 == 0 { RELAY_PAUSE } else { Duration::ZERO }).await {
            return;
        }
        let insert = format!("INSERT INTO audit_relay_{} VALUES ({leg}, {last})", client.instance);
        let patience = client.crowd.load.patience;
        if client.attempt(&Request::script(insert), patience).await.0 == Outcome::Committed {
            last = leg;
        }
    }
}

fn note_inserts(crowd: &Crowd, follower: &mut Follower) {
    let Some(replica) = &mut follower.replica else { return };
    let tables = &["audit_transfers", "audit_relay_1", "audit_relay_2"];
    let ((_, rows), mut record) =
        (replica.watched.get_or_insert((tables, Vec::new())), crowd.record.lock());
    for row in rows.drain(..) {
        let number = |column| {
            row[column].as_ref().and_then(|it| it.parse().ok()).expect("a key is a number")
        };
        match row.contains_key("leg") {
            true => record.relayed.push((number("leg"), number("last"))),
            false => record.fed.push((number("bank"), number("reference"))),
        }
    }
}

async fn follow(mut client: Client) {
    let (runtime, crowd) = (client.runtime.clone(), client.crowd.clone());
    let (mut follower, mut deadline) =
        (Follower::new(&runtime, client.dialer.clone(), "audit"), None);
    let hazards = || crowd.slot_hazards.load(Ordering::SeqCst);
    let mut hazards_at_birth = 0;
    for life in 0.. {
        if follower.replica.is_none() {
            hazards_at_birth = hazards();
        }
        let (instance, is_last) = (client.instance, !crowd.is_working());
        client.move_on();
        let step = async {
            if follower.replica.is_none() {
                follower.begin(instance, client.instance).await.map(|()| false)
            } else if is_last || life % LIVES_PER_COMPARISON == 0 {
                follower.compare(instance).await.map(|()| is_last)
            } else {
                let following = runtime.timeout(
                    random_range(Duration::ZERO..LIFE_MAX),
                    follower.follow(instance, u64::MAX),
                );
                following.await.unwrap_or(Ok(())).map(|()| false)
            }
        };
        let role_changes = || crowd.role_changes.load(Ordering::SeqCst);
        let before = role_changes();
        let outcome = runtime.timeout(crowd.load.patience, step).await;
        note_inserts(&crowd, &mut follower);
        match outcome {
            Ok(Ok(true)) => break,
            // The faults that damage or fill disks, or set clocks, may lose a slot. It has then said so.
            Ok(Err(error))
                if error.is("55000")
                    && (hazards_at_birth % 2 == 1 || hazards() > hazards_at_birth) =>
            {
                follower.replica = None
            }
            // A standby serves no slot.
            Ok(Err(error)) if error.is("25006") && (before % 2 == 1 || role_changes() > before) => {
                runtime.sleep(RETRY_PERIOD).await
            }
            Ok(Err(error)) if !error.may_pass() && !error.is("53100") => {
                return crowd.object(Claim::Feed, error);
            }
            last if is_last
                && crowd.now() > *deadline.get_or_insert(crowd.now() + CHORE_PATIENCE) =>
            {
                return crowd
                    .object(Claim::Feed, format!("it could not be compared at the end: {last:?}"));
            }
            _ => runtime.sleep(RETRY_PERIOD).await,
        }
    }
    // It would keep space that other claims expect back.
    drop(runtime.timeout(CHORE_PATIENCE, follower.drop_slot(client.instance)).await);
}
