-- A cascade counts as a trigger for those that fire before its changes, and for conditions.
create table owners (id int primary key); create table cards (id int primary key, owner int references owners on delete cascade on update cascade)
insert into owners values (1), (2); insert into cards values (1, 1), (2, 2); create table seen (what text)
create function note() returns trigger language plpgsql as $$begin insert into seen values (tg_name || pg_trigger_depth()); return coalesce(new, old); end$$
create trigger early before update or delete on cards for each row execute function note(); create trigger late after update or delete on cards for each row execute function note()
create trigger first before update or delete on cards execute function note(); create trigger last after update or delete on cards execute function note()
create trigger direct after update or delete on cards for each row when (pg_trigger_depth() = 0) execute function note()
delete from owners where id = 1; update owners set id = 3
delete from seen returning *

-- It has the rights of its table's owner.
create role clerk; grant all on owners to clerk; insert into owners values (4); insert into cards values (4, 4); drop trigger late on cards; drop trigger last on cards
create or replace function note() returns trigger language plpgsql as $$begin insert into seen values (current_user = 'clerk'); return old; end$$
set role clerk; delete from owners where id = 4; select current_user; reset role
delete from seen returning *

-- If that is a role, they are not the administrator's.
create role issuer; alter table cards owner to issuer; insert into owners values (5); insert into cards values (5, 5)
create or replace function note() returns trigger language plpgsql as $$begin insert into seen values (current_user); return old; end$$
set role clerk; delete from owners where id = 5
alter table seen add id serial; alter table seen owner to issuer
set role clerk; delete from owners where id = 5; reset role
delete from seen returning what

-- An upsert does not go on with a row that its own function or trigger has written.
create table accounts (id int primary key, balance int); insert into accounts values (1, 10), (2, 20)
create function charge(who int) returns int language sql as 'update accounts set balance = balance - 1 where id = who returning 5'
insert into accounts values (1, charge(1)) on conflict (id) do update set balance = accounts.balance + excluded.balance
insert into accounts values (1, charge(2)) on conflict (id) do update set balance = accounts.balance + excluded.balance
insert into accounts values (1, charge(1)) on conflict do nothing
do $$begin perform charge(1); insert into accounts values (1, charge(2)) on conflict (id) do update set balance = accounts.balance + 1; end$$
create function try_charge(who int) returns int language plpgsql as $$begin perform charge(who); raise 'no'; exception when others then return 7; end$$
begin; select charge(1); insert into accounts values (1, try_charge(1)) on conflict (id) do update set balance = accounts.balance + excluded.balance; commit
select * from accounts order by id
create function touch() returns trigger language plpgsql as $$begin if pg_trigger_depth() = 1 then update accounts set balance = balance where id = new.id; end if; return new; end$$
create trigger touch before update on accounts for each row execute function touch()
refused: insert into accounts values (1, 0) on conflict (id) do update set balance = 0
drop trigger touch on accounts

-- Nor is a trigger shown a row that an earlier one has changed, even if it would call the change off.
create function close_instead() returns trigger language plpgsql as $$begin
  update accounts set balance = case id when old.id then 0 else balance + old.balance end; return null; end$$
create trigger close_instead before delete on accounts for each row execute function close_instead()
refused: delete from accounts
delete from accounts where id = 1
select * from accounts order by id
alter table accounts add owner int default 3 references owners on delete cascade; update accounts set balance = 5
refused: delete from owners
