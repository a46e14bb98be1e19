//! A role pays, and changes its own schema, while its rights are taken and given back and hubs die.

use conclave_instance::testing::SimulatedCluster;
use conclave_runtime::{Bug, Watched};
use conclave_simulator::{World, catch_bug_by, simulate};
use futures::future::{join_all, join4};
use parking_lot::Mutex;

use crate::connection::{Connection, Reply, Statement};
use crate::drains::{ask, code, connect, start_with};
use crate::run::{MILLISECOND, PATIENCE, SECOND};

const SCHEMA: &str = "
    CREATE ROLE staff; CREATE ROLE tellers IN ROLE staff; GRANT tellers TO kim; CREATE SCHEMA kim AUTHORIZATION kim;
    GRANT SELECT (id, n), UPDATE (n) ON counts TO staff;
    CREATE PROCEDURE pay(which bigint) LANGUAGE plpgsql AS 'BEGIN UPDATE counts SET n = n + 1 WHERE id = which; END'";
const PAYMENTS: [&str; 2] = ["CALL pay($1)", "UPDATE counts SET n = n + 1 WHERE id = $1"];
/// Each takes the right to pay, and gives it back. They can be repeated.
const CHANGES: [[&str; 2]; 4] = [
    ["REVOKE tellers FROM kim", "GRANT tellers TO kim"],
    ["REVOKE staff FROM tellers", "GRANT staff TO tellers"],
    ["REVOKE UPDATE (n) ON counts FROM staff", "GRANT UPDATE (n) ON counts TO staff"],
    ["DROP OWNED BY staff", "GRANT SELECT, UPDATE (n) ON counts TO staff"],
];

/// Counts the beginnings and the ends of changes: the right is there at 0, going at 1, gone at 2, and coming at 3.
type Phase = u32;

#[derive(Default)]
struct Record {
    phase: Phase,
    paid: i64,
    unknown: i64,
    refused: u32,
}

struct Scene<'a> {
    cluster: &'a SimulatedCluster,
    record: Mutex<Record>,
    stop: Watched<bool>,
}

impl Scene<'_> {
    async fn log_in(&self, user: &str) -> Option<Connection> {
        let (world, deployment) = (&self.cluster.world, &self.cluster.deployment);
        world.sleep(10 * MILLISECOND).await;
        let (runtime, address) =
            (world.runtime(), world.choose(&deployment.config.instances).sql.to_string());
        let opening = Connection::open_as(&runtime, deployment, (user, &address), 0);
        runtime.timeout(SECOND, opening).await.ok()?.ok()
    }

    async fn insist(&self, user: &str, text: &str) -> Reply {
        loop {
            let Some(mut connection) = self.log_in(user).await else { continue };
            let Ok(reply) = connection.query(&[text.to_owned().into()]).await else { continue };
            match code(&reply) {
                None => return reply,
                Some("40001" | "08007" | "57P01" | "57P03") => {}
                _ => panic!("{text}: {reply:?}"),
            }
        }
    }

    fn phase(&self) -> Phase {
        self.record.lock().phase
    }

    /// A payment was `sent` in a transaction that had been `begun`. Returns whether it has run.
    fn judge(&self, [begun, sent]: [Phase; 2], reply: &Reply) -> bool {
        let mut record = self.record.lock();
        match code(reply) {
            None => assert!(sent % 4 != 2 || sent != record.phase, "it paid without the right"),
            Some("42501") => {
                assert!(begun % 4 != 0 || begun != record.phase, "it was refused with the right");
                record.refused += 1;
            }
            Some("40001" | "08007" | "57P01" | "57P03") => {}
            _ => panic!("{reply:?}"),
        }
        reply.error.is_none()
    }

    /// Must follow the answer to the commit of so many payments, which have counted as unknown.
    fn settle(&self, count: i64, reply: &Reply) -> Option<()> {
        if matches!(code(reply), Some("08007" | "57P01")) {
            return None;
        }
        let mut record = self.record.lock();
        record.unknown -= count;
        record.paid += if reply.error.is_none() { count } else { 0 };
        Some(())
    }

    async fn pay(&self) -> Option<()> {
        let (world, mut kim) = (&self.cluster.world, self.log_in("kim").await?);
        let plain = |text| [Statement::new(text, &[])];
        if world.chance(0.5) {
            kim.query(&plain("SET ROLE staff")).await.ok()?;
        }
        let payment = || [Statement::new(world.choose::<&str>(&PAYMENTS), &[1])];
        while !self.stop.get() && !world.chance(0.01) {
            world.sleep(world.random_duration(MILLISECOND..40 * MILLISECOND)).await;
            let (begun, count) = (self.phase(), world.random_in(1..5) as i64);
            if world.chance(0.85) {
                self.record.lock().unknown += count;
                (0..count).for_each(|_| kim.queue_prepared(&payment()));
                for _ in 0..count {
                    let reply = kim.reply().await.ok()?;
                    self.judge([begun; 2], &reply);
                    self.settle(1, &reply)?;
                }
                continue;
            }
            let mut is_sound = kim.query(&plain("BEGIN")).await.ok()?.error.is_none();
            for _ in 0..count {
                let sent = self.phase();
                is_sound =
                    is_sound && self.judge([begun, sent], &kim.query(&payment()).await.ok()?);
                world.sleep(world.random_duration(MILLISECOND..60 * MILLISECOND)).await;
            }
            if is_sound {
                self.record.lock().unknown += count;
                self.settle(count, &kim.query(&plain("COMMIT")).await.ok()?)?;
            } else {
                kim.query(&plain("ROLLBACK")).await.ok()?;
            }
        }
        Some(())
    }

    async fn take_and_give_back(&self) {
        let world = &self.cluster.world;
        while !self.stop.get() {
            for text in world.choose(&CHANGES) {
                world.sleep(world.random_duration(100 * MILLISECOND..600 * MILLISECOND)).await;
                self.record.lock().phase += 1;
                self.insist(&self.cluster.deployment.config.user, text).await;
                self.record.lock().phase += 1;
            }
        }
    }

    /// Returns how many tables the role has made to keep.
    async fn migrate(&self) -> i64 {
        let mut count = 0;
        while !self.stop.get() {
            let text = format!(
                "CREATE TEMP TABLE draft AS SELECT 1 n; CREATE TABLE IF NOT EXISTS t{count} AS TABLE draft"
            );
            self.insist("kim", &text).await;
            count += 1;
            self.cluster.world.sleep(700 * MILLISECOND).await;
        }
        count
    }

    async fn kill_hubs(&self) {
        let (cluster, world) = (self.cluster, &self.cluster.world);
        for _ in 0..2 {
            world.sleep(world.random_duration(2 * SECOND..4 * SECOND)).await;
            let hub = cluster.stack(1).and_then(|it| it.router.statistics().hub);
            let hub = cluster.node(hub.map_or(1, |it| it.node.0));
            hub.kill();
            world.sleep(2 * SECOND).await;
            hub.restart();
            world.within(PATIENCE, cluster.whole()).await;
        }
        world.sleep(2 * SECOND).await;
        self.stop.set(true);
    }
}

async fn revoke_while_hubs_die(world: World) {
    let cluster = start_with(&world, 3, |settings| {
        let routing = &mut settings.routing;
        (routing.forwarding, routing.always_spread, routing.hot_writes_per_second) =
            (true, false, 1);
        routing.placement_interval = 50 * MILLISECOND;
    })
    .await;
    let schema = format!("CREATE USER kim PASSWORD '{}'; {SCHEMA}", cluster.deployment.password);
    assert_eq!(ask(&mut connect(&cluster, 1).await.unwrap(), &schema).await.error, None);
    let scene = Scene { cluster: &cluster, record: Mutex::default(), stop: Watched::new(false) };
    let payers = join_all((0..4).map(async |_| {
        while !scene.stop.get() {
            scene.pay().await;
        }
    }));
    let all = join4(scene.migrate(), payers, scene.take_and_give_back(), scene.kill_hubs());
    let (tables, ..) = world.within(4 * PATIENCE, all).await;

    let value = async |text| scene.insist("kim", text).await.results.concat()[0][0];
    let balance = value("SELECT n FROM counts WHERE id = 1").await;
    let Record { paid, unknown, refused, .. } = *scene.record.lock();
    assert!((paid..=paid + unknown).contains(&balance), "{balance} for {paid} and {unknown}");
    assert!(paid > 20 && refused > 20, "{paid} were paid, and {refused} refused");
    // The temporary ones go with their sessions, or with those sessions' instances.
    let owned =
        "SELECT count(*) FROM pg_class WHERE relkind = 'r' AND pg_get_userbyid(relowner) = 'kim'";
    let swept = async {
        while value(owned).await != tables {
            world.sleep(SECOND).await;
        }
    };
    world.within(PATIENCE, swept).await;
}

#[test]
fn a_revocation_holds_from_the_next_statement_while_hubs_die() {
    simulate(0..6, revoke_while_hubs_die).assert_reached(&[
        "sql: a hub went on with a chain",
        "sql: an interactive transaction ended on the hub",
    ]);
}

#[test]
fn a_hub_that_ignores_memberships_is_caught() {
    catch_bug_by(
        Bug("HubsIgnoreMemberships"),
        &["it paid without the right"],
        0..6,
        revoke_while_hubs_die,
    );
}
