//! Lists what would be refused or treated otherwise: before the import, and again at the switch.

use anyhow::{Context, Result, ensure};

use crate::catalog::OWN;
use crate::client::{Client, Failure};
use crate::dump::Object;
use crate::state::{self, Note};
use crate::{say, settings, source};

/// The releases of PostgreSQL with which the tests of the import have been run.
const TESTED: std::ops::RangeInclusive<u32> = 14..=18;

/// What the import has yet to take.
const LACKING: &str = "
    SELECT 'the source has fewer than 2 free replication slots. Raise max_replication_slots'
        WHERE current_setting('max_replication_slots')::int < 2 + (SELECT count(*) FROM pg_replication_slots)
    UNION ALL SELECT 'the source has fewer than 2 free WAL senders. Raise max_wal_senders'
        WHERE current_setting('max_wal_senders')::int < 2 + (SELECT count(*) FROM pg_stat_replication)";

const REFUSED: &str = r"
    SELECT 'the source is a standby. Name its primary' WHERE pg_is_in_recovery()
    UNION ALL SELECT 'wal_level is not logical. Run ALTER SYSTEM SET wal_level = logical, and restart the source'
        WHERE current_setting('wal_level') <> 'logical'
    UNION ALL SELECT format('the role %I may not read changes. Give it REPLICATION', rolname) FROM pg_roles
        WHERE rolname = current_user AND NOT rolsuper AND NOT rolreplication
    UNION ALL SELECT format('the role %I needs CREATE on the database', current_user)
        WHERE NOT has_database_privilege(current_database(), 'CREATE')
    UNION ALL SELECT format('the role %I does not own %s. Connect as its owner, or as a superuser',
        current_user, oid::regclass) FROM r WHERE relkind IN ('r', 'S') AND NOT pg_has_role(relowner, 'USAGE')
    UNION ALL SELECT 'there are large objects. Move them into columns of bytea'
        WHERE EXISTS (SELECT FROM pg_largeobject_metadata)
    UNION ALL SELECT format('%s is unlogged, so its changes cannot be followed. Run ALTER TABLE %1$s SET LOGGED',
        oid::regclass) FROM r WHERE relkind = 'r' AND relpersistence = 'u'
    UNION ALL SELECT format('%s is partitioned or inherited from. Make it one plain table', oid::regclass)
        FROM r WHERE relkind = 'p' OR oid IN (SELECT inhparent FROM pg_inherits) AND relkind = 'r'
    UNION ALL SELECT format('%s has no stored column. Drop it', oid::regclass) FROM r WHERE relkind = 'r'
        AND NOT EXISTS (SELECT FROM pg_attribute
            WHERE attrelid = r.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = '')
    UNION ALL SELECT format('%s has no key by which its changes can be followed. Add a primary key, or run ALTER TABLE %1$s REPLICA IDENTITY FULL',
        oid::regclass) FROM r WHERE relkind = 'r' AND relreplident <> 'f' AND NOT EXISTS (SELECT FROM pg_index
            WHERE indrelid = r.oid AND indimmediate
            AND CASE relreplident WHEN 'i' THEN indisreplident WHEN 'd' THEN indisprimary END
            AND NOT EXISTS (SELECT FROM pg_attribute
                WHERE attrelid = r.oid AND attnum = ANY (indkey) AND attgenerated <> ''))
    UNION ALL SELECT DISTINCT format('the triggers that enforce the constraint %I are disabled on %s, which a dump does not show. Run ALTER TABLE %2$s ENABLE TRIGGER ALL, or drop it',
        conname, r.oid::regclass) FROM r JOIN g ON tgrelid = r.oid JOIN pg_constraint c ON c.oid = tgconstraint
        WHERE tgisinternal AND tgenabled IN ('D', 'R')
    UNION ALL SELECT format('the unique index %s is enforced but invalid, so a dump leaves it out. Let its building end, reindex it or drop it',
        oid::regclass) FROM r JOIN pg_index ON indexrelid = oid WHERE indisunique AND indisready AND NOT indisvalid
    UNION ALL SELECT format('%s belongs to the extension %I, so it would not be copied. Run ALTER EXTENSION %2$I DROP for it',
        c.oid::regclass, extname) FROM pg_class c
        JOIN pg_depend ON (classid, objid, deptype) = ('pg_class'::regclass, c.oid, 'e') JOIN pg_extension e ON e.oid = refobjid
        WHERE relkind IN ('r', 'p', 'S', 'm', 'f')
    UNION ALL SELECT format('%s is in a schema of the system, so it would not be copied. Move it to another', oid::regclass)
        FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'p', 'S') AND relname !~ '^sql_'
        AND relnamespace IN (SELECT oid FROM pg_namespace WHERE nspname IN ('pg_catalog', 'information_schema'))
    UNION ALL SELECT format('the switch locks all %s sequences, which would take over half of the source''s locks. Raise max_locks_per_transaction',
        count(*)) FROM r WHERE relkind = 'S' HAVING 2 * count(*) > current_setting('max_locks_per_transaction')::bigint
            * (current_setting('max_connections')::int + current_setting('max_prepared_transactions')::int)
    UNION ALL SELECT format('the subscription %I writes to the source, and the switch would not stop it. Disable it', subname)
        FROM pg_subscription WHERE subenabled
        AND subdbid = (SELECT oid FROM pg_database WHERE datname = current_database())";

const OTHERWISE: &str = r"
    SELECT 'every transaction is serializable, so the application must retry on 40001, or its role be given READ COMMITTED'
    UNION SELECT format('text will sort by its bytes and change case as in C.UTF-8, not as in the locale %s', l)
        FROM pg_database d, jsonb_each_text(to_jsonb(d)) f (name, l)
        WHERE datname = current_database() AND name ~ '(collate|ctype|locale)$' AND l !~* '^C.utf-?8$'
    UNION SELECT format('the default %s of %s is not carried over. Set it with ALTER ROLE or ALTER DATABASE',
        split_part(s, '=', 1), coalesce('the role ' || nullif(setrole, 0)::regrole, 'the database'))
        FROM pg_db_role_setting, unnest(setconfig) s
        WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
    UNION SELECT format('the publication %I is not carried over', pubname) FROM pg_publication
        WHERE pubname !~ '^conclave_import_[0-9a-f]{16}$'
    UNION SELECT format('%s has no primary key, so each update or delete of it during the move reads the whole table',
        oid::regclass) FROM r WHERE relkind = 'r' AND relreplident = 'f'
        AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = r.oid AND indisprimary)
    UNION SELECT format('the %s was added to the extension %I, and is missing here unless that brings it',
        pg_describe_object(classid, objid, 0), extname) FROM pg_depend d JOIN pg_extension e ON e.oid = refobjid
        WHERE deptype = 'e' AND NOT d.xmin = e.xmin AND (classid, objid) IN (
            SELECT tableoid, oid FROM pg_class WHERE relkind = 'v' UNION ALL SELECT tableoid, oid FROM pg_namespace
            UNION ALL SELECT tableoid, oid FROM pg_type WHERE typtype IN ('d', 'e', 'r')
                OR typrelid IN (SELECT oid FROM pg_class WHERE relkind = 'c')
            UNION ALL SELECT tableoid, oid FROM pg_proc WHERE probin IS NULL)
    UNION SELECT format('%s will have REPLICA IDENTITY FULL', oid::regclass) FROM r
        WHERE relkind = 'r' AND relreplident = 'i'
    UNION SELECT format('the role %I is no superuser, so the switch cannot keep an owner from disabling the triggers that stop the writers',
        rolname) FROM pg_roles WHERE rolname = current_user AND NOT rolsuper
    UNION SELECT format('the way back cannot follow %s, whose primary key has a generated column', r.oid::regclass)
        FROM r JOIN pg_index ON indrelid = r.oid JOIN pg_attribute ON attrelid = r.oid AND attnum = ANY (indkey)
        WHERE indisprimary AND attgenerated <> ''
    UNION SELECT format('the way back cannot follow %s, whose trigger %I would act a second time', r.oid::regclass, tgname)
        FROM r JOIN g ON tgrelid = r.oid WHERE tgenabled IN ('A', 'R')
    UNION SELECT format('the membership of %s in %s is not carried over. Grant it here', member::regrole, roleid::regrole)
        FROM pg_auth_members WHERE roleid::regrole::text !~ '^pg_'
    UNION SELECT 'the owner of the database, and the privileges on it, are not carried over. Set them with ALTER DATABASE and GRANT'
        FROM pg_database d JOIN pg_roles o ON o.oid = datdba
        WHERE datname = current_database() AND (NOT rolsuper OR datacl IS NOT NULL)
    ORDER BY 1";

/// Conclave would give their objects to its administrator, as it does those of a superuser.
const OWNERS: &str = "
    SELECT rolname FROM pg_roles WHERE NOT rolsuper AND rolname !~ '^pg_' AND oid IN (
        SELECT relowner FROM r UNION SELECT nspowner FROM pg_namespace JOIN n USING (oid)
        UNION SELECT proowner FROM pg_proc WHERE pronamespace IN (TABLE n)
        UNION SELECT typowner FROM pg_type WHERE typnamespace IN (TABLE n))";

/// The subscriber of the way back finds their rows by comparing all columns.
const KEYLESS: &str = "
    SELECT oid::regclass FROM r WHERE relkind = 'r' AND NOT EXISTS
        (SELECT FROM pg_index WHERE indrelid = r.oid AND (indisprimary OR indisreplident))";

fn list(source: &mut Client, query: &str) -> Result<Vec<String>> {
    Ok(source.texts::<1>(&format!("{OWN} {query}"))?.into_flattened())
}

pub fn require_tested_release(source: &mut Client) -> Result<()> {
    let (release, first, last) = (source::release(source)?, TESTED.start(), TESTED.end());
    ensure!(
        TESTED.contains(&release),
        "the source is PostgreSQL {release}, and the import is tested only with {first} to {last}. Use a dump"
    );
    Ok(())
}

/// What is refused and what differs, of all that can change without a change of the schema.
fn findings(source: &mut Client, target: &mut Client) -> Result<(Vec<String>, Vec<String>)> {
    let (mut refused, mut otherwise) = (list(source, REFUSED)?, list(source, OTHERWISE)?);
    otherwise.extend(settings::differences(source, target)?);
    let roles = target.texts::<1>("SELECT rolname FROM pg_roles")?.into_flattened();
    let missing = list(source, OWNERS)?.into_iter().filter(|it| !roles.contains(it));
    refused.extend(missing.map(|it| format!("the role {it} owns objects. Create it here")));
    Ok((refused, otherwise))
}

fn print(refused: &[String], otherwise: &[String]) {
    otherwise.iter().for_each(|it| say(format_args!("Differs: {it}.")));
    refused.iter().for_each(|it| say(format_args!("Refused: {it}.")));
}

/// Fails if anything is refused now, and once for each difference that the user has not been told of.
pub fn again(source: &mut Client, target: &mut Client, name: &str) -> Result<()> {
    require_tested_release(source)?;
    let (refused, mut otherwise) = findings(source, target)?;
    let listed = state::notes(target, Note::Listed)?;
    otherwise.retain(|it| !listed.contains(it));
    print(&refused, &otherwise);
    otherwise.iter().try_for_each(|it| state::note(target, Note::Listed, it))?;
    ensure!(refused.is_empty(), "mend what is refused above, and run this again");
    ensure!(
        otherwise.is_empty(),
        "what differs above is new since the import began. To switch all the same, run this again"
    );
    source::require_published(source, name)
}

/// Prints the list, gives the differences, and fails if anything is refused. It changes nothing on
/// either side: every object is made, and then rolled back.
pub fn run(source: &mut Client, target: &mut Client, objects: &[Object]) -> Result<Vec<String>> {
    let (mut refused, mut otherwise) = findings(source, target)?;
    refused.extend(list(source, LACKING)?);
    for table in list(source, KEYLESS)? {
        match source.query(&format!("SELECT DISTINCT (NULL::{table}).*")) {
            Err(error) if Failure::code_of(&error) == "42883" => otherwise.push(format!(
                "the way back cannot follow updates and deletes of {table}, which has no key: {error}"
            )),
            outcome => drop(outcome?),
        }
    }
    let used = "SELECT relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        WHERE relkind = 'r' AND nspname NOT IN ('pg_catalog', 'information_schema', 'conclave')
        AND nspname NOT LIKE 'pg\\_temp%' LIMIT 1";
    let used = target.texts(used)?.pop();
    refused.extend(used.map(|[it]| format!("the cluster has the table {it}. Use an empty one")));
    target.query("BEGIN")?;
    let (late, early): (Vec<_>, Vec<_>) = objects.iter().partition(|it| it.is_late);
    for Object { title, sql, validation, .. } in early.into_iter().chain(late) {
        target.query("SAVEPOINT object")?;
        match target.query(&format!("{sql} {}", validation.as_deref().unwrap_or_default())) {
            Ok(_) => otherwise.extend(target.warnings.drain(..).map(|it| format!("{title}: {it}"))),
            Err(error) if Failure::is_transient(&error) => return Err(error),
            Err(error) => {
                refused.push(format!("{title}: {error}"));
                target.query("ROLLBACK TO object").with_context(|| format!("{title}: {error}"))?;
            }
        }
        target.query("RELEASE object")?;
    }
    target.query("ROLLBACK")?;
    print(&refused, &otherwise);
    ensure!(
        refused.is_empty(),
        "nothing was copied, because of what is refused above. Mend the first ones first, since \
         others may follow from them. Roles must be created here beforehand"
    );
    Ok(otherwise)
}
