create schema s; create table a (id int primary key, gone int, n text); create table s.b (n int); alter table a drop gone
create view v as table a; create temporary table t (n int)
create publication none
create publication everything for all tables
create publication "Some" for table only a, s.b with (publish = 'insert, delete')
create publication none
create publication bad for table v
create publication bad for table t
create publication bad for table missing
create publication bad with (publish = 'select')
create publication bad with (colour = 'red')
create publication bad for a
refused: create publication bad for table a (id)
refused: create publication bad for table a where (id > 0)
refused: create publication bad for tables in schema s
create table later (id int primary key); create table twin (like a including all)
select pubname, puballtables, pubinsert, pubupdate, pubdelete, pubtruncate, pubviaroot from pg_publication
select * from pg_publication_tables
select pubname, prrelid::regclass from pg_publication_rel join pg_publication p on p.oid = prpubid
alter publication everything add table a
alter publication "Some" add table a
alter publication "Some" drop table later
alter publication missing set table a
alter publication "Some" drop table s.b; alter publication none set table later, twin; alter publication none rename to two
alter publication "Some" set (publish = '')
begin; drop publication two; alter publication "Some" add table twin; rollback
drop view v; alter table a rename to c; drop table twin; alter table c alter n type varchar(3); truncate later
select pubname, puballtables, pubinsert, pubtruncate from pg_publication
select * from pg_publication_tables
alter table c replica identity full
select relname, relreplident, pg_get_replica_identity_index(oid), pg_relation_is_publishable(oid) from pg_class where relname in ('c', 'later', 'v')
drop publication two, missing
drop publication if exists two, missing, everything, "Some"
select count(*) from pg_publication_tables
create role copier replication; create role other; alter role other replication; alter role other noreplication
select rolname, rolreplication, pg_has_role('copier', oid, 'member') from pg_roles where rolname in ('copier', 'other')
show wal_level
select slot_name from pg_create_logical_replication_slot('one', 'pgoutput')
select slot_name from pg_create_logical_replication_slot('one', 'pgoutput')
select slot_name from pg_create_logical_replication_slot('One', 'pgoutput')
refused: select slot_name from pg_create_logical_replication_slot('two', 'test_decoding')
select slot_name, plugin, slot_type, temporary, active, active_pid, wal_status, two_phase from pg_replication_slots
select confirmed_flush_lsn <= pg_current_wal_lsn(), pg_current_wal_lsn() - restart_lsn >= 0 from pg_replication_slots
select slot_name from pg_replication_slot_advance('one', '0/1')
select pg_drop_replication_slot(slot_name) from pg_replication_slots
select pg_drop_replication_slot('one')
select txid_current() = txid_current()
begin isolation level repeatable read; select 1; set transaction snapshot '00000001-00000001-1'
rollback
begin isolation level repeatable read; set transaction snapshot '00000001-00000001-FFFF'
rollback
select pg_size_pretty('2/10'::pg_lsn - '1/0'::pg_lsn), pg_size_pretty(pg_wal_lsn_diff('0/0', '0/5000'))
create table doubled (a int not null, g int generated always as (a * 2) stored); create unique index doubled_a on doubled (a)
create publication of_doubled for table doubled
refused: alter table doubled add primary key (g)
refused: alter table doubled replica identity using index doubled_a
refused: alter table doubled replica identity nothing
