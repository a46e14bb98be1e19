create table note (what text, id int, whole jsonb, recent boolean, statement text)
create function take_note() returns trigger language plpgsql as $$
declare subject record; other jsonb := to_jsonb(old);
begin
  if tg_op = 'DELETE' then subject := old; else subject := new; end if;
  insert into note values (tg_op, subject.id, other, statement_timestamp() between now() and clock_timestamp(), current_query());
  return subject;
end $$
create table purse (id int primary key, cents numeric(6, 2)); create trigger noted before insert or update or delete on purse for each row execute function take_note()
create table card (name text, id int); create trigger noted before insert on card for each row execute function take_note()
insert into purse values (4, 1) returning *; /* both */ insert into card values ('a', 5)
prepare raise as update purse set cents = cents + 1
execute raise
delete from purse
select * from note order by what, id
select statement_timestamp() = now()
begin
create table moments as select statement_timestamp() as at, pg_sleep(0.02) is null as slept, statement_timestamp() as later
select at = later, at > now(), statement_timestamp() >= at + '20 ms', statement_timestamp() <= clock_timestamp() from moments
commit
-- A record takes any row, and has its fields until the next.
create type leg as (account int, cents int); create function a_leg() returns leg language sql as 'select 1, 2'
create function shapes() returns setof text language plpgsql as $$
declare r record := a_leg(); s record; l leg;
begin
  return next r.cents; return next r::text; l := r; return next l::text;
  r := row(1, 'a'::text); return next r.f2; return next to_json(r);
  select 3 as x, 4 as y into s; r := s; select 5 as z into s; return next r.y; return next to_json(r); l := r; return next l::text;
  r := null::leg; return next r is null; return next to_json(r); l := r; return next to_json(l);
  r := (select n from note n order by what, id limit 1); return next r.what;
  for i in 1..2 loop
    if i = 1 then r := row(7, 8)::leg; else select 'nine' as cents into r; end if;
    if i = 1 then return next r::text; else return next to_json(r); end if;
  end loop;
  r := a_leg(); insert into card select 'b', r.account; return next (select count(*) from (select r.*) q);
  return next r.missing;
exception when undefined_column then return next sqlstate;
end $$
select * from shapes()
refused: do $$ declare r record; begin r := 1; end $$
refused: do $$ declare r record; begin r := a_leg(); r.cents := 1; end $$
-- One that was assigned a null row has no fields.
create function hollow(l leg) returns int language plpgsql as 'declare r record; begin r := l; return r.cents; end'
select hollow(row(1, 2)), hollow(row(null, null))
select hollow(null)
create function before_it() returns trigger language plpgsql as 'declare r record; begin r := old; new.id := r.id; return new; end'
create table stub (id int); create trigger before_it before insert on stub for each row execute function before_it()
insert into stub values (1)
-- PostgreSQL would give the only field, and not the row as text.
create function names() returns setof text language plpgsql as 'declare r record; begin for r in select name from card loop return next r; end loop; end'
refused: select * from names()
create function legs(leg) returns setof text language plpgsql as 'begin return next $1; end'
refused: select * from legs(a_leg())
-- A default may keep a value in a temporary table.
create sequence batches; set client_min_messages = warning
create function batch_number() returns int language plpgsql as $$
begin
  create temp table if not exists this_batch (n int) on commit delete rows;
  insert into this_batch select nextval('batches') where not exists (select from this_batch);
  return (select n from this_batch);
end $$
create table move (id int primary key, batch int default batch_number())
insert into move (id) values (1), (1)
insert into move (id) select id from note where what = 'INSERT'
insert into move (id) values (1), (2)
update move set batch = default where id > 4
select count(distinct batch), count(*) from move
