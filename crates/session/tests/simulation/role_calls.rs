//! An ordinary role's calls take the fast path, as the administrator's do, and keep its limits there.

use conclave_simulator::simulate;

use crate::connection::Connection;
use crate::statistics::away_from_home;
use crate::{connect, pair};

const KINDS: [&str; 5] = [
    "LANGUAGE plpgsql",
    "LANGUAGE plpgsql SET search_path = public",
    "LANGUAGE plpgsql SECURITY DEFINER",
    "LANGUAGE plpgsql SECURITY DEFINER SET search_path = public, pg_temp",
    "LANGUAGE sql SECURITY DEFINER",
];

/// Has a new role call each kind of routine on the row 1 of `t`, through the administrator's instance.
async fn assert_fast(mut administrator: Connection) {
    let (mut found, mut expected) = (Vec::new(), Vec::new());
    let before: usize = administrator.run("SELECT n FROM t WHERE id = 1").await.parse().unwrap();
    for (number, kind) in KINDS.into_iter().enumerate() {
        let (name, update) = (format!("pay{number}"), "UPDATE t SET n = n + x WHERE id = 1");
        let body = if kind.contains("plpgsql") { &format!("BEGIN {update}; END") } else { update };
        let has_grants = !kind.contains("DEFINER");
        let setup =
            format!("CREATE USER {name}; CREATE PROCEDURE {name}(x int) {kind} AS '{body}'");
        administrator.run(&setup).await;
        if has_grants {
            administrator.run(&format!("GRANT SELECT, UPDATE ON t TO {name}")).await;
        }

        let call = format!("CALL {name}(1)");
        let mut role = Connection::new(administrator.engine.clone().unwrap(), &name, false);
        role.run("SELECT 1").await;
        for _ in 0..10 {
            role.call(&call).await.unwrap();
        }
        role.pipeline(&call, 20).await;
        let counts = "SELECT calls, fast_path_calls FROM pg_stat_statements";
        let counts = administrator.run(&format!("{counts} WHERE query LIKE 'CALL {name}%'")).await;
        found.push((kind, counts));
        // A new shape is seen once, and then has three trials.
        expected.push((kind, "30|26".to_owned()));

        assert_eq!(role.call(&format!("CALL {name}(-9999)")).await, Err("23514".into()), "{kind}");
        assert_eq!(role.inbox.detail.contains("-99"), has_grants, "{kind}");
        administrator.run(&format!("REVOKE EXECUTE ON PROCEDURE {name} FROM public")).await;
        assert_eq!(role.call(&call).await, Err("42501".into()), "{kind}");
    }
    assert_eq!(found, expected);
    let after = administrator.run("SELECT n FROM t WHERE id = 1").await;
    assert_eq!(after, (before + 30 * KINDS.len()).to_string());
}

#[test]
fn a_roles_calls_take_the_fast_path_on_a_table_without_a_home() {
    simulate(0..2, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let (_cluster, mut administrator, _) = pair(&world).await;
        let table = "CREATE TABLE t (id int PRIMARY KEY, n int CHECK (n >= 0))";
        administrator.run(&format!("{table}; INSERT INTO t VALUES (1, 0)")).await;
        assert_fast(administrator).await;
    });
}

#[test]
fn a_roles_calls_take_the_fast_path_at_the_home() {
    simulate(0..2, |world| async move {
        let (cluster, _, home) = away_from_home(&world).await;
        assert_fast(connect(&cluster, home).await).await;
    });
}

#[test]
fn a_roles_calls_take_the_fast_path_away_from_the_home() {
    simulate(0..2, |world| async move {
        let (_cluster, administrator, _) = away_from_home(&world).await;
        assert_fast(administrator).await;
    });
}
