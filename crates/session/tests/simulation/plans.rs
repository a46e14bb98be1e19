//! Keys are used where they apply, and never change an answer.

use conclave_simulator::simulate;

use crate::{connect, start};

#[test]
fn everyday_queries_read_by_key_and_do_not_sort() {
    simulate(0..1, |world| async move {
        let cluster = start(&world, 1).await;
        let mut connection = connect(&cluster, 1).await;
        connection.run(include_str!("../../../../workload/schema.sql")).await;
        connection.run("CREATE INDEX ON transfers (payer); CREATE VIEW rich AS SELECT id, balance FROM accounts").await;
        connection.run("CREATE INDEX ON transfers (payee); CREATE TABLE slips (name text UNIQUE, extra jsonb, batch int);
            CREATE INDEX ON slips (lower(name)); CREATE INDEX ON slips ((extra ->> 'order')); CREATE INDEX ON slips (batch) WHERE batch IS NOT NULL").await;
        let by_key = [
            "SELECT * FROM entries WHERE account = 1 ORDER BY number DESC LIMIT 10",
            "SELECT max(number) FROM entries WHERE account = 1",
            "SELECT * FROM entries WHERE (account, number) > (1, 2) ORDER BY account, number LIMIT 5",
            "SELECT account, sum(amount) FROM entries WHERE account < 9 GROUP BY account ORDER BY account",
            "SELECT sum(amount) OVER (PARTITION BY account ORDER BY number) FROM entries WHERE account IN (1, 2)",
            "SELECT * FROM accounts a JOIN transfers t ON t.payer = a.id WHERE bank = 1 AND reference = 2",
            "SELECT * FROM rich WHERE id = 1 OR id = 2",
            "SELECT * FROM rich WHERE id = ANY (string_to_array(now()::text, '')::bigint[]) ORDER BY id",
            "DELETE FROM accounts WHERE id IN (SELECT payee FROM transfers WHERE payer = 1)",
            "SELECT * FROM unnest(ARRAY[1, 2]) l (id) JOIN rich r ON r.id = l.id",
            "SELECT * FROM transfers t LEFT JOIN rich r ON r.id = t.payee WHERE payer = 1",
            "UPDATE entries SET amount = 1 FROM unnest(ARRAY[1, 2]) n WHERE account = 1 AND number = n",
            "SELECT * FROM transfers WHERE payer = 1 OR payee = 1",
            "SELECT * FROM transfers WHERE (bank, reference) IN ((1, 2), (3, 4))",
            "UPDATE accounts a SET balance = 0 WHERE EXISTS (SELECT FROM transfers WHERE payer = 1 AND payee = a.id)",
            "SELECT * FROM (SELECT DISTINCT ON (account) * FROM entries ORDER BY account, number DESC) l WHERE account = 1",
            "SELECT * FROM slips WHERE lower(name) = 'a'",
            "SELECT * FROM slips WHERE extra ->> 'order' = 'a'",
            "SELECT * FROM slips WHERE name LIKE 'a%'",
            "SELECT * FROM slips WHERE name IS NULL",
            "SELECT * FROM slips WHERE batch = 1",
            "DELETE FROM slips WHERE batch IS NOT NULL",
            "SELECT * FROM rich WHERE id = (SELECT max(id) FROM accounts)",
            "SELECT * FROM rich WHERE id IN (SELECT payee FROM transfers WHERE payer = 1)",
        ];
        for text in by_key {
            let plan = connection.run(&format!("EXPLAIN {text}")).await;
            assert!(
                !["Seq Scan", "Sort", "Hash"].iter().any(|step| plan.contains(step)),
                "{text}: {plan}"
            );
        }
    });
}

/// The same random queries go to a table with keys and to one without.
#[test]
fn keys_change_no_answer() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 1).await;
        let mut connection = connect(&cluster, 1).await;
        let fill = "CREATE TABLE plain AS SELECT g / 12 AS a, g % 12 AS b, nullif(g * 7 % 10, 3) AS c, nullif(g % 130, g / 12) AS d
                        FROM generate_series(0, 119) g;
                    CREATE TABLE keyed (a int, b int, c int, d int UNIQUE, PRIMARY KEY (a, b));
                    CREATE INDEX ON keyed (c, d); CREATE INDEX ON keyed (b); INSERT INTO keyed SELECT * FROM plain";
        connection.run(fill).await;
        let pick =
            |options: &[&'static str]| options[world.random_in(0..options.len() as u64) as usize];
        let (column, value) = (
            || pick(&["a", "b", "c", "d"]),
            || pick(&["0", "1", "3", "4", "9", "11", "-1", "NULL", "2.5"]),
        );
        let condition = |table: &str| match world.random_in(0..6) {
            0 => format!("{table}.{} IN ({}, {})", column(), value(), value()),
            1 => format!(
                "({table}.{}, {table}.{}) {} ({}, {})",
                column(),
                column(),
                pick(&["<", ">="]),
                value(),
                value()
            ),
            2 => format!(
                "{table}.{} IN (SELECT {} FROM T WHERE a = {})",
                column(),
                column(),
                value()
            ),
            _ => format!(
                "{table}.{} {} {}",
                column(),
                pick(&["=", "=", "<", "<=", ">", ">="]),
                value()
            ),
        };
        for _ in 0..400 {
            let (filter, way) = (
                format!("{} AND {}", condition("x"), condition("x")),
                pick(&["", "DESC", "NULLS FIRST"]),
            );
            let (first, second) = (column(), column());
            let text = match world.random_in(0..5) {
                0 => format!(
                    "SELECT {first}, {second} FROM T x WHERE {filter} ORDER BY 1 {way}, 2 {} LIMIT 7",
                    pick(&["", "DESC"])
                ),
                1 => format!("SELECT {}({first}) FROM T x WHERE {filter}", pick(&["min", "max"])),
                2 => format!(
                    "SELECT {first}, {second}, count(*) FROM T x WHERE {filter} GROUP BY 2, 1 ORDER BY 1 {way}, 2"
                ),
                3 => format!(
                    "SELECT sum(n * {first}) FROM (SELECT {first}, count(*) n FROM T x WHERE {filter} GROUP BY 1) g WHERE n > 1"
                ),
                _ => {
                    let on = format!("y.{first} = x.{second} AND {}", condition("y"));
                    format!(
                        "SELECT count(*), sum(x.a + y.b) FROM T x {} JOIN T y ON {on} WHERE {filter}",
                        pick(&["", "LEFT", "RIGHT"])
                    )
                }
            };
            let expected = connection.run(&text.replace(" T ", " plain ")).await;
            assert_eq!(connection.run(&text.replace(" T ", " keyed ")).await, expected, "{text}");
        }
    });
}
