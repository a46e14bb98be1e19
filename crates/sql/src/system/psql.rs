//! psql's `\d` commands.
//!
//! There is no `pg_catalog` here. The queries that psql sends for `\d`, `\dt`, `\di`, `\dv`, `\ds`,
//! `\df`, `\du`, `\dn` and `\l` are recognised, and replaced with queries of our own views. Any other
//! use of `pg_catalog` gets 0A000, rather than an answer from a catalog that is half imitated.
//!
//! psql looks a relation up once, and quotes its oid in later queries. The hash of its name serves.

/// How one of psql's queries begins, with single spaces; and what answers it. There, `$oid` stands
/// for the quoted oid, `$pattern` for the name that was asked for, and `$kinds` for a list of kinds.
const TRANSLATIONS: &[(&str, &str)] = &[
    (
        "SELECT c.oid, n.nspname, c.relname FROM pg_catalog.pg_class c LEFT JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace WHERE c.relname OPERATOR",
        "SELECT md5(name), 'public', name FROM conclave.relations WHERE $pattern ORDER BY name",
    ),
    (
        "SELECT c.relchecks, c.relkind, c.relhasindex, c.relhasrules, c.relhastriggers, c.relrowsecurity, c.relforcerowsecurity, false AS relhasoids, c.relispartition,",
        "SELECT 1, $kind, true, false, kind = 'table', false, false, false, false, '', 0, '', 'p', 'd', NULL FROM conclave.relations WHERE md5(name) = $oid",
    ),
    (
        "SELECT a.attname, pg_catalog.format_type(a.atttypid, a.atttypmod), (SELECT pg_catalog.pg_get_expr(d.adbin, d.adrelid, true) …AS attcollation, a.attidentity, a.attgenerated FROM",
        "SELECT name, type, default_value, not_null, NULL, left(identity, 1), '' FROM conclave.columns WHERE md5(relation) = $oid ORDER BY position",
    ),
    (
        "SELECT a.attname, pg_catalog.format_type(a.atttypid, a.atttypmod), CASE WHEN a.attnum <= …AS indexdef FROM",
        "SELECT name, type, 'yes', name FROM conclave.columns WHERE md5(relation) = $oid ORDER BY position",
    ),
    (
        "SELECT i.indisunique, i.indisprimary, i.indisclustered, i.indisvalid, (NOT i.indimmediate)",
        "SELECT is_unique, is_primary, false, true, false, false, false, false, 'btree', relation, NULL FROM conclave.indexes WHERE md5(name) = $oid",
    ),
    (
        "SELECT c2.relname, i.indisprimary, i.indisunique, i.indisclustered, i.indisvalid, pg_catalog.pg_get_indexdef(i.indexrelid, 0, true),",
        "SELECT name, is_primary, is_unique, false, true, ' USING btree (' || columns || ')', NULL, CASE WHEN is_primary THEN 'p' WHEN is_constraint THEN 'u' END, \
         false, false, false, 0, false FROM conclave.indexes WHERE md5(relation) = $oid ORDER BY is_primary DESC, name",
    ),
    (
        "SELECT r.conname, pg_catalog.pg_get_constraintdef(r.oid, true) FROM pg_catalog.pg_constraint r WHERE r.conrelid = …AND r.contype = 'c' ORDER BY 1",
        "SELECT name, definition FROM conclave.constraints WHERE md5(relation) = $oid AND parent IS NULL ORDER BY name",
    ),
    (
        "SELECT true as sametable, conname, pg_catalog.pg_get_constraintdef(r.oid, true) as condef,",
        "SELECT true AS sametable, name AS conname, definition AS condef, relation AS ontable FROM conclave.constraints WHERE md5(relation) = $oid AND parent IS NOT NULL ORDER BY name",
    ),
    (
        "SELECT conname, conrelid::pg_catalog.regclass AS ontable, pg_catalog.pg_get_constraintdef(oid, true) AS condef FROM pg_catalog.pg_constraint c WHERE confrelid IN",
        "SELECT name AS conname, relation AS ontable, definition AS condef FROM conclave.constraints WHERE md5(parent) = $oid ORDER BY name",
    ),
    (
        "SELECT pg_catalog.format_type(seqtypid, NULL) AS \"Type\", seqstart AS \"Start\",",
        "SELECT start AS \"Start\", minimum AS \"Minimum\", maximum AS \"Maximum\", increment AS \"Increment\", \
         CASE WHEN cycles THEN 'yes' ELSE 'no' END AS \"Cycles?\", cache AS \"Cache\" FROM conclave.sequences WHERE md5(name) = $oid",
    ),
    (
        "SELECT pg_catalog.quote_ident(nspname) || '.' || pg_catalog.quote_ident(relname) || '.' || pg_catalog.quote_ident(attname), d.deptype FROM",
        "SELECT 'public.' || owned_by, 'a' FROM conclave.relations WHERE md5(name) = $oid AND owned_by IS NOT NULL",
    ),
    // Policies, statistics, publications, triggers and inheritance, of which there are none.
    ("SELECT pol.polname, pol.polpermissive, CASE WHEN pol.polroles = '{0}'", NOTHING),
    ("SELECT oid, stxrelid::pg_catalog.regclass, stxnamespace::pg_catalog.regnamespace", NOTHING),
    ("SELECT pubname , NULL , NULL FROM pg_catalog.pg_publication p", NOTHING),
    (
        "SELECT t.tgname, pg_catalog.pg_get_triggerdef(t.oid, true), t.tgenabled, t.tgisinternal,",
        NOTHING,
    ),
    (
        "SELECT c.oid::pg_catalog.regclass…FROM pg_catalog.pg_class c, pg_catalog.pg_inherits i WHERE",
        NOTHING,
    ),
    (
        "SELECT n.nspname as \"Schema\", c.relname as \"Name\", CASE c.relkind …as \"Owner\", c2.relname as \"Table\" FROM",
        "SELECT 'public' AS \"Schema\", name AS \"Name\", kind AS \"Type\", 'administrator' AS \"Owner\", CASE kind WHEN 'index' THEN owned_by END AS \"Table\" \
         FROM conclave.relations WHERE $kind IN $kinds AND $pattern ORDER BY name",
    ),
    (
        "SELECT n.nspname as \"Schema\", c.relname as \"Name\", CASE c.relkind WHEN 'r' THEN 'table'",
        "SELECT 'public' AS \"Schema\", name AS \"Name\", kind AS \"Type\", 'administrator' AS \"Owner\" FROM conclave.relations WHERE $kind IN $kinds AND $pattern ORDER BY name",
    ),
    (
        "SELECT n.nspname as \"Schema\", p.proname as \"Name\", pg_catalog.pg_get_function_result(p.oid) …p.pronamespace WHERE p.proname OPERATOR",
        ROUTINES,
    ),
    (
        "SELECT n.nspname as \"Schema\", p.proname as \"Name\", pg_catalog.pg_get_function_result(p.oid) …p.pronamespace WHERE pg_catalog.pg_function_is_visible",
        ROUTINES,
    ),
    (
        "SELECT r.rolname, r.rolsuper, r.rolinherit, r.rolcreaterole, r.rolcreatedb, r.rolcanlogin, r.rolconnlimit, r.rolvaliduntil",
        "SELECT name, is_superuser, true, false, false, can_log_in, connection_limit, NULL, '{}', false, false FROM \
         (TABLE conclave.roles UNION SELECT session_user, true, true, -1 WHERE session_user NOT IN (SELECT name FROM conclave.roles)) roles WHERE $pattern ORDER BY name",
    ),
    (
        "SELECT n.nspname AS \"Name\", pg_catalog.pg_get_userbyid(n.nspowner) AS \"Owner\" FROM pg_catalog.pg_namespace n WHERE n.nspname !~",
        "SELECT 'public' AS \"Name\", 'administrator' AS \"Owner\"",
    ),
    (
        "SELECT d.datname as \"Name\", pg_catalog.pg_get_userbyid(d.datdba) as \"Owner\", pg_catalog.pg_encoding_to_char(d.encoding) as \"Encoding\",",
        "SELECT name AS \"Name\", 'administrator' AS \"Owner\", 'UTF8' AS \"Encoding\", 'C.UTF-8' AS \"Collate\", 'C.UTF-8' AS \"Ctype\" FROM current_database() name WHERE $pattern",
    ),
];

const NOTHING: &str = "SELECT WHERE false";

const ROUTINES: &str = "SELECT 'public' AS \"Schema\", name AS \"Name\", result AS \"Result data type\", arguments AS \"Argument data types\", \
    left(kind, 4) AS \"Type\" FROM conclave.routines WHERE $pattern ORDER BY name, arguments";

const KIND_LETTER: &str =
    "CASE kind WHEN 'table' THEN 'r' WHEN 'sequence' THEN 'S' ELSE left(kind, 1) END";

/// The query to run in place of `text`, if that is one of psql's.
pub(crate) fn translate(text: &str) -> Option<String> {
    if !text.starts_with("SELECT ") || !text.contains("pg_catalog.") {
        return None;
    }
    let words = text.split_ascii_whitespace().collect::<Vec<_>>().join(" ");
    let is_match = |beginning: &str| {
        let (start, later) = beginning.split_once('…').unwrap_or((beginning, ""));
        words.strip_prefix(start).is_some_and(|rest| rest.contains(later))
    };
    let (_, answer) = TRANSLATIONS.iter().find(|(beginning, _)| is_match(beginning))?;
    let oid = text
        .split('\'')
        .find(|part| part.len() == 32 && part.bytes().all(|byte| byte.is_ascii_hexdigit()));
    let kinds = words.split_once("c.relkind IN ").and_then(|(_, rest)| rest.split(' ').next());
    let slots = [
        ("$oid", oid.map(|oid| format!("'{oid}'"))),
        ("$kinds", kinds.map(String::from)),
        ("$kind", Some(KIND_LETTER.into())),
        ("$pattern", name_condition(text)),
    ];
    let mut wanted = slots.into_iter().filter(|(slot, _)| answer.contains(slot));
    wanted.try_fold((*answer).to_owned(), |answer, (slot, filling)| {
        Some(answer.replace(slot, &filling?))
    })
}

/// psql turns `public.acc*` into one regular expression for the schema and one for the name. Those
/// that it makes from plain names and wildcards have their equal in `LIKE`.
fn name_condition(text: &str) -> Option<String> {
    let mut condition = "true".to_owned();
    let parts: Vec<&str> = text.split(" OPERATOR(pg_catalog.~) ").collect();
    for pair in parts.windows(2) {
        let (expression, _) = pair[1].strip_prefix("'^(")?.split_once(")$' COLLATE")?;
        if expression.contains(|next| "\\|()[]{}+?^$".contains(next))
            || expression.replace(".*", "").contains('*')
        {
            return None;
        }
        let pattern =
            expression.replace('%', "\\%").replace('_', "\\_").replace(".*", "%").replace('.', "_");
        condition += &format!(
            " AND {} LIKE '{pattern}'",
            if pair[0].ends_with("nspname") { "'public'" } else { "name" }
        );
    }
    Some(condition)
}
