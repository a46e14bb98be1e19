-- One of each kind of object that has an owner. Some owners have given up a privilege.
create role issuer; create role clerk; create role chief superuser;
create schema ledger;
create table ledger.accounts (id serial primary key);
create table ledger.cards (id int generated always as identity, account int references ledger.accounts on delete cascade);
create table ledger.log (id serial, who text);
create index on ledger.log (who);
create sequence ledger.numbers;
create view ledger.seen as select who from ledger.log;
create function ledger.note() returns trigger language plpgsql as 'begin insert into ledger.log (who) values (current_user); return old; end';
create function ledger.lent() returns int language sql security definer as 'select 1';
create trigger note before delete on ledger.cards for each row execute function ledger.note();
insert into ledger.accounts default values;
insert into ledger.cards (account) values (1);

alter schema ledger owner to issuer;
alter table ledger.accounts owner to chief;
alter table ledger.cards owner to issuer;
alter table ledger.log owner to issuer;
alter sequence ledger.numbers owner to clerk;
alter view ledger.seen owner to issuer;
alter function ledger.lent owner to issuer;

grant usage on schema ledger to clerk;
grant select, delete on ledger.accounts to clerk;
grant select on ledger.seen to public;
grant usage on ledger.cards_id_seq to clerk;
revoke create on schema ledger from issuer;
revoke update, delete, truncate on ledger.log from issuer;
revoke update on ledger.numbers from clerk;
revoke all on ledger.seen from issuer;
revoke all on function ledger.lent from issuer, public;

create type ledger.kind as enum ('a');
create domain ledger.cents as int;
alter type ledger.kind owner to issuer;
alter domain ledger.cents owner to clerk;
grant select (account), update (account) on ledger.cards to clerk;
grant create on schema public to clerk;
alter default privileges for role issuer in schema ledger grant select on tables to clerk;
alter default privileges for role clerk revoke execute on functions from public;
alter default privileges for role clerk grant usage on sequences to issuer;
