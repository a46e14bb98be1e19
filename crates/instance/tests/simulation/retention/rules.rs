//! What each statement answers. A line of a script is a query, and after `=>` its SQLSTATE or its values.

use conclave_simulator::simulate;

use super::small_cluster;
use crate::drains::{ask, code, connect};
use crate::run::Run;
use crate::shape::Shape;

fn follow(script: &'static str) {
    simulate(0..3, move |world| async move {
        let cluster = small_cluster(&world).await;
        let mut connection = connect(&cluster, 1).await.unwrap();
        for line in script.lines().map(str::trim).filter(|line| !line.is_empty()) {
            if !connection.in_transaction {
                connection = connect(&cluster, *world.choose(&[1, 2, 3])).await.unwrap();
            }
            let (sql, expected) = line.split_once(" => ").unwrap_or((line, ""));
            let reply = ask(&mut connection, sql).await;
            let values =
                Vec::from_iter(reply.results.iter().flatten().flatten().map(i64::to_string));
            assert_eq!(
                code(&reply).unwrap_or(&values.join(" ")),
                expected,
                "{sql}: {:?}",
                reply.error
            );
        }
        Run::new(cluster, Shape::draw(&world)).check(false).await;
    });
}

#[test]
fn rows_below_the_horizon_are_gone_and_their_keys_are_free() {
    follow(
        "CREATE TABLE paid (id int PRIMARY KEY, token int UNIQUE, day date NOT NULL, amount int, note text)
        CREATE INDEX ON paid (amount)
        INSERT INTO paid SELECT n, -n, date '2030-01-01' + n % 10, n % 7, repeat('x', (n % 100 < 2)::int * 5000) FROM generate_series(1, 3000) n
        ALTER TABLE paid SET (retain_from = '2030-01-02') => 55000
        ALTER TABLE paid SET (retention_column = day)
        SELECT count(*), sum(length(note)) FROM paid => 3000 300000
        ALTER TABLE paid SET (retain_from = '2030-01-02')
        SELECT count(*), sum(length(note)) FROM paid => 2700 150000
        SELECT id FROM paid WHERE id = 100; SELECT length(note) FROM paid WHERE id = 101 => 5000
        SELECT id FROM paid WHERE token IN (-10, -11) => 11
        SELECT count(*) FROM paid WHERE amount = 0 => 386
        SELECT max(id), min(token) FROM paid => 2999 -2999
        SELECT count(*) FROM generate_series(1, 1000) n JOIN paid ON id = n => 900
        SELECT (reloptions = '{retention_column=day,retain_from=2030-01-02}')::int FROM pg_class WHERE relname = 'paid' => 1
        INSERT INTO paid VALUES (11, 1, '2030-02-01') => 23505
        INSERT INTO paid VALUES (10, -11, '2030-02-01') => 23505
        INSERT INTO paid VALUES (10, -10, '2030-01-01') => 23514
        INSERT INTO paid VALUES (100, -20, '2030-02-01', 0, repeat('y', 3000)); SELECT length(note) FROM paid WHERE token = -20 => 3000
        INSERT INTO paid VALUES (20, 20, '2030-02-01', 9) ON CONFLICT (id) DO UPDATE SET amount = 8 RETURNING amount => 9
        BEGIN; CREATE TABLE copied AS SELECT n FROM generate_series(1, 5000) n, paid WHERE id = 1; INSERT INTO copied SELECT id FROM paid
        SELECT id FROM paid WHERE id = 31 FOR UPDATE => 31
        COMMIT
        UPDATE paid SET amount = 1 WHERE id IN (30, 31) RETURNING id => 31
        DELETE FROM paid WHERE id IN (20, 30, 100) RETURNING id => 20 100
        UPDATE paid SET day = day + 1 WHERE id = 31 => 0A000
        UPDATE paid SET day = day + 1 WHERE id > 5 => 0A000
        UPDATE paid SET day = day + 1 => 0A000
        UPDATE paid SET day = day, amount = amount + 10 WHERE id > 5; SELECT count(*) FROM paid WHERE amount >= 10 => 2695
        INSERT INTO paid SELECT n, n, date '2030-01-03' - n / 3000 FROM generate_series(3001, 6000) n => 23514
        ALTER TABLE paid ADD extra int DEFAULT 2; SELECT sum(extra) FROM paid => 5400
        ALTER TABLE paid SET (retain_from = '2030-01-09')
        INSERT INTO paid SELECT n, -n, '2030-03-01' FROM generate_series(1, 3000) n => 23505
        INSERT INTO paid SELECT n, -n, '2030-03-01' FROM generate_series(1, 3000) n WHERE n % 10 < 8
        CREATE UNIQUE INDEX ON paid (day, id); SELECT count(*) FROM paid WHERE day < '2030-02-01' => 600
        ALTER TABLE paid ALTER amount TYPE numeric; SELECT count(*) FROM paid => 3000
        ALTER TABLE paid SET (retain_from = '2030-01-10'); ALTER TABLE paid RENAME TO kept; SELECT count(*) FROM kept => 2700
        ALTER TABLE kept RESET (retention_column); INSERT INTO kept VALUES (8, 8, '2000-01-01'); SELECT count(*) FROM kept => 2701",
    );
}

#[test]
fn a_horizon_is_transactional_and_only_rises() {
    follow(
        "CREATE TABLE paid (id int, day int NOT NULL, note text) WITH (retention_column = 'day', retain_from = '-1', fillfactor = 90)
        INSERT INTO paid SELECT n, n FROM generate_series(0, 9) n
        BEGIN; INSERT INTO paid VALUES (10, 1); SAVEPOINT low; ALTER TABLE paid SET (retain_from = 5)
        SELECT count(*) FROM paid => 5
        ROLLBACK TO low; SELECT count(*) FROM paid => 11
        ALTER TABLE paid SET (retain_from = 3); SELECT count(*) FROM paid => 7
        ROLLBACK; SELECT count(*) FROM paid => 10
        ALTER TABLE paid SET (retain_from = 2); ALTER TABLE paid SET (retention_column = day, retain_from = 2)
        ALTER TABLE paid SET (retain_from = 1) => 22023
        ALTER TABLE paid RESET (retain_from) => 22023
        ALTER TABLE paid SET (retain_from) => 22023
        ALTER TABLE paid SET (retain_from = 'soon') => 22P02
        ALTER TABLE paid SET (retention_column = note) => 42804
        ALTER TABLE paid SET (retention_column = id) => 42P16
        ALTER TABLE paid SET (retention_column = other) => 42703
        ALTER TABLE paid ALTER day DROP NOT NULL => 42P16
        ALTER TABLE paid ALTER day TYPE bigint => 0A000
        ALTER TABLE paid DROP day => 2BP01
        CREATE TEMPORARY TABLE brief (day int NOT NULL) WITH (retention_column = day) => 0A000
        SELECT count(*) FROM paid => 8
        TRUNCATE paid; INSERT INTO paid VALUES (1, 1) => 23514
        ALTER TABLE paid ALTER id SET NOT NULL, SET (retention_column = id, retain_from = 0); SELECT count(*) FROM paid => 8
        DROP TABLE paid",
    );
}

#[test]
fn no_row_outlives_its_parent() {
    follow(
        "CREATE TABLE paid (id int PRIMARY KEY, token int UNIQUE, day int NOT NULL)
        CREATE TABLE lines (id int REFERENCES paid DEFERRABLE, token int REFERENCES paid (token), day int NOT NULL)
        INSERT INTO paid SELECT n, -n, n % 10 FROM generate_series(1, 2000) n
        INSERT INTO lines SELECT * FROM paid; INSERT INTO lines VALUES (1, NULL, 2)
        ALTER TABLE paid SET (retention_column = day) => 55000
        ALTER TABLE lines SET (retention_column = day)
        ALTER TABLE paid SET (retention_column = day) => 23503
        DELETE FROM lines WHERE token IS NULL; ALTER TABLE paid SET (retention_column = day)
        INSERT INTO lines VALUES (5, NULL, 6) => 23503
        INSERT INTO lines VALUES (NULL, -5, 6) => 23503
        INSERT INTO lines SELECT id, NULL, day + id / 40 FROM paid WHERE id <= 40 => 23503
        INSERT INTO lines SELECT id, NULL, day + id / 2000 FROM paid => 23503
        INSERT INTO lines SELECT NULL, token, day + id / 2000 FROM paid => 23503
        INSERT INTO lines SELECT id, token, day - 1 FROM paid
        BEGIN; SET CONSTRAINTS ALL DEFERRED; INSERT INTO lines VALUES (0, NULL, 6); INSERT INTO paid VALUES (0, 0, 5); COMMIT => 23503
        BEGIN; SET CONSTRAINTS ALL DEFERRED; INSERT INTO lines VALUES (0, NULL, 6); INSERT INTO paid VALUES (0, 0, 6); COMMIT
        BEGIN; SET CONSTRAINTS ALL DEFERRED; DELETE FROM paid WHERE id = 0; INSERT INTO paid VALUES (0, 0, 5); COMMIT => 23503
        BEGIN; SET CONSTRAINTS ALL DEFERRED; DELETE FROM paid WHERE id = 0; INSERT INTO paid VALUES (0, 0, 7); COMMIT
        DELETE FROM paid WHERE id > 5 => 23503
        CREATE TABLE notes (id int REFERENCES paid) => 55000
        ALTER TABLE lines RESET (retention_column) => 55000
        ALTER TABLE paid SET (retain_from = 3) => 55000
        ALTER TABLE lines SET (retain_from = 3); ALTER TABLE paid SET (retain_from = 3)
        INSERT INTO lines VALUES (2, NULL, 3) => 23503
        SELECT count(*) FROM lines; SELECT count(*) FROM lines JOIN paid USING (id) => 2601 2601",
    );
}

#[test]
fn no_change_of_a_retention_column_lets_a_row_outlive_its_parent() {
    follow(
        "CREATE TABLE paid (id int PRIMARY KEY, day int NOT NULL)
        CREATE TABLE lines (id int, day int NOT NULL, due int NOT NULL) WITH (retention_column = due)
        ALTER TABLE lines ADD FOREIGN KEY (id) REFERENCES paid NOT VALID
        INSERT INTO paid VALUES (1, 1); INSERT INTO lines VALUES (1, 1, 9)
        ALTER TABLE paid SET (retention_column = day) => 23503
        ALTER TABLE lines SET (retention_column = day); ALTER TABLE paid SET (retention_column = day)
        ALTER TABLE lines SET (retention_column = due) => 23503
        ALTER TABLE lines VALIDATE CONSTRAINT lines_id_fkey
        INSERT INTO lines SELECT 1, 1, 0 FROM generate_series(1, 5000)
        ALTER TABLE lines SET (retention_column = due) => 23503
        DELETE FROM lines WHERE due = 9
        ALTER TABLE lines SET (retention_column = due); SELECT count(*) FROM lines => 5000",
    );
}

#[test]
fn a_batch_may_take_the_keys_of_rows_that_its_own_transaction_has_written_and_retired() {
    follow(
        "CREATE TABLE paid (id int PRIMARY KEY, token int UNIQUE, day int NOT NULL) WITH (retention_column = day)
        BEGIN; INSERT INTO paid VALUES (7, 8, 1); ALTER TABLE paid SET (retain_from = 2)
        INSERT INTO paid SELECT n, n, 2 FROM generate_series(1, 300) n
        COMMIT; SELECT count(*) FROM paid => 300",
    );
}
