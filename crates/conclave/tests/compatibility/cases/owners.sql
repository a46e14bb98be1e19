-- The next owner gets just what the last one had, who keeps nothing.
create role north; create role south; create table t (id serial, n int); create sequence s; create schema own; create view v as select 1
alter table t owner to north; alter sequence s owner to north; alter schema own owner to north; alter view v owner to north
revoke delete on t from north; revoke all on v from north
alter table t owner to north; set role north; delete from t
alter table t owner to south; alter sequence s owner to south; alter schema own owner to south; alter view v owner to south
set role north; table t
set role north; select nextval('s')
set role north; select nextval('t_id_seq')
set role south; delete from t
set role south; table v
set role south; insert into t (n) values (nextval('s')) returning *; reset role
select relname, pg_get_userbyid(relowner), relacl::text from pg_class where relname in ('t', 'v', 's', 't_id_seq') order by 1
select who, has_table_privilege(who, 't', 'select with grant option'), has_table_privilege(who, 't', 'rule, DELETE') from unnest('{north,south}'::text[]) who
select has_table_privilege('t', 'select with grant option'), has_table_privilege('t', null)
select has_table_privilege('t', 'selct')
select pg_has_role('north', null), has_database_privilege(current_database(), null), pg_get_viewdef('v', null::bool), format_type(23, null)
drop role north
drop role south
alter table t owner to nobody

-- A column's sequence belongs to whoever has the table.
alter table t add later serial, add last int generated always as identity
set role south; insert into t (n) values (2) returning *; reset role
create role east; create sequence other; alter sequence other owner to east
alter sequence t_last_seq owner to east
alter sequence t_last_seq owner to south
alter sequence other owned by t.n
alter table t owner to current_user; alter sequence s owner to current_user; alter schema own owner to current_user; drop view v; drop role south

-- A cascade may do only what the owner may.
create table parents (id int primary key); create table entries (id int references parents on delete cascade on update cascade); insert into parents values (1); insert into entries values (1)
alter table entries owner to east; revoke delete on entries from east
delete from parents
update parents set id = 2
revoke update on entries from east; update parents set id = 3
table entries
