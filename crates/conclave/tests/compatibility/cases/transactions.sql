create table t (id int primary key)
commit
rollback
savepoint s
begin
begin
insert into t values (1)
select 1 / 0
select 1
selec
commit
select * from t
insert into t values (1); insert into t values (1)
insert into t values (2); commit; insert into t values (3); insert into t values (2)
insert into t values (4); begin; insert into t values (5)
rollback; select * from t
begin; insert into t values (6); commit; selec
start transaction isolation level serializable, read only
insert into t values (7)
abort
begin read only; create table u (a int)
end

-- Savepoints
begin; insert into t values (10); savepoint a; insert into t values (11); savepoint b; savepoint a; delete from t
rollback to a; select * from t
release a; rollback to savepoint a; select * from t
rollback to b
select 1
rollback to a; insert into t values (10)
rollback to a; create table u (a int); insert into u values (1); savepoint c; drop table u; rollback to c; select * from u
commit; select * from t
begin; create table v (a int); truncate t; alter table u add b int; rollback; select * from u; select * from t
select * from v

-- Settings
set time zone 'America/New_York'; select timestamptz '2020-07-01 12:00Z'; show timezone
begin; set local timezone = 'Asia/Tokyo'
select timestamptz '2020-07-01 12:00Z'
commit
begin; set application_name = 'undone'
rollback
reset timezone
set time zone -7
set time zone 'Mars/Olympus'
set statement_timeout = '1min'; show statement_timeout
set statement_timeout = 'soon'
set statement_timeout = 50
select pg_sleep(30)
set statement_timeout to default; show statement_timeout
set nothing = 1
show nothing
set server_version = '1'
show standard_conforming_strings; show client_encoding; show datestyle; show integer_datetimes
set client_min_messages = warning
drop table if exists nothing
reset client_min_messages
set extra_float_digits = 3; set search_path to public; set client_encoding = 'UTF8'; set datestyle = 'ISO, MDY'
set session characteristics as transaction read only
insert into t values (20)
set default_transaction_read_only = off
begin; vacuum
rollback

-- Prepared statements
prepare add (int) as insert into t values ($1) returning id + $1
execute add (30); execute add ('31')
execute add (1, 2)
prepare add as select 1
deallocate add
execute add (1)
deallocate all
discard all
refused: set standard_conforming_strings = off
refused: set datestyle = 'German'
refused: set client_encoding = 'SJIS'
refused: set bytea_output = escape
refused: set intervalstyle = sql_standard

-- The isolation level is asked for before any query
begin isolation level serializable; select 1; set transaction isolation level read committed
rollback
begin isolation level read committed; select 1; set transaction isolation level read committed; commit
begin isolation level repeatable read; select 1; set transaction_isolation = 'serializable'
rollback
begin isolation level serializable; savepoint a; set transaction isolation level repeatable read
rollback
set session characteristics as transaction isolation level repeatable read
begin; select 1; set transaction isolation level repeatable read; commit
begin; select 1; set transaction isolation level serializable
rollback
set default_transaction_isolation = serializable
begin; set transaction isolation level read committed; set transaction isolation level serializable; select 1; commit

-- A read-only transaction stays so
begin read only; select 1; set transaction read write
rollback
begin read only; select 1; set transaction_read_only = off
rollback
begin read only; select 1; begin read write
rollback
begin read only; select set_config('transaction_read_only', 'off', true)
rollback
begin read only; savepoint a; set transaction read write
rollback
begin read only; select 1; set local default_transaction_read_only = off; show transaction_read_only
rollback
begin read only; set transaction read write; create table written_after_all (); commit
begin; savepoint a; set transaction read only; release a; show transaction_read_only; commit

-- Several statements in one message are a block, from the first on.
CREATE TABLE implicit_block (id int PRIMARY KEY)
INSERT INTO implicit_block VALUES (1), (2)
LOCK implicit_block; SELECT count(*) FROM implicit_block
DECLARE c CURSOR FOR SELECT id FROM implicit_block ORDER BY id; FETCH 1 FROM c
FETCH 1 FROM c
SET LOCAL TIME ZONE 'Asia/Tokyo'; SHOW TimeZone
SET TRANSACTION READ ONLY; DELETE FROM implicit_block
LOCK implicit_block
DECLARE c CURSOR FOR SELECT 1
