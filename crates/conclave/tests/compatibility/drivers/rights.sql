-- The owners of what owners.sql makes, and what two roles may do with it.
select relname, pg_get_userbyid(relowner) from pg_class where relnamespace = 'ledger'::regnamespace order by 1;
select pg_get_userbyid(nspowner), pg_get_userbyid(proowner) from pg_namespace, pg_proc where nspname = 'ledger' and proname = 'lent';
select relname, who, what from pg_class, unnest('{issuer,clerk}'::text[]) who, unnest('{select,insert,update,delete,truncate}'::text[]) what
    where relnamespace = 'ledger'::regnamespace and relkind in ('r', 'v') and has_table_privilege(who, oid, what) order by 1, 2, 3;
select seqrelid::regclass::text, who, what from pg_sequence, unnest('{issuer,clerk}'::text[]) who, unnest('{select,update,usage}'::text[]) what
    where has_sequence_privilege(who, seqrelid, what) order by 1, 2, 3;
select who, has_schema_privilege(who, 'ledger', 'usage'), has_schema_privilege(who, 'ledger', 'create'),
    has_function_privilege(who, 'ledger.lent()', 'execute') from unnest('{issuer,clerk}'::text[]) who order by 1;
select typname, pg_get_userbyid(typowner) from pg_type where typname in ('kind', 'cents') order by 1;
select attname, attacl from pg_attribute where attrelid = 'ledger.cards'::regclass and attnum > 0 order by 1;
select has_schema_privilege('clerk', 'public', 'create'), has_schema_privilege('issuer', 'public', 'create');
select defaclrole::regrole::text, defaclnamespace <> 0, defaclobjtype, entry from pg_default_acl, unnest(defaclacl::text[]) entry order by 1, 2, 3, 4;
