//! Payments note their users, settings and identifiers on a hub, which dies, and whose cluster is upgraded meanwhile.

use std::collections::BTreeSet;
use std::sync::Arc;

use conclave_instance::testing::SimulatedCluster;
use conclave_runtime::{Bug, Watched};
use conclave_simulator::{World, catch_bug_by, simulate};
use conclave_types::Level;
use futures::future::{join, join_all};
use parking_lot::Mutex;

use crate::connection::{Connection, Reply, Statement};
use crate::drains::{ask, code, connect, start_with};
use crate::levels::finalize;
use crate::run::{MILLISECOND, PATIENCE, SECOND};

/// `pay` gives what it has seen, as numbers. It sets `app.last` for the session if its number is even, and fails at each seventh.
const SCHEMA: &str = "
    CREATE ROLE clerk; CREATE SCHEMA clerk; GRANT USAGE ON SCHEMA clerk TO clerk; GRANT ALL ON counts TO clerk;
    CREATE FUNCTION owner() RETURNS bigint LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN RETURN length(current_user); END';
    CREATE FUNCTION pay(number bigint, OUT application bigint, OUT acting bigint, OUT owner bigint, OUT pid bigint,
        OUT last bigint, OUT id bigint) LANGUAGE plpgsql AS $$ BEGIN
        UPDATE counts SET n = n + 1 WHERE counts.id = 1;
        application := current_setting('application_name');
        acting := length(current_user);
        owner := CASE WHEN session_user = 'conclave' THEN owner() END;
        pid := pg_backend_pid();
        last := CASE coalesce(current_setting('app.last', true), 'none') WHEN 'none' THEN '-2' WHEN '' THEN '-1'
            ELSE current_setting('app.last') END;
        id := txid_current();
        PERFORM set_config('app.last', number::text, number % 2 = 1);
        IF number % 7 = 0 OR current_setting('app.last')::bigint <> number OR id <> txid_current() THEN
            RAISE check_violation;
        END IF;
    END $$;
    GRANT EXECUTE ON FUNCTION pay, owner TO clerk";
const PAY: &str = "SELECT * FROM pay($1)";
/// What `pay` gives for a setting that the session does not know, and for one that is empty.
const UNKNOWN: i64 = -2;
const EMPTY: i64 = -1;

type Identifiers = BTreeSet<i64>;

/// What one session must be shown.
struct Model {
    application: i64,
    acting: i64,
    pid: i64,
    last: i64,
    /// A lost transaction may or may not have made the setting's name known.
    may_know_name: bool,
    identifiers: Arc<Mutex<Identifiers>>,
}

/// A call, with the value that a `SET` before it has given, and whether that is local.
struct Sent {
    number: i64,
    set: Option<(i64, bool)>,
    /// The greatest identifier that had been shown to anybody when it was sent.
    floor: i64,
}

impl Model {
    fn draw(&self, world: &World, number: i64) -> (Sent, Vec<Statement>) {
        let set = world.chance(0.3).then(|| (world.random_in(0..2) as i64, world.chance(0.5)));
        let text = |(value, is_local)| {
            format!("SET {} app.last = '{value}'", if is_local { "LOCAL" } else { "SESSION" })
        };
        let mut call = Vec::from_iter(set.map(text).map(Statement::from));
        call.push(Statement::new(PAY, &[number]));
        let floor = self.identifiers.lock().last().copied().unwrap_or(0);
        (Sent { number, set, floor }, call)
    }

    /// Returns nothing if the session cannot go on.
    fn judge(&mut self, Sent { number, set, floor }: Sent, reply: &Reply) -> Option<()> {
        match code(reply) {
            None => {
                let [application, acting, owner, pid, last, id] = reply.results.concat()[0][..]
                else {
                    panic!("{reply:?}")
                };
                let expected = (self.application, self.acting, 8, self.pid);
                assert_eq!((application, acting, owner, pid), expected, "another's session");
                let is_excused = self.may_know_name && (self.last, last) == (UNKNOWN, EMPTY);
                let expected = set.map_or(self.last, |it| it.0);
                assert!(last == expected || is_excused, "a stale setting: {last} for {expected}");
                let is_new = self.identifiers.lock().insert(id);
                assert!(is_new && id > floor, "identifiers do not rise: {id} after {floor}");
                self.last = match set {
                    _ if number % 2 == 0 => number,
                    Some((value, false)) => value,
                    _ => self.last.max(EMPTY),
                };
            }
            Some("23514") => {
                assert_eq!(number % 7, 0, "a transaction has lost its own setting or identifier");
                self.last = self.last.max(EMPTY);
            }
            Some("57P03" | "40001") => self.may_know_name = true,
            Some("08007" | "57P01") => return None,
            _ => panic!("{reply:?}"),
        }
        Some(())
    }
}

async fn converse(
    world: &World,
    connection: &mut Connection,
    identifiers: &Arc<Mutex<Identifiers>>,
    stop: &Watched<bool>,
) -> Option<()> {
    let (application, is_clerk) = (world.random_in(0..1000) as i64, world.chance(0.5));
    let role = if is_clerk { "clerk" } else { "none" };
    let opening =
        format!("SET application_name = '{application}'; SET ROLE {role}; SELECT pg_backend_pid()");
    let reply = connection.query(&[opening.into()]).await.ok().filter(|it| it.error.is_none())?;
    let mut model = Model {
        application,
        acting: if is_clerk { 5 } else { 8 },
        pid: reply.results.concat()[0][0],
        last: UNKNOWN,
        may_know_name: false,
        identifiers: identifiers.clone(),
    };
    let (mut number, is_simple) = (1, world.chance(0.3));
    while !stop.get() && !world.chance(0.02) {
        world.sleep(world.random_duration(MILLISECOND..60 * MILLISECOND)).await;
        if world.chance(0.15) {
            number += 1;
            let (sent, call) = model.draw(world, number);
            model.judge(sent, &in_block(connection, &call).await?)?;
            continue;
        }
        let mut unanswered = Vec::new();
        for _ in 0..world.random_in(1..8) {
            number += 1;
            let (sent, call) = model.draw(world, number);
            if is_simple {
                connection.queue(&call)
            } else {
                connection.queue_prepared(&call)
            }
            unanswered.push(sent);
        }
        for sent in unanswered {
            model.judge(sent, &connection.reply().await.ok()?)?;
        }
    }
    Some(())
}

/// Sends each statement by itself, after one that takes the transaction to the hub.
async fn in_block(connection: &mut Connection, call: &[Statement]) -> Option<Reply> {
    let begin = Statement::new("BEGIN; UPDATE counts SET n = n + 1 WHERE id = 1", &[]);
    let mut reply = connection.query(&[begin]).await.ok()?;
    for statement in call {
        if reply.error.is_none() {
            reply = connection.query(std::slice::from_ref(statement)).await.ok()?;
        }
    }
    let end = connection.query(&[Statement::new("COMMIT", &[])]).await.ok()?;
    Some(if end.error.is_some() && reply.error.is_none() { end } else { reply })
}

/// Clients pay through all instances until the `disturbance` has ended.
async fn pay_beside(world: World, level: Level, disturbance: impl AsyncFnOnce(&SimulatedCluster)) {
    let cluster = start_with(&world, 3, |settings| {
        let routing = &mut settings.routing;
        (routing.forwarding, routing.always_spread, routing.hot_writes_per_second) =
            (true, false, 1);
        (routing.placement_interval, settings.cluster.first_level) = (50 * MILLISECOND, level);
    })
    .await;
    assert_eq!(ask(&mut connect(&cluster, 1).await.unwrap(), SCHEMA).await.error, None);
    let (identifiers, stop) = (Arc::default(), Watched::new(false));
    let clients = join_all((0..6).map(async |client| {
        while !stop.get() {
            if let Ok(Ok(mut connection)) =
                world.runtime().timeout(SECOND, connect(&cluster, 1 + client % 3)).await
            {
                converse(&world, &mut connection, &identifiers, &stop).await;
            }
            world.sleep(100 * MILLISECOND).await;
        }
    }));
    let disturber = async {
        world.sleep(2 * SECOND).await;
        disturbance(&cluster).await;
        world.sleep(SECOND).await;
        stop.set(true);
    };
    world.within(4 * PATIENCE, join(clients, disturber)).await;
    assert!(identifiers.lock().len() > 100, "little was paid");
}

async fn hubs_die(world: World) {
    world.force_buggify("sql: dawdle within a chain", 0.7);
    pay_beside(world.clone(), Level::CURRENT, async |cluster| {
        for _ in 0..2 {
            let hub = cluster.stack(1).and_then(|it| it.router.statistics().hub);
            let hub = cluster.node(hub.map_or(1, |it| it.node.0));
            let steps = || world.probe_count("sql: a hub went on with a chain");
            let enough = steps() + 3;
            while steps() < enough {
                world.sleep(MILLISECOND).await;
            }
            hub.kill();
            world.sleep(2 * SECOND).await;
            hub.restart();
            world.within(PATIENCE, cluster.whole()).await;
            world.sleep(SECOND).await;
        }
    })
    .await;
}

#[test]
fn a_payment_sees_its_own_session_while_hubs_die() {
    simulate(0..6, hubs_die).assert_reached(&[
        "sql: a chain changed its session's labels",
        "sql: a hub died within a chain",
        "sql: an interactive transaction ended on the hub",
    ]);
}

#[test]
fn a_worker_that_mixes_sessions_up_is_caught() {
    catch_bug_by(
        Bug("WorkerKeepsSession"),
        &["another's session", "a stale setting"],
        0..2,
        hubs_die,
    );
}

#[test]
fn a_chain_that_forgets_its_settings_is_caught() {
    catch_bug_by(Bug("ChainsForgetLabels"), &["a stale setting"], 0..2, hubs_die);
}

#[test]
fn a_payment_sees_its_own_session_through_an_upgrade() {
    simulate(0..4, |world| {
        pay_beside(world.clone(), Level::OLDEST, async move |cluster| {
            assert_eq!(world.probe_count("sql: a hub was lent a session"), 0);
            assert_eq!(finalize(cluster).await, Ok(Level::CURRENT));
            world.sleep(SECOND).await;
        })
    })
    .assert_reached(&["sql: a chain changed its session's labels"]);
}

#[test]
fn no_hub_declines_a_payment_for_its_session() {
    simulate(0..2, |world| async move {
        let cluster = start_with(&world, 1, |it| it.transaction = Default::default()).await;
        world.heal();
        let mut connection = connect(&cluster, 1).await.unwrap();
        ask(&mut connection, &format!("{SCHEMA}; SET application_name = '5'; SET ROLE clerk"))
            .await;
        let set = Statement::new("SET LOCAL app.other = 'x'", &[]);
        for round in 0..10 {
            for number in 1..7 {
                connection
                    .queue_prepared(&[set.clone(), Statement::new(PAY, &[round * 7 + number])]);
            }
            for _ in 1..7 {
                assert_eq!(connection.reply().await.unwrap().error, None);
            }
        }
        assert!(world.probe_count("sql: a hub went on with a chain") > 20);
        assert_eq!(world.probe_count("sql: a hub declined a call of a chain"), 0);
    });
}
