-- When triggers fire, when their conditions are tested, and who sees what they do.
create table account (balance int); insert into account values (100)
create function balance() returns int language sql as 'select balance from account'
create function balance_before() returns int language sql stable as 'select balance from account'
create table entries (n serial, amount int, opening int default balance(), seen bigint)
create function post() returns trigger language plpgsql as $$ begin update account set balance = balance + new.amount; new.seen := currval('entries_n_seq'); return new; end $$
create trigger post before insert or update on entries for each row execute function post()
insert into entries (amount) values (10), (10), (10) returning *
insert into entries (amount, opening) values (1, 0), (1, 0) returning *
insert into entries (amount) select -60 from generate_series(1, 3) g where balance() >= 60 + 0 * g returning *
insert into entries (amount, opening) select 5, balance_before() from generate_series(1, 2) returning *, (select balance from account), balance()
insert into entries values (20, 10, 0) returning (select balance from account)
with changed as (update entries set n = nextval('entries_n_seq') returning 1) select count(*) from changed
table account
create function spend() returns int language sql as 'update account set balance = balance - 1 returning 0'
create table plain (n int)
insert into plain select balance() from generate_series(1, 3) returning n, spend()

-- WHEN
create table t (n int); create table audit (what text)
create function audit() returns trigger language plpgsql as $$ begin insert into audit values (concat_ws(' ', tg_name, tg_op, pg_trigger_depth(), (select count(*) from t))); return null; end $$
create function audited() returns setof text language sql as 'with d as (delete from audit returning what) select what from d order by 1'
create function is_first() returns boolean language sql as 'select count(*) = 1 from t'
create function was_empty() returns boolean language sql stable as 'select count(*) = 0 from t'
create trigger first after insert on t for each row when (is_first()) execute function audit()
create trigger empty after insert on t for each row when (was_empty() and pg_trigger_depth() = 0) execute function audit()
create constraint trigger late after insert on t initially deferred for each row when (current_setting('app.quiet', true) is distinct from 'on') execute function audit()
insert into t values (1), (2)
select audited()
begin; insert into t values (3); set local app.quiet = 'on'; insert into t values (4), (5); commit
select audited()
begin; set local app.quiet = 'on'; insert into t values (6); set local app.quiet = 'off'; commit
select audited()

-- Domains
create domain positive as numeric(10,2) check (value > 0); create table priced (amount positive); create table staging (amount numeric)
create function stage() returns trigger language plpgsql as $$ begin new := (select '(' || amount || ')' from staging); return new; end $$
create trigger stage before insert on priced for each row execute function stage()
insert into staging values (1.005)
insert into priced values (1) returning *
update staging set amount = -1
insert into priced values (1)
update staging set amount = 0.001
insert into priced values (1)

-- Statement triggers
create table parent (id int primary key); create table child (id int references parent on delete cascade on update cascade)
create function count_pairs() returns trigger language plpgsql as $$ begin insert into audit select concat_ws(' ', tg_table_name, tg_when, tg_op, (select count(*) from parent), (select count(*) from child)); return null; end $$
create trigger a before delete or update or truncate on child execute function count_pairs()
create trigger b after delete or update or truncate on child execute function count_pairs()
create trigger a before truncate on parent execute function count_pairs()
create trigger b after truncate on parent execute function count_pairs()
insert into parent values (1), (2), (3), (4), (5); insert into child values (1), (2), (4), (5)
delete from parent where id < 3
select audited()
delete from parent where id = 3
select audited()
update parent set id = id + 10
select audited()
with one as (delete from child where id = 14) delete from child where id = 99
select audited()
truncate parent, child
select audited()
create function orphan() returns trigger language plpgsql as 'begin insert into child values (1); return null; end'
create trigger c before truncate on parent execute function orphan()
insert into parent values (1)
truncate child, parent
select count(*) from child
