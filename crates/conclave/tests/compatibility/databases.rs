//! The database's name, the maintenance database, and the settings that sessions begin with.

use conclave_testbed::Testbed;

use crate::peer::{Peer, connect, variable};
use crate::{Comparison, start_cluster};

/// The session, or the error.
fn open(cluster: &Testbed, instance: u16, user: &str, database: &str) -> Result<Peer, String> {
    let password = if user == "bank" { "secret".into() } else { variable(cluster, "PGPASSWORD") };
    let mut peer = connect(cluster, instance);
    let answer = peer.start(user, database, &password);
    if answer.is_error() { Err(answer.lines.join("\n")) } else { Ok(peer) }
}

#[track_caller]
fn expect(peer: &mut Peer, sql: &str, part: &str) {
    let lines = peer.query(sql).lines.join("\n");
    assert!(lines.contains(part), "{sql} gave {lines}");
}

const LEDGER: &str =
    "create table ledger (id serial primary key); insert into ledger default values;
    create procedure wipe() language sql as 'delete from ledger';
    create user bank password 'secret'; grant select on ledger to bank";

#[test]
fn only_its_own_name_opens_the_database() {
    let cluster = start_cluster(false);
    let is_missing = |name| {
        let answers = [1, 2].map(|instance| open(&cluster, instance, "conclave", name));
        answers.map(|it| it.is_err_and(|error| error.contains("3D000")))
    };
    assert_eq!(["ledger_test", "Conclave", "template1"].map(is_missing), [[true; 2]; 3]);
    let own = &mut Peer::log_in(&cluster, 1);
    expect(own, LEDGER, "GRANT");
    expect(own, "alter database other rename to books", "3D000");
    expect(own, "begin; alter database conclave rename to books; rollback", "ROLLBACK");
    assert_eq!(["conclave", "books"].map(is_missing), [[false; 2], [true; 2]]);
    let bank = &mut open(&cluster, 2, "bank", "conclave").unwrap();
    expect(bank, "alter database conclave rename to books", "42501");

    expect(own, "alter database conclave rename to books", "ALTER DATABASE");
    assert_eq!(["conclave", "books"].map(is_missing), [[true; 2], [false; 2]]);
    expect(bank, "select current_database() || count(*) from ledger", "books1");
    expect(own, "alter database books rename to postgres", "ALTER DATABASE");
    let late = &mut open(&cluster, 2, "bank", "postgres").unwrap();
    expect(
        late,
        "select string_agg(datname, '+') || count(*) from pg_database, ledger",
        "postgres1",
    );
}

#[test]
fn the_maintenance_database_manages_roles_and_cannot_reach_the_ledger() {
    let cluster = start_cluster(false);
    let own = &mut Peer::log_in(&cluster, 1);
    expect(own, LEDGER, "GRANT");
    let outside = &mut open(&cluster, 1, "conclave", "postgres").unwrap();
    for (sql, state) in [
        ("select * from ledger", "42P01"),
        ("truncate public.ledger", "0A000"),
        ("drop table ledger", "0A000"),
        ("drop schema public cascade", "0A000"),
        ("create table ledger (id int)", "0A000"),
        ("create temporary table notes (id int)", "0A000"),
        ("revoke all on all tables in schema public from bank", "0A000"),
        ("call wipe()", "42883"),
        ("select setval('ledger_id' || '_seq', 7)", "42P01"),
        ("do $$ begin execute 'delete from ledger'; end $$", "42P01"),
        ("reset all; savepoint s; rollback to s; delete from ledger", "42P01"),
        ("drop role bank", "2BP01"),
    ] {
        // The instance then has a plan for it.
        own.query("begin");
        own.query(sql);
        own.query("rollback");
        outside.query("begin");
        expect(outside, sql, state);
        outside.query("rollback");
        expect(outside, "discard all", "DISCARD ALL");
    }
    expect(
        outside,
        "select string_agg(datname, '+' order by 1) from pg_database",
        "conclave+postgres",
    );
    let tables = "select current_database() || count(*) from pg_tables where schemaname = 'public'";
    expect(outside, tables, "postgres0");
    expect(outside, "create role clerk; create role porter; drop role porter", "DROP ROLE");
    expect(own, "grant select on ledger to clerk", "GRANT");
    expect(own, tables, "conclave1");
    expect(own, "select 'rows: ' || count(*) from ledger", "rows: 1");
}

#[test]
fn a_session_begins_with_the_most_specific_default() {
    let cluster = start_cluster(false);
    let own = &mut Peer::log_in(&cluster, 1);
    expect(own, LEDGER, "GRANT");
    for (change, inside, outside) in [
        ("role all set lock_timeout = '11s'", "11s", "11s"),
        ("database conclave set lock_timeout to 12000", "12s", "11s"),
        ("role bank set lock_timeout = '13s'", "13s", "13s"),
        ("role bank in database conclave set lock_timeout = '14s'", "14s", "13s"),
        ("role current_user set lock_timeout = '15s'", "14s", "13s"),
        ("role bank reset all", "14s", "11s"),
        ("role bank in database conclave set lock_timeout to default", "12s", "11s"),
    ] {
        expect(own, &format!("alter {change}"), "ALTER");
        for (database, timeout) in [("conclave", inside), ("postgres", outside)] {
            let bank = &mut open(&cluster, 2, "bank", database).unwrap();
            expect(bank, "set lock_timeout = 1; reset all; show lock_timeout", timeout);
            expect(bank, "alter role bank set lock_timeout = 0", "42501");
        }
    }
    expect(&mut Peer::log_in(&cluster, 2), "show lock_timeout", "15s");
    expect(own, &format!("alter role bank set bank.notes = '{}'", "x".repeat(9000)), "53400");
}

#[test]
fn stored_defaults_are_checked_and_listed_as_in_postgresql() {
    let mut both = Comparison::start();
    for sql in [
        "create role clerk",
        "alter role clerk set statement_timeout = 'soon'",
        "alter role clerk set no_such_thing = 1",
        "alter role clerk set server_version = 1",
        "alter role nobody set lock_timeout = 1",
        "alter role clerk in database nowhere set lock_timeout = 1",
        "alter user clerk set time zone 'Europe/Paris'",
        "alter role clerk set search_path = ledger, public",
        "select rolconfig from pg_roles where rolname = 'clerk'",
        "alter role clerk reset timezone",
        "select setdatabase, setconfig from pg_db_role_setting",
        "drop role clerk",
        "select count(*) from pg_db_role_setting",
    ] {
        both.statement(sql);
    }
}

#[test]
fn invented_names_of_constraints_are_unique_in_their_schema() {
    let mut both = Comparison::start();
    let posting = "posting (id int primary key, client int references client check (client > 0))";
    for sql in [
        "create table client (id int primary key, constraint posting_pkey1 check (id > 0))",
        "create domain posting_client int check (value > 0); create schema old",
        &format!("create table {posting}; alter table posting rename to posting_2025"),
        &format!("create table {posting}; create table old.{posting}"),
        "drop table posting_2025; alter table posting add foreign key (client) references client",
        "alter table posting drop constraint posting_client_check2, add check (client > 1)",
        "select conrelid::regclass::text, conname::text from pg_constraint
            where connamespace::regnamespace::text in ('public', 'old') order by 1, 2",
    ] {
        assert!(!both.statement(sql).is_error(), "{sql}");
    }
}

#[test]
fn sizes_tell_full_tables_from_empty_ones() {
    let mut both = Comparison::start();
    both.statement(
        "create table archive (id int primary key, note text unique); create table inbox (id int);
        insert into archive select n, md5(n::text) from generate_series(1, 400000) n; analyze",
    );
    // This instance has read none of it.
    both.ours = Peer::log_in(&both.cluster, 2);
    for sql in [
        "select relname, reltuples between 2e5 and 8e5, relpages > 0, pg_relation_size(oid) > 1e7,
            pg_indexes_size(oid) > 0, pg_total_relation_size(oid) > pg_table_size(oid)
            from pg_class where relname in ('archive', 'inbox', 'archive_note_key') order by 1",
        "select pg_database_size(current_database()) > 2e7, pg_table_size(null)",
        "begin; insert into inbox values (1); select pg_relation_size('inbox'); rollback",
    ] {
        assert!(!both.statement(sql).is_error(), "{sql}");
    }
}

#[test]
fn the_maintenance_database_has_its_own_channels_and_advisory_locks() {
    let cluster = start_cluster(false);
    let [own, outside, beside] = &mut [(1, "conclave"), (1, "postgres"), (2, "postgres")]
        .map(|(instance, database)| open(&cluster, instance, "conclave", database).unwrap());
    let lock = "listen jobs; select pg_try_advisory_lock(7)";
    expect(own, lock, "row 't'");
    expect(outside, lock, "row 't'");
    expect(beside, lock, "row 'f'");
    let heard = |peer: &mut Peer, sql: &str| {
        let answer = peer.query(sql);
        let is_heard = answer.lines.iter().any(|it| it.starts_with("A "));
        if is_heard { answer } else { peer.until(b'A', &[]) }.to_string()
    };
    assert!(heard(own, "notify jobs, 'ledger'").contains("ledger"));
    for said in [heard(outside, "notify jobs, 'roles'"), heard(beside, "")] {
        assert!(said.contains("jobs\\x00roles") && !said.contains("ledger"), "{said}");
    }
}

#[test]
fn the_information_schema_shows_a_role_what_it_may_use() {
    let mut both = Comparison::start();
    both.statement(
        "create role bank; create schema closed; create sequence numbers;
        create table hidden (k int primary key); create table seen (k int primary key references hidden);
        create table written (k int primary key references seen check (k > 0));
        create view shown as table hidden; create view unshown as table seen;
        create function open() returns trigger language plpgsql as 'begin return new; end';
        create function secret() returns int language sql as 'select 1';
        create trigger a before insert on seen for each row execute function open();
        create trigger b before insert on written for each row execute function open();
        revoke execute on function secret from public;
        grant select on seen, shown to bank; grant insert on written to bank; set role bank",
    );
    for (columns, view, schema) in [
        ("schema_name", "schemata", "schema_name"),
        ("table_name", "tables", "table_schema"),
        ("table_name, view_definition", "views", "table_schema"),
        ("table_name, column_name", "columns", "table_schema"),
        ("table_name", "table_constraints", "table_schema"),
        ("constraint_name", "key_column_usage", "table_schema"),
        ("constraint_name", "constraint_column_usage", "table_schema"),
        ("constraint_name", "referential_constraints", "constraint_schema"),
        ("constraint_name", "check_constraints", "constraint_schema"),
        ("sequence_name", "sequences", "sequence_schema"),
        ("routine_name, routine_definition", "routines", "routine_schema"),
        ("trigger_name", "triggers", "trigger_schema"),
    ] {
        both.statement(&format!(
            "select distinct concat({columns}) from information_schema.{view}
             where {schema} in ('public', 'closed')"
        ));
    }
}
