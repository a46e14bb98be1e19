//! What the parser guarantees to the layers above. Its grammar is checked against PostgreSQL by the
//! compatibility tests.

use conclave_syntax::ast::Statement;
use conclave_syntax::{Lifter, parse, parse_block, parse_expression};
use conclave_value::{SqlState, Type, Value};
use proptest::prelude::*;

const SCHEMA: &str = include_str!("../../../workload/schema.sql");

const SAMPLES: &[&str] = &[
    "CALL settle ( 1 , 4000000000 , 3 , - 4 , 5.5 )",
    "INSERT INTO t ( a , b ) VALUES ( 1 , 'it''s' ) , ( DEFAULT , 2 ) ON CONFLICT ( a ) DO UPDATE SET b = 1 RETURNING *",
    "UPDATE t SET a = a + - 2 , b = date '2020-01-01' FROM u WHERE ( a , b ) < ( 1 , 2 ) AND c NOT IN ( 1 , 2 )",
    "WITH w AS ( SELECT 1 ) SELECT DISTINCT ON ( 1 ) a , sum ( b ) OVER ( ORDER BY 2 ROWS 3 PRECEDING ) FROM w LEFT JOIN u USING ( a ) WHERE a BETWEEN 1 AND 2 GROUP BY 1 ORDER BY 1 , 2 LIMIT 3 FOR UPDATE",
    "SELECT CASE WHEN a LIKE 'x%' THEN 1 ELSE 2 :: numeric ( 5 , 2 ) END , ( SELECT 1 UNION SELECT 2 ) ; COMMIT",
    "CREATE TEMP TABLE t ( LIKE u INCLUDING ALL , a int GENERATED ALWAYS AS ( b + 1 ) STORED ) ON COMMIT DROP ; SELECT 1 INTO TEMP v ; LOCK t IN SHARE MODE",
    "CREATE DOMAIN d AS _int4 NOT NULL DEFAULT '{}' CHECK ( VALUE > 0 ) ; ALTER DOMAIN d DROP CONSTRAINT c ; SET TIME ZONE INTERVAL '+05:30' HOUR TO MINUTE",
    "ALTER TABLE t ALTER a SET GENERATED ALWAYS RESTART 5 , SET ( fillfactor = 70 ) ; CREATE INDEX ON t USING gin ( a ) INCLUDE ( b )",
    "DO $$ BEGIN n := max ( a ) FROM t WHERE b ; IF a FROM t THEN RETURN ; END IF ; END $$",
    "CREATE TABLE t ( a serial PRIMARY KEY , b varchar ( 3 ) DEFAULT E'\\n' CHECK ( b <> '' ) REFERENCES u ON DELETE CASCADE )",
    "DO $$ DECLARE r t % ROWTYPE ; BEGIN FOR i IN 1 .. 3 LOOP SELECT 1 INTO r ; EXIT WHEN i > 1 ; END LOOP ; RAISE 'a %' , 1 ; EXCEPTION WHEN others THEN NULL ; END $$",
    "SELECT s . f ( VARIADIC ARRAY [ a [ 1 ] , ( b ) . c ] ) :: s . e [ ] , nextval ( 's.q' :: regclass ) FROM s . t , unnest ( a ) WITH ORDINALITY u WHERE a OPERATOR ( pg_catalog . ~ ) b",
    "CREATE CONSTRAINT TRIGGER g AFTER INSERT OR UPDATE OF a ON s . t DEFERRABLE FOR EACH ROW WHEN ( new . a > 0 ) EXECUTE FUNCTION f ( 'x' ) ; COMMENT ON COLUMN s . t . a IS 'b'",
    "CREATE TYPE e AS ENUM ( 'a' ) ; CREATE UNIQUE INDEX ON t ( lower ( b ) DESC ) WHERE a > 0 ; ALTER TABLE t ALTER a TYPE e USING a :: e ; DECLARE c CURSOR WITH HOLD FOR SELECT 1 ; FETCH 2 FROM c",
    "COPY t ( a ) FROM STDIN ( FORMAT csv , DELIMITER '|' ) ; GRANT SELECT ON t TO u ; SET a TO 1 /* é */ -- \"",
];

fn state_of(text: &str) -> SqlState {
    parse(text).unwrap_err().state
}

#[test]
fn the_workload_and_the_samples_parse() {
    assert_eq!(parse(SCHEMA).unwrap().len(), 5);
    SCHEMA.split("$$").skip(1).step_by(2).for_each(|body| _ = parse_block(body).unwrap());
    SAMPLES.iter().for_each(|sample| _ = parse(sample).unwrap());
}

#[test]
fn operators_bind_as_in_postgresql() {
    for (text, explicit) in [
        ("a or not b and c is null", "a or ((not b) and (c is null))"),
        ("a = b in (c) is true", "(a = (b in (c))) is true"),
        ("a || b + c * -d ^ e::int", "a || (b + (c * ((-d) ^ (e::int))))"),
        ("a between b and c and d", "(a >= b and a <= c) and d"),
        ("a*-1", "a * (-1)"),
    ] {
        assert_eq!(parse_expression(text).unwrap(), parse_expression(explicit).unwrap(), "{text}");
    }
}

#[test]
fn errors_point_at_characters_not_bytes() {
    assert_eq!(parse("select 'é' from from").unwrap_err().position, Some(17));
}

#[test]
fn no_statement_grows_without_bound() {
    let nested = |open: &str, close: &str, times: usize| {
        format!("select {}1{}", open.repeat(times), close.repeat(times))
    };
    for text in [
        nested("(", ")", 10_000),
        nested("(select ", ")", 10_000),
        nested("- ", "", 10_000),
        nested("", " + 1", 10_000),
        nested("", " union select 1", 10_000),
        nested("", "", 0) + " from t" + &" cross join t".repeat(10_000),
        nested("(", &format!("{})", " + 1".repeat(50)), 50),
        nested("(", " between 1 and 2)", 30),
        format!("do $$ {} $$", "begin ".repeat(10_000)),
    ] {
        assert_eq!(state_of(&text), SqlState::STATEMENT_TOO_COMPLEX, "{}", &text[..60]);
    }
    parse(&nested("", " or 1", 10_000)).unwrap();
}

fn templates(text: &str) -> Option<Vec<String>> {
    let mut lifter = Lifter::default();
    lifter.lift(text).then(|| lifter.statements().map(|statement| statement.template().0).collect())
}

#[test]
fn literals_are_lifted_only_where_a_parameter_means_the_same() {
    for (text, expected) in [
        ("CALL settle(1,2, -3);", &["CALL settle($1,$2, -$3)"][..]),
        (
            "begin; update t set a='x;' where t1=2 ;commit",
            &["begin", "update t set a=$1 where t1=$2 ", "commit"],
        ),
        (
            "select a from t where b = 1 order by 1, 2 limit 10",
            &["select a from t where b = $1 order by 1, 2 limit 10"],
        ),
        (
            "select distinct on (1) a from t where b in (1)",
            &["select distinct on (1) a from t where b in ($1)"],
        ),
        (
            "select date '2020-01-01', nextval('s'), -2147483648, 1::numeric(5,2)",
            &["select date '2020-01-01', nextval('s'), -2147483648, $1::numeric(5,2)"],
        ),
    ] {
        assert_eq!(templates(text).unwrap(), expected);
    }
    for text in [
        "select a + 1 from t group by a + 1",
        "select E'\\''",
        "select 'a'\n'b'",
        "select $1",
        "select 1 -- ;",
        "select 1x",
        "set a = 1",
        ";",
    ] {
        assert_eq!(templates(text), None, "{text}");
    }
}

#[test]
fn a_literal_of_another_type_makes_another_shape() {
    let mut lifter = Lifter::default();
    assert!(lifter.lift("select 1; select 2; select 3000000000; select 1.0; select '1'"));
    let lifted: Vec<_> = lifter.statements().collect();
    assert_eq!((lifted[0].shape, lifted[1].literals), (lifted[1].shape, &[Value::Int(2)][..]));
    let types: Vec<Type> =
        lifted[1..].iter().flat_map(|statement| statement.template().1).collect();
    assert_eq!(types, [Type::Int4, Type::Int8, Type::Numeric, Type::Unknown]);
}

/// The samples with some of their tokens replaced by others' tokens, and some spaces left out.
fn mutants() -> impl Strategy<Value = String> {
    let tokens: Vec<&str> = SAMPLES
        .iter()
        .flat_map(|sample| sample.split(' '))
        .chain(["", "'", "\"", "$", "\\", ".", "\n"])
        .collect();
    let edit =
        (any::<prop::sample::Index>(), prop::sample::select(tokens), 0..3usize, any::<bool>());
    (prop::sample::select(SAMPLES), prop::collection::vec(edit, 0..4)).prop_map(
        |(sample, edits)| {
            let mut tokens: Vec<String> =
                sample.split(' ').map(|token| format!(" {token}")).collect();
            for (place, token, removed, spaced) in edits {
                let start = place.index(tokens.len() + 1);
                tokens.splice(
                    start..tokens.len().min(start + removed),
                    [format!("{}{token}", if spaced { " " } else { "" })],
                );
            }
            tokens.concat()
        },
    )
}

/// The text of a literal that the parser reads as this value.
fn spelled(value: &Value) -> String {
    match value {
        Value::Text(text) => format!(" '{}' ", text.replace("'", "''")),
        Value::Numeric(number) => format!(" {number}e0 "),
        other => format!(" {} ", other.to_text(&Default::default())),
    }
}

/// All that the trees say, but for their positions in the text.
fn outline(trees: impl Iterator<Item = Statement>) -> String {
    let text = format!("{:?}", trees.collect::<Vec<_>>());
    text.split("position: ")
        .map(|part| part.trim_start_matches(|next: char| next.is_ascii_digit()))
        .collect()
}

proptest! {
    #![proptest_config(ProptestConfig { cases: ProptestConfig::default().cases.max(20_000), ..ProptestConfig::default() })]

    #[test]
    fn fuzz_names_in_texts(text in mutants()) {
        _ = (conclave_syntax::parse_type(&text), conclave_syntax::parse_signature(&text));
        _ = conclave_syntax::rewrite(&text, |_, _| Some("é".to_owned()));
        if let Ok(same) = conclave_syntax::rewrite(&text, |_, _| None) {
            prop_assert_eq!(same, text);
        }
    }

    #[test]
    fn fuzz_a_template_with_its_literals_is_the_statement_it_came_from(text in mutants()) {
        let (original, mut lifter) = (parse(&text), Lifter::default());
        if lifter.lift(&text) && lifter.statements().all(|statement| parse(&statement.template().0).is_ok()) {
            let restored = lifter.statements().map(|statement| {
                let literals = statement.literals.iter().enumerate().rev();
                let text = literals.fold(statement.template().0, |text, (index, value)| text.replace(&format!("${}", index + 1), &spelled(value)));
                parse(&text).unwrap().remove(0).tree
            });
            prop_assert_eq!(outline(restored), outline(original?.into_iter().map(|statement| statement.tree)));
        }
    }
}
