//! What the source's catalog says of its tables, and whether its schema has changed.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};

use crate::client::Client;

/// Matches the name of what an import makes in the source. Any other name is a user's.
macro_rules! import_name {
    () => {
        "^conclave_import_[0-9a-f]{16}$"
    };
}
pub const IMPORT_NAME: &str = import_name!();

/// The user's schemas as `n`, their relations as `r`, and all triggers but the import's as `g`.
pub const OWN: &str = concat!(
    "WITH n AS (SELECT oid FROM pg_namespace WHERE nspname !~ '^(pg_|information_schema$)|",
    import_name!(),
    "'),
    r AS (SELECT * FROM pg_class c WHERE relnamespace IN (TABLE n) AND NOT EXISTS (SELECT FROM
        pg_depend WHERE classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'e')),
    g AS (SELECT * FROM pg_trigger WHERE tgname !~ '",
    import_name!(),
    "')"
);

/// It changes with a promotion.
pub const TIMELINE: &str = "left(pg_walfile_name(pg_current_wal_lsn()), 8)";

pub struct Column {
    pub name: String,
    /// As SQL writes it.
    pub quoted: String,
    pub type_name: String,
    /// The type's OID and modifier.
    pub type_id: (u32, i32),
}

pub struct Table {
    pub oid: u32,
    /// With its schema, as SQL writes it.
    pub name: String,
    /// Generated columns are left out: the source does not send them, and Conclave computes them.
    pub columns: Vec<Column>,
    /// The columns that identify a row. With none, all do, and rows may be equal.
    pub key: Vec<usize>,
    pub has_generated: bool,
}

impl Table {
    pub fn column_list(&self) -> String {
        Vec::from_iter(self.columns.iter().map(|it| it.quoted.as_str())).join(", ")
    }

    /// The stored values of its row `t` as they are printed. Some types have no equality, that of
    /// others overlooks a difference, and a cast to text drops the blanks at the end of a `bpchar`.
    pub fn printed_row(&self) -> String {
        let values = Vec::from_iter(self.columns.iter().map(|it| format!("t.{}", it.quoted)));
        format!("ROW({})::text", values.join(", "))
    }

    pub fn copy_in(&self) -> String {
        format!("COPY {} ({}) FROM STDIN", self.name, self.column_list())
    }
}

pub fn tables(source: &mut Client) -> Result<Vec<Table>> {
    let columns = source.texts(&format!(
        "{OWN} SELECT r.oid, r.oid::regclass, attname, quote_ident(attname),
            format_type(atttypid, atttypmod), atttypid, atttypmod, attnum = ANY (k.columns),
            r.oid IN (SELECT attrelid FROM pg_attribute WHERE attgenerated <> '' AND NOT attisdropped)
        FROM r JOIN pg_attribute ON attrelid = r.oid
        LEFT JOIN LATERAL (SELECT (indkey::int2[])[0:indnkeyatts - 1] FROM pg_index
            WHERE indrelid = r.oid AND indimmediate
            AND CASE relreplident WHEN 'i' THEN indisreplident ELSE indisprimary END
            AND NOT EXISTS (SELECT FROM pg_attribute
                WHERE attrelid = r.oid AND attnum = ANY (indkey) AND attgenerated <> '')
        ) k (columns) ON true
        WHERE relkind = 'r' AND attnum > 0 AND NOT attisdropped AND attgenerated = ''
        ORDER BY r.oid, attnum"
    ))?;
    let mut tables: Vec<Table> = Vec::new();
    for [oid, table, name, quoted, type_name, type_oid, modifier, is_key, has_generated] in columns
    {
        let oid = oid.parse()?;
        if tables.last().is_none_or(|it| it.oid != oid) {
            let (columns, key, has_generated) = (Vec::new(), Vec::new(), has_generated == "t");
            tables.push(Table { oid, name: table, columns, key, has_generated });
        }
        let table = tables.last_mut().expect("there is one now");
        table.key.extend((is_key == "t").then_some(table.columns.len()));
        let type_id = (type_oid.parse()?, modifier.parse()?);
        table.columns.push(Column { name, quoted, type_name, type_id });
    }
    Ok(tables)
}

/// For each name and definition that `parts` selects, a line with 32 digits of a hash, and the name.
pub fn lines(source: &mut Client, parts: &str) -> Result<String> {
    let [lines] = source.row(&format!(
        r"{OWN}, parts (name, definition) AS ({parts})
        SELECT string_agg(line, E'\n' ORDER BY line) FROM
            (SELECT md5(definition) || translate(name, E'\n\r', '  ') FROM parts) l (line)"
    ))?;
    Ok(lines)
}

/// The first few names whose [`lines`] differ.
pub fn changes(expected: &str, found: &str) -> Vec<String> {
    let [expected, found] = [expected, found].map(|it| BTreeSet::from_iter(it.lines()));
    let changed = BTreeSet::from_iter(expected.symmetric_difference(&found).map(|it| &it[32..]));
    changed.into_iter().take(10).map(str::to_owned).collect()
}

/// The schema in [`lines`]. It is quick to read, and so stops an import early, but only a dump has all.
pub fn fingerprint(source: &mut Client) -> Result<String> {
    lines(
        source,
        "SELECT 'the schema ' || oid::regnamespace, ROW(nspowner, nspacl)::text
            FROM pg_namespace JOIN n USING (oid)
        UNION ALL SELECT oid::regclass::text, ROW(oid, relkind, relpersistence, relreplident,
            relowner, relacl, relrowsecurity, CASE relkind WHEN 'v' THEN pg_get_viewdef(oid) END,
            (SELECT s FROM pg_sequence s WHERE seqrelid = r.oid),
            ARRAY(SELECT inhparent FROM pg_inherits WHERE inhrelid = r.oid ORDER BY 1),
            ARRAY(SELECT polname FROM pg_policy WHERE polrelid = r.oid ORDER BY 1),
            ARRAY(SELECT rulename FROM pg_rewrite WHERE ev_class = r.oid ORDER BY 1))::text
            FROM r WHERE relkind <> 'i'
        UNION ALL SELECT format('the column %s.%I', r.oid::regclass, attname), ROW(attnum, atttypid,
            atttypmod, attnotnull, attidentity, attcollation, attacl, pg_get_expr(adbin, adrelid))::text
            FROM r JOIN pg_attribute ON attrelid = r.oid
            LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
            WHERE attnum > 0 AND NOT attisdropped AND relkind <> 'i'
        UNION ALL SELECT 'the index ' || oid::regclass, ROW(pg_get_indexdef(oid), indisreplident)::text
            FROM r JOIN pg_index ON indexrelid = oid WHERE indisvalid
        UNION ALL SELECT format('the constraint %I of %s', conname, CASE conrelid WHEN 0
            THEN contypid::regtype::text ELSE conrelid::regclass::text END), pg_get_constraintdef(oid)
            FROM pg_constraint WHERE connamespace IN (TABLE n)
        UNION ALL SELECT format('the trigger %I', tgname), pg_get_triggerdef(t.oid) || tgenabled::text
            FROM g t JOIN r ON r.oid = tgrelid WHERE NOT tgisinternal
        UNION ALL SELECT 'the routine ' || oid::regprocedure, ROW(proowner, proacl,
            CASE WHEN prokind <> 'a' THEN pg_get_functiondef(oid) END)::text
            FROM pg_proc WHERE pronamespace IN (TABLE n)
        UNION ALL SELECT 'the type ' || oid::regtype, ROW(typnotnull, typdefault,
            ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder))::text
            FROM pg_type t WHERE typtype IN ('d', 'e', 'r') AND typnamespace IN (TABLE n)",
    )
}

pub fn require_unchanged(source: &mut Client, expected: &str) -> Result<()> {
    let mut found = fingerprint(source)?;
    if found != expected {
        // A reading lacks an object that is made anew meanwhile, as by `REINDEX CONCURRENTLY`.
        std::thread::sleep(Duration::from_millis(200));
        found = fingerprint(source)?;
    }
    require_same(expected, &found)
}

pub fn require_same(expected: &str, found: &str) -> Result<()> {
    let changes = changes(expected, found).join(", ");
    ensure!(
        changes.is_empty(),
        "the source's schema has changed since the import began: {changes}. Undo that and run this \
         again, or else {}",
        crate::BEGIN_ANEW
    );
    Ok(())
}

/// This changes whenever values may have changed unseen by the stream, even if the schema ends as it
/// began: with any `ALTER` of a column or an enum, with any change of what is published or
/// subscribed to, and if the address may now lead to another copy of the source.
pub fn versions(source: &mut Client) -> Result<String> {
    let [hash] = source.row(&format!(
        "{OWN} SELECT md5(string_agg(version, ',' ORDER BY version)) FROM (
        SELECT a.xmin::text FROM r JOIN pg_attribute a ON attrelid = r.oid WHERE relkind IN ('r', 'c')
        UNION ALL SELECT xmin::text FROM pg_enum
        UNION ALL SELECT xmin::text FROM pg_publication
        UNION ALL SELECT xmin::text FROM pg_publication_rel
        UNION ALL SELECT format('%s %s', oid, subenabled) FROM pg_subscription
        UNION ALL SELECT format('%s %s', pg_postmaster_start_time(), {TIMELINE})) v (version)"
    ))?;
    Ok(hash)
}
