//! Two labels of an enum change places while all instances have plans that spell them, and a hub runs those.

use conclave_simulator::{World, simulate};

use crate::connection::Statement;
use crate::drains::{ask, code, connect, start_with};
use crate::run::{MILLISECOND, SECOND};

const SCHEMA: &str = "CREATE TYPE side AS ENUM ('debit', 'credit');
    CREATE TABLE legs (side side PRIMARY KEY, id int); INSERT INTO legs VALUES ('debit', 1), ('credit', 2);
    CREATE FUNCTION debit() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
        UPDATE counts SET n = n + 1 WHERE id = 1;
        RETURN CASE WHEN 'debit'::side < 'credit' THEN 1 ELSE 2 END;
    END $$";
const SWAP: &str = "ALTER TYPE side RENAME VALUE 'debit' TO 'aside';
    ALTER TYPE side RENAME VALUE 'credit' TO 'debit'; ALTER TYPE side RENAME VALUE 'aside' TO 'credit'";
/// With a table that has the type, and without.
const SPELT: [&str; 2] = [
    "UPDATE counts SET n = n + 1 WHERE id = $1 RETURNING (SELECT id FROM legs WHERE side = 'debit')",
    "UPDATE counts SET n = n + 1 WHERE id = $1 RETURNING ('debit'::side > 'credit')::int + 1",
];

#[test]
fn no_plan_on_any_instance_takes_a_renamed_label_for_another() {
    simulate(0..6, async |world: World| {
        let cluster = start_with(&world, 3, |settings| {
            let routing = &mut settings.routing;
            (routing.forwarding, routing.always_spread, routing.hot_writes_per_second) =
                (true, false, 1);
            routing.placement_interval = 50 * MILLISECOND;
        })
        .await;
        world.heal();
        let mut connections = Vec::new();
        for instance in 1..=3 {
            connections.push(connect(&cluster, instance).await.unwrap());
        }
        assert_eq!(ask(&mut connections[0], SCHEMA).await.error, None);
        let spelt = SPELT.map(|text| [Statement::new(text, &[1])]);
        let call = [Statement::new("SELECT debit()", &[])];
        let began = world.runtime().now();
        while world.runtime().now() - began < SECOND {
            for connection in &mut connections {
                for statement in spelt.iter().chain([&call]) {
                    assert_eq!(connection.pipeline(statement).await.unwrap().results, [[[1]]]);
                }
            }
            world.sleep(10 * MILLISECOND).await;
        }
        for connection in &mut connections {
            let declare = "DECLARE kept CURSOR WITH HOLD FOR SELECT length(side::text) FROM legs";
            assert_eq!(ask(connection, declare).await.error, None);
        }
        let mut renamer = connect(&cluster, 1 + world.seed() as u16 % 3).await.unwrap();
        assert_eq!(ask(&mut renamer, SWAP).await.error, None);
        for connection in &mut connections {
            for statement in &spelt {
                let reply = connection.pipeline(statement).await.unwrap();
                assert_eq!(code(&reply), Some("0A000"), "a prepared statement gave {reply:?}");
                assert_eq!(connection.query(statement).await.unwrap().results, [[[2]]]);
            }
            assert_eq!(connection.pipeline(&call).await.unwrap().results, [[[2]]]);
            assert_eq!(code(&ask(connection, "FETCH kept").await), Some("0A000"));
        }
    })
    .assert_reached(&["sql: a hub was lent a session"]);
}
