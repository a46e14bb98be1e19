select * from pg_get_keywords() order by word
select string_agg(word, ',') from pg_catalog.pg_get_keywords() where word <> all ('{a,abs,absolute}'::text[]) and catcode = 'T'
select * from pg_available_extensions where name in ('plpgsql', 'pgcrypto', 'uuid-ossp', 'pg_stat_statements') order by name
create extension pgcrypto
select * from pg_available_extension_versions where name in ('plpgsql', 'pgcrypto') order by name
select name, installed_version from pg_available_extensions where installed_version is not null order by name
create role teller login password 'secret' connection limit 3; create role tellers; alter role teller set search_path = public
select usename, usesuper, userepl, passwd like 'SCRAM-SHA-256$4096:%', valuntil, useconfig from pg_shadow where usename like 'teller%'
select rolname, rolsuper, rolcanlogin, rolconnlimit, rolpassword is null from pg_authid where rolname like 'teller%' order by 1
select groname, grolist from pg_group where groname like 'teller%'
create function verifier_of(name) returns text language sql security definer as 'select passwd from pg_catalog.pg_shadow where usename = $1'
set role teller
select count(*) from pg_authid
select count(*) from pg_shadow
select 1 from pg_roles r where exists (select from pg_authid where oid = r.oid and rolpassword like 'S%')
select left(verifier_of('teller'), 5)
reset role
select count(*) from pg_subscription_rel
-- The oldest job of each payer.
create table job (id int primary key, payer int); insert into job values (1, 7), (2, 7), (3, 8); create table payer (id int primary key); insert into payer values (7)
with head as (select min(id) as id from job group by payer) select j.id from job j join head using (id) order by j.id limit 5 for update of j skip locked
select job.id, p.id from job left join payer p on p.id = payer order by 1 for update of job skip locked
select id from unnest('{3,1}'::int[]) id join job using (id) order by 1 for share skip locked
refused: select from job, payer for update skip locked
refused: select from job left join payer p on p.id = payer for update of p skip locked
