//! A large change with a join runs again only for the late rows that would have changed its result.

use conclave_simulator::simulate;

use super::{fill, start};
use crate::connect;

const BY_JOIN: &str =
    "DELETE FROM lines l USING paid p WHERE p.id = l.paid AND p.day < 5 AND l.id > 0";
const BY_IN: &str =
    "DELETE FROM lines WHERE id > 0 AND paid IN (SELECT id FROM paid WHERE day < 5)";
const BY_EXISTS: &str = "DELETE FROM lines l WHERE EXISTS (SELECT FROM paid p WHERE p.id = l.paid AND day < 5) AND id > 0";
/// It has no condition on the partner alone.
const BY_SUM: &str =
    "DELETE FROM lines l USING paid p WHERE p.id = l.paid AND p.day + l.id < 5 + l.id AND l.id > 0";

/// The client has been told how many rows went, so a late change of that number gives 40001.
#[test]
fn only_late_rows_that_have_partners_count_against_a_join() {
    simulate(0..4, |world| async move {
        let delete = [BY_JOIN, BY_IN, BY_EXISTS, BY_SUM][world.seed() as usize % 4];
        let cluster = start(&world).await;
        let (mut a, mut b) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
        for (late, matters) in [
            ("INSERT INTO lines VALUES (2001, 7), (-1, 1), (2002, NULL), (2003, 5000)", false),
            ("UPDATE lines SET paid = 8 WHERE id = 7; DELETE FROM lines WHERE id = 9", false),
            ("INSERT INTO paid VALUES (2001, 9); INSERT INTO lines VALUES (2001, 2001)", false),
            ("INSERT INTO lines VALUES (2001, 1)", true),
            ("UPDATE lines SET paid = 1 WHERE id = 7", true),
            ("UPDATE lines SET paid = 7 WHERE id = 1", true),
            ("UPDATE paid SET day = 0 WHERE id = 7", true),
            ("DELETE FROM paid WHERE id = 1; DELETE FROM lines WHERE id = 1", true),
            ("INSERT INTO paid VALUES (2001, 0); INSERT INTO lines VALUES (2001, 2001)", true),
        ] {
            a.run("CREATE TABLE paid (id int PRIMARY KEY, day int)").await;
            a.run("CREATE TABLE lines (id int PRIMARY KEY, paid int)").await;
            a.run(&(fill("paid", "g, g % 10", 1, 2000) + &fill("lines", "g, g", 1, 2000))).await;
            a.run(&format!("BEGIN; {delete}")).await;
            b.run(late).await;
            let runs = || world.probe_count("sql: made a patch of a large change");
            let before = runs();
            if matters {
                assert_eq!(a.refusal("COMMIT").await, "40001", "{delete}, and then {late}");
            } else {
                a.run("COMMIT").await;
                // That one has read the partners' table as any other.
                let may_run_again = delete == BY_SUM && late.contains("INTO paid");
                assert!(runs() == before || may_run_again, "{delete} ran again for {late}");
            }
            a.run("DROP TABLE paid, lines").await;
        }
    });
}
