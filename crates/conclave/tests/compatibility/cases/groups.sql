-- A member has the privileges of its groups, unless it or one between does not inherit.
create table holder (id int primary key, iban text, note text); insert into holder values (1, 'secret', 'n')
create role staff; create role support in role staff; create role kim in role support valid until '2099-01-01 00:00+00'; create role lee noinherit in role support; create role temps role lee admin kim
grant select on holder to staff
select rolname, rolinherit, rolvaliduntil from pg_roles where rolname in ('kim', 'lee') order by 1
select roleid::regrole::text, member::regrole::text, admin_option from pg_auth_members where roleid::regrole::text !~ '^pg_' order by 1, 2
select who, pg_has_role(who, 'staff', 'usage'), pg_has_role(who, 'staff', 'member'), pg_has_role(who, 'temps', 'member with admin option'), has_table_privilege(who, 'holder', 'select') from unnest('{kim,lee,temps}'::text[]) who
set role kim; select iban from holder
set role lee; select iban from holder
reset role; alter role support noinherit; set role kim
select iban from holder
reset role; alter role support inherit; set role kim; select iban from holder
revoke temps from lee; grant temps to staff
grant staff to temps
reset role
grant kim to staff
grant kim to kim
grant support to kim
revoke staff from lee
grant nobody to kim
revoke admin option for temps from kim; set role kim
grant temps to lee
reset role; drop role support; set role kim
select iban from holder
reset role; create role support role kim; revoke all on holder from staff
refused: grant pg_read_all_data to kim
alter role kim valid until 'never'

-- A member does what its group's owner may.
grant create on schema public to support; set role support; create table shared (id int); set role kim
alter table shared add n serial; create table own (); alter table own owner to support
select relname, pg_get_userbyid(relowner) from pg_class where relname in ('shared', 'shared_n_seq', 'own') order by 1
reset role

-- Privileges on columns.
grant select (id), update (note), insert (id, note) on holder to support; grant select (note) on holder to kim
select attname, split_part(entry, '/', 1) from pg_attribute, unnest(attacl::text[]) entry where attrelid = 'holder'::regclass order by 1, 2
select grantee, column_name, privilege_type from information_schema.column_privileges where grantee in ('kim', 'support') and table_name = 'holder' order by 1, 2, 3
select has_column_privilege('kim', 'holder', 'id', 'select'), has_column_privilege('kim', 'holder', 2::int2, 'select'), has_any_column_privilege('kim', 'holder', 'update'), has_table_privilege('kim', 'holder', 'select')
set role kim
select column_name from information_schema.columns where table_name = 'holder' order by 1
select id, note, (select count(*) from holder) from holder
select id from holder for update
select iban from holder
table holder
select holder from holder
select row_to_json(h) from holder h
select ctid from holder
select id from holder where iban = 'secret'
select id from holder order by iban
select max(iban) from holder
select 1 from holder group by iban
select id from (select * from holder) h
select b from holder h (a, b, c)
select 1 from holder join (select 'secret'::text iban) s using (iban)
select 1 from holder natural join (select 'secret'::text iban) s
select (select h.iban) from holder h
select x from holder h, lateral (select h.iban x) s
select x from holder h, length(h.iban) x
with h as (select iban from holder) select 1 from h
copy holder to stdout
copy holder (id) to stdout
update holder set note = 'm' where id = 1 returning note
update holder set iban = 'x'
update holder set note = iban
update holder set note = 'm' where iban = 'secret'
update holder set note = 'm' returning iban
update holder set note = 'm' returning *
insert into holder (id, note) values (2, 'n') returning id
insert into holder values (3)
insert into holder values (4, 'x')
insert into holder (id, iban) values (4, default)
insert into holder (id) values (4) returning iban
insert into holder (id) values (1) on conflict (id) do update set note = excluded.note
insert into holder (id) values (1) on conflict (id) do update set note = holder.iban
insert into holder (id) values (1) on conflict (id) do update set iban = 'x'
insert into holder (id) values (1) on conflict (id) do update set note = 'x' where holder.iban = 'secret'
delete from holder
create view seen as select id from holder; create view unseen as select iban from holder; table seen
table unseen
create table child (id int references holder)
reset role; grant references (id) on holder to kim; set role kim; create table child (id int references holder); prepare look as select note from holder where id = 2; execute look
reset role; revoke select on holder from kim; set role kim
execute look
reset role; drop view unseen; alter table holder drop note, add note text; set role kim
update holder set note = 'x'
reset role
grant delete (id) on holder to kim
grant select (nothing) on holder to kim
refused: grant select (id) on seen to lee
drop role support

-- Default privileges.
set client_min_messages = warning
create schema books authorization kim; set role kim
alter default privileges grant select on tables to lee; alter default privileges in schema books grant insert on tables to temps; alter default privileges grant usage on sequences to lee; alter default privileges revoke execute on functions from public
create table books.a (id serial); create view books.v as select 1; create table b (); create function books.f() returns int language sql as 'select 1'
select relname, relacl::text from pg_class where relname in ('a', 'a_id_seq', 'v', 'b') order by 1
select proacl::text from pg_proc where proname = 'f'
select defaclrole::regrole::text, defaclnamespace <> 0, defaclobjtype, defaclacl::text from pg_default_acl order by 1, 2, 3
select grantee, table_name, privilege_type from information_schema.role_table_grants where table_schema = 'books' and grantee <> 'kim' order by 1, 2, 3
alter default privileges revoke select on tables from lee; alter default privileges grant execute on functions to public; drop schema books cascade
select defaclobjtype from pg_default_acl
alter default privileges in schema public grant usage on schemas to lee
alter default privileges grant execute on tables to lee
refused: alter default privileges grant usage on types to lee
reset role; alter default privileges grant select on tables to temps; create table c (); select has_table_privilege('temps', 'c', 'select')
drop owned by kim, temps cascade; drop role kim, temps; select count(*) from pg_default_acl
