//! What one release stored and answered, this one answers alike. If that is not what a query answers, `finalize` names it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use conclave_fixtures::Fixture;
use conclave_testbed::{Options, Testbed};

use crate::{PROGRAM, launch_all, run_script};

fn restore(fixture: &Fixture) -> Testbed {
    let cluster = Testbed::new(PROGRAM, Options { instances: 1, disks: 3, ..Options::default() });
    cluster.succeed(["restore".as_ref(), fixture.path("backup").as_os_str()]);
    launch_all(&cluster);
    cluster
}

/// `None` if the upgrade is finalized.
fn refusal_to_finalize(cluster: &Testbed) -> Option<String> {
    let output = cluster.run(["upgrade", "finalize"], b"");
    (!output.status.success()).then(|| String::from_utf8_lossy(&output.stderr).into_owned())
}

/// By their labels, which `texts.py` explains.
type Answers = BTreeMap<String, String>;

fn answers_in(output: &str) -> Answers {
    let answers = output.lines().filter_map(|line| line.split_once('|'));
    answers.map(|(label, answer)| (label.to_owned(), answer.to_owned())).collect()
}

/// Asks again for each answer. Only a routine's may have changed, since no row rests on it.
fn assert_alike(cluster: &Testbed, questions: &str, recorded: &Answers) -> Answers {
    let has_answer =
        |line: &&str| line.split('\'').nth(1).is_some_and(|it| recorded.contains_key(it));
    let script = String::from_iter(questions.split_inclusive('\n').filter(has_answer));
    let found = answers_in(&run_script(cluster, &script));
    let differences = Vec::from_iter(recorded.iter().filter_map(|(label, was)| {
        let is_fine = found.get(label).is_some_and(|now| now == was || label.starts_with('f'));
        (!is_fine).then(|| format!("{label}: was {was}, and is {:?}", found.get(label)))
    }));
    assert!(differences.is_empty(), "{}", differences.join("\n"));
    cluster.succeed(["check"]);
    found
}

/// Drops whatever `finalize` names until it passes, and returns those labels.
fn drop_until_finalized(cluster: &Testbed) -> BTreeSet<String> {
    let mut named = BTreeSet::new();
    while let Some(refusal) = refusal_to_finalize(cluster) {
        let titles = refusal.lines().skip(1).filter_map(|line| line.split_once(": "));
        let titles = titles.filter_map(|(part, _)| part.rsplit_once(" of ")?.1.split_once(' '));
        let new = titles.filter(|(_, label)| named.insert((*label).to_owned()));
        let script = String::from_iter(new.map(|(kind, label)| format!("DROP {kind} {label};\n")));
        assert!(!script.is_empty(), "{refusal}");
        assert_eq!(run_script(cluster, &script), "");
    }
    named
}

fn assert_texts_last(release: &'static str) {
    let fixture = Fixture::unpack(release, "texts");
    let [questions, answers] =
        ["ask.sql", "answers.txt"].map(|it| fs::read_to_string(fixture.path(it)).unwrap());
    let (cluster, mut recorded) = (restore(&fixture), answers_in(&answers));
    for letter in ['v', 'f', 't', 'n'] {
        assert!(recorded.keys().filter(|it| it.starts_with(letter)).count() > 50, "{letter}");
    }
    let found = assert_alike(&cluster, &questions, &recorded);
    let named = drop_until_finalized(&cluster);
    assert!((1..recorded.len() / 20).contains(&named.len()), "{named:?}");

    // The routine has the view's text, and gets each mend.
    for (label, was) in recorded.iter().filter(|it| it.0.starts_with('f')) {
        let view = label.replace('f', "v");
        let is_mended = recorded.get(&view) == Some(was) && found[label] != *was;
        assert!(
            !is_mended || named.contains(&view),
            "{view} has {was}, and a query {}",
            found[label]
        );
    }
    recorded.retain(|label, _| !named.contains(label));
    cluster.restart_everything();
    assert_alike(&cluster, &questions, &recorded);
}

#[test]
fn the_texts_of_0_5_answer_as_they_did() {
    assert_texts_last("0.5.0");
}

#[test]
fn the_texts_of_0_6_answer_as_they_did() {
    assert_texts_last("0.6.0");
}

#[test]
fn a_cluster_that_0_6_has_finalized_pays_again_and_misses_no_row() {
    let cluster = restore(&Fixture::unpack("0.6.0", "disputed"));
    let script = "CALL pay('de-12', 'f-e e'); TABLE payments ORDER BY 1;
        SELECT is_plain('a-b'::text), obeys('-', '[a-z-.]');
        INSERT INTO payments VALUES ('A', 'rent') ON CONFLICT (substring(note from '[a-z-.]+')) DO NOTHING;
        DELETE FROM payments;
        SELECT array_agg(id ORDER BY id) FROM letters;
        SELECT count(*) FROM codes WHERE code ~* '[A-f]';";
    let answers = "CH-93|rent|[a-z-.]\nDE-12|f-ee|[a-z-.]\nt|t\n{-2,-1,1,2,3}\n5\n";
    assert_eq!(run_script(&cluster, script), answers);

    // Nothing new is read as before.
    let script = "SELECT '-' ~ '[a-z-.]'; DO $$BEGIN PERFORM '-' ~ '[a-z-.]'; END$$;
        CREATE INDEX ON codes (id) WHERE code ~* '[A-f]';
        CREATE VIEW afternoon AS SELECT timestamptz '2026-03-04 2:30 PM+01:00';";
    let errors = ["2201B", "2201B", "0A000", "0A000"].map(|it| format!("ERROR:  {it}\n"));
    assert_eq!(run_script(&cluster, script), errors.concat());

    for computed in [
        "code ~* CASE id WHEN 1 THEN '[A-f]' ELSE 'x' END",
        "code ~* ('[A-f]' || code)",
        "code ~* (ARRAY['x', '[A-f]'])[id]",
        r"regexp_replace(code, '[^\u0020-\uD7FF\uE000-\uFFFD]', '', code) = ''",
    ] {
        let script = format!("CREATE INDEX ON codes (id) WHERE {computed}");
        assert_eq!(run_script(&cluster, &script), "ERROR:  0A000\n", "{computed}");
    }

    let remedies = [
        ("view letters", "DROP VIEW letters"),
        ("index lettered", "DROP INDEX lettered; CREATE INDEX ON codes (id) WHERE code ~* '[A-z]'"),
        ("index noted", "DROP INDEX noted"),
        ("check payments_note_check", "ALTER TABLE payments DROP CONSTRAINT payments_note_check"),
        ("trigger marked", "DROP TRIGGER marked ON payments"),
        ("check iban_check", "ALTER DOMAIN iban DROP CONSTRAINT iban_check"),
        ("generated column label", "ALTER TABLE days ALTER label DROP EXPRESSION"),
    ];
    for (name, remedy) in remedies {
        let refusal = refusal_to_finalize(&cluster).unwrap_or_default();
        assert!(refusal.contains(name), "{name} in {refusal}");
        assert_eq!(run_script(&cluster, remedy), "");
    }
    assert_eq!(refusal_to_finalize(&cluster), None);
    assert_eq!(run_script(&cluster, "CALL pay('de-12', 'fee')"), "");
    cluster.succeed(["check"]);
}

#[test]
fn nothing_is_stored_at_level_5_that_0_5_cannot_use() {
    let cluster = restore(&Fixture::unpack("0.5.0", "oids"));
    let known = "CREATE TABLE a (v text PRIMARY KEY CHECK (v ~* '^[a-z0-9_-]+$'));
        CREATE INDEX ON a (regexp_replace(v, '\\s+', '', 'g'));
        CREATE VIEW next AS SELECT v FROM a FOR UPDATE SKIP LOCKED";
    assert_eq!(run_script(&cluster, known), "");
    for novelty in [
        "ALTER TABLE a ADD CHECK (v ~ '^[[:alnum:]]+$')",
        "CREATE INDEX ON a (substring(v from '@(.*)'))",
        r"ALTER TABLE a ADD w text GENERATED ALWAYS AS (regexp_replace(v, '.', '\& ')) STORED",
        "ALTER TABLE a ADD day date DEFAULT date('2020-01-01'::text)",
        "CREATE INDEX ON a (regexp_replace(v, 'a', 'b', 2))",
        "CREATE DOMAIN word AS text CHECK (VALUE ~ ANY (ARRAY['a', '\\yb']))",
        "CREATE VIEW b AS SELECT regexp_replace('aaa', 'a', 'b', 2)",
        "CREATE VIEW b AS SELECT rolname FROM pg_authid",
        "CREATE VIEW b AS SELECT grantee FROM information_schema.table_privileges",
        "CREATE VIEW b AS SELECT a.v FROM a JOIN a o USING (v) FOR UPDATE OF a SKIP LOCKED",
    ] {
        assert_eq!(run_script(&cluster, novelty), "ERROR:  55000\n", "{novelty}");
    }
}
