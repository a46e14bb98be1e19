//! A stored definition keeps its meaning until its owner makes it anew, and the upgrade waits for that.

use conclave_fixtures::Fixture;
use conclave_testbed::{Options, Testbed};

use crate::{PROGRAM, launch_all, run_script};

/// What the refusal must name, and what then takes that definition's place.
const REMEDIES: [(&str, &str); 15] = [
    ("condition of trigger mixed of table tolls", "DROP TRIGGER mixed ON tolls"),
    ("view whole", "DROP VIEW whole"),
    ("view mixed", "DROP VIEW mixed"),
    ("view unspread", "DROP VIEW unspread"),
    ("view lagged", "DROP VIEW lagged"),
    ("index labelled of table labels", "DROP INDEX labelled"),
    ("view octal", "CREATE OR REPLACE VIEW octal AS SELECT 10::bigint AS id"),
    ("generated column joined of table fees", "ALTER TABLE fees ALTER joined DROP EXPRESSION"),
    ("generated column third of table fees", "ALTER TABLE fees DROP third"),
    (
        "default of column listed of table fees",
        "ALTER TABLE fees ALTER listed SET DEFAULT '{1.01}'",
    ),
    (
        "check is_listed of table fees",
        "ALTER TABLE fees DROP CONSTRAINT is_listed, ADD CHECK ((a, b) IN ((1, 2)))",
    ),
    ("index listed of table fees", "DROP INDEX listed"),
    ("index thirds of table fees", "DROP INDEX thirds"),
    ("check is_small of", "ALTER DOMAIN small DROP CONSTRAINT is_small"),
    ("default of a parameter of function rounded", "DROP FUNCTION rounded"),
];

#[test]
fn definitions_of_0_5_keep_their_meanings_and_the_upgrade_waits_for_their_owner() {
    let fixture = Fixture::unpack("0.5.0", "former");
    let cluster = Testbed::new(PROGRAM, Options { instances: 2, disks: 3, ..Options::default() });
    cluster.succeed(["restore".as_ref(), fixture.path("backup").as_os_str()]);
    launch_all(&cluster);
    cluster.succeed(["check"]);
    let script = Fixture::script_of("former");
    assert_eq!(run_script(&cluster, &script), fixture.answers("former"));

    // Other changes leave them alone, but nothing new gets such a meaning, or a type that 0.5 cannot read.
    let changes = "ALTER TABLE fees ADD note int; ALTER TABLE fees ALTER note TYPE text; ALTER TABLE fees DROP note;
        CREATE TABLE copied (LIKE fees INCLUDING ALL);
        CREATE TABLE copied AS SELECT fees[1] FROM mixed;
        CREATE TABLE copied (id xid8);
        CREATE TABLE copied AS SELECT pg_current_xact_id();";
    let refusals = ["0A000", "23514", "55000", "55000"].map(|it| format!("ERROR:  {it}\n"));
    assert_eq!(run_script(&cluster, changes), refusals.concat());
    assert_eq!(run_script(&cluster, &script), fixture.answers("former"));

    for (done, (_, remedy)) in REMEDIES.iter().enumerate() {
        let refusal = cluster.run(["upgrade", "finalize"], b"");
        let told = String::from_utf8_lossy(&refusal.stderr);
        assert!(!refusal.status.success(), "{told}");
        for (at, (name, _)) in REMEDIES.iter().enumerate() {
            assert_eq!(told.contains(name), at >= done, "{name} in {told}");
        }
        assert_eq!(run_script(&cluster, remedy), "");
    }
    cluster.succeed(["upgrade", "finalize"]);
    cluster.await_until("level 6 on the first instance", || {
        run_script(&cluster, "CREATE TABLE ids (id xid8)").is_empty().then_some(())
    });
    let outbox = "BEGIN; INSERT INTO outbox DEFAULT VALUES; INSERT INTO ids SELECT id FROM outbox;
        SELECT count(*) FROM ids, since(ids.id), newest WHERE since = ids.id AND newest.id = ids.id;";
    assert_eq!(run_script(&cluster, outbox), "2\n");
    let passed = "CREATE FUNCTION next(id xid8) RETURNS xid8 LANGUAGE sql AS 'SELECT id + 1';
        BEGIN; INSERT INTO outbox VALUES (7); SELECT next(id) FROM outbox;";
    assert_eq!(run_script(&cluster, passed), "8\n");
    cluster.succeed(["check"]);
}

#[test]
fn an_oid_stays_a_number_in_the_json_of_a_stored_definition_which_the_upgrade_names() {
    let fixture = Fixture::unpack("0.5.0", "oids");
    let cluster = Testbed::new(PROGRAM, Options { instances: 1, disks: 3, ..Options::default() });
    cluster.succeed(["restore".as_ref(), fixture.path("backup").as_os_str()]);
    launch_all(&cluster);
    assert_eq!(run_script(&cluster, &Fixture::script_of("oids")), fixture.answers("oids"));
    assert_eq!(run_script(&cluster, "SELECT to_json(body) FROM files"), "\"8\"\n");
    let told = String::from_utf8(cluster.run(["upgrade", "finalize"], b"").stderr).unwrap();
    for name in ["check is_number", "default of column shown", "view listed", "trigger noted"] {
        assert!(told.contains(name), "{name} in {told}");
    }
    let remedies = "DROP VIEW listed; DROP TRIGGER noted ON files;
        ALTER TABLE files DROP CONSTRAINT is_number, ALTER shown SET DEFAULT to_jsonb(7::oid::bigint)";
    assert_eq!(run_script(&cluster, remedies), "");
    cluster.succeed(["upgrade", "finalize"]);
}
