create table t (id int primary key, amount bigint check (amount >= 0))
insert into t values (1, 10), (2, 20)

create function grade(score int, bonus int default 0) returns text language plpgsql immutable as $$
declare total constant int := score + bonus;
begin
    if total >= 90 then return 'A'; elsif total >= 50 then return 'B'; end if;
    case total when 0, 1 then return 'F'; when 2 then null; end case;
end $$
select grade(95), grade(45, 5), grade(bonus => 1, score => 0), grade('60')
select grade(2)
select grade(3)
select grade(1.5)
select grade()
call grade(1)
create function grade(score int, bonus int default 0) returns text language sql as $$ select 'x' $$
create function grade(score text) returns text language sql strict as $$ select 'text ' || $1 $$
select grade('a'::text), grade(null::text), grade('1')
drop function grade
drop function grade(text)
drop function grade(text)

create function loops(n int) returns text language plpgsql as $$
declare result text := ''; r record; v t.amount%type; w t%rowtype;
begin
    <<outer_loop>> for i in reverse n..1 by 2 loop
        continue when i = 3;
        while true loop exit outer_loop when i = 1; exit; end loop;
        result := result || i;
    end loop;
    for r in select * from t order by id loop result := result || ' ' || r.amount; end loop;
    select * into w from t where id = 2;
    w.amount := w.amount + 0.6;
    select amount into v from t where id = 9;
    declare result int := '7'; begin v := coalesce(v, result); end;
    return format('%s %s %s %s', result, w.amount, v, found);
end $$
select loops(7)
select loops(null)

create procedure move(source int, target int, sum bigint, inout remaining bigint default null) language plpgsql as $$
declare moved int;
begin
    update t set amount = amount + sum where id = target;
    get diagnostics moved = row_count;
    if moved = 0 then raise exception 'no account %', target using hint = 'Open it.', detail = sum || '%'; end if;
    update t set amount = amount - sum where id = source returning amount into strict remaining;
exception when check_violation then
    raise notice 'said: % (%) 100%%', sqlstate, null;
    remaining := -1;
end $$
call move(1, 2, 4)
call move(1, 2, 400, null)
call move(1, 9, 1)
call move(9, 1, 1)
call move(1, 2, 1.5)
select move(1, 2, 3)
select * from t
do $$ declare left_over bigint; begin call move(2, 1, 1, left_over); raise warning 'said %', left_over; end $$

create function rich(floor bigint) returns table (who int, has bigint) language plpgsql as $$
begin
    return query select id, amount from t where amount > floor order by id;
    who := 0; return next;
end $$
select * from rich(10)
create function split(whole int, out half int, out rest int) language plpgsql as $$ begin half := whole / 2; rest := whole - half; end $$
select * from split(7)
create function factorial_of(n int) returns numeric language plpgsql as $$ begin return case when n < 2 then 1 else n * factorial_of(n - 1) end; end $$
select factorial_of(25)
create function touch() returns void language plpgsql as $$ begin update t set amount = amount + 1; end $$
select touch(); select * from t
create function bump(int) returns bigint language sql as $$ update t set amount = amount + 1 where id = $1 returning amount $$
select id, bump(1) > 0, amount from t order by id desc
select * from t

do $$ declare v int; begin select id into strict v from t; end $$
do $$ declare v int; begin update t set amount = 0 returning id into v; end $$
do $$ declare id int; begin perform id from t; end $$
do $$ declare v int not null := 1; begin v := null; end $$
do $$ declare v smallint; begin v := 100000; end $$
do $$ declare v varchar(2); begin v := 'abc'; end $$
do $$ declare v constant int := 1; begin v := 2; end $$
do $$ declare r record; begin raise notice 'said %', r.a; end $$
do $$ begin select 1; end $$
do $$ begin nothing := 1; end $$
do $$ begin perform 1 from t where false; assert found, 'none'; end $$
do $$ begin raise unique_violation; end $$
do $$ begin raise exception 'x' using errcode = 'AB123'; end $$
do $$ begin raise sqlstate '22012'; exception when data_exception then raise info 'said %', sqlerrm; raise; end $$
do $$ begin raise 'too % few %', 1; end $$
do $$ begin exit; end $$
do $$ begin if true then end; end $$
do $$ begin if false then perform * from nothing; end if; end $$
do $$ begin insert into t values (3, 3); begin insert into t values (4, 4), (1, 1); exception when others then null; end; end $$
select * from t
create function bad() returns int language plpgsql as $$ begin retrun 1; end $$
create function bad() returns int language nothing as $$ $$
create procedure bad() language plpgsql as $$ begin return 1; end $$
drop procedure move; call move(1, 2, 3)
do $$ begin execute 'select 1'; end $$
do $$ declare c cursor for select 1; begin end $$

-- Stacked diagnostics
create table diagnosed (id int primary key, n int not null)
create function diagnose(a int, b int) returns text language plpgsql as $$
declare s text; m text; d text; h text; t text; c text; k text;
begin
  insert into diagnosed values (a, b);
  raise 'm' using hint = 'h', detail = 'd';
exception when others then
  get stacked diagnostics s = returned_sqlstate, m = message_text, d := pg_exception_detail, h = pg_exception_hint;
  get stacked diagnostics t = table_name, c = column_name, k = constraint_name;
  return concat_ws('|', s, m, d, h, t, c, k);
end $$
insert into diagnosed values (1, 1)
select diagnose(1, 1), diagnose(2, null), diagnose(2, 2)
do $$ declare m text; begin get stacked diagnostics m = message_text; end $$

-- The names and values of results
create function named_out(a int, out doubled int) language sql as 'select a * 2'
create function unnamed_out(a int, out int) language sql as 'select a * 2'
create function unnamed_rows(out int) returns setof int language sql as 'select 1'
select * from named_out(1), named_out(2) a, named_out(3) b(c), unnamed_out(4), unnamed_out(5) d, unnamed_rows()
select named_out(1), unnamed_out(1)
create function namesake(out namesake int) language sql as 'select 1'
create function namesakes(out namesakes int) returns setof int language sql as 'select 1'
select * from namesake() a, namesakes() b, unnamed_rows() c
select a, a.namesake from namesake() a
create table returned (id int primary key, n int)
create function first_of_two() returns int language sql as 'insert into returned values (1, 1), (2, 2), (3, 3) returning id'
select first_of_two()
select * from returned
create function nothing() returns void language sql as 'select 1'
create function slept() returns void language sql as 'select pg_sleep(0)'
create function nothings() returns setof void language sql as 'select 1'
select nothing() is null, slept() is null, (select count(*) from nothings())

-- Queries that are cut short, or overtaken by their own loop
create function until_failure() returns setof int language plpgsql as $$
begin return query select 6 / (3 - g) from generate_series(1, 4) g;
exception when others then return next -1; end $$
select * from until_failure()
do $$ declare r record; begin for r in select * from returned order by n desc for update loop update returned set n = n + r.n where id = r.id; end loop; end $$
do $$ declare r record; begin for r in select n from returned order by id for update loop update returned set n = n + 1 where id = 1; end loop; end $$
create table keyless as select * from returned
do $$ declare r record; begin for r in select k.* from returned join keyless k using (id) order by id for update loop raise notice 'said %', r.n; delete from keyless where id = r.id; end loop; end $$
select * from returned
do $$ declare r record; begin for r in select n from returned for update loop update returned set n = n + 1; end loop; end $$
select n from returned order by n
do $$ declare r record; begin for r in select n from returned order by n for share loop delete from returned; raise notice 'said %', r; end loop; end $$

-- A handler does not hide a refusal.
refused: do $$ begin execute 'select ''1''::money'; exception when others then null; end $$
create table busy (n int); create function reshape() returns trigger language plpgsql as $$ begin create index on busy (n); return new; end $$; create trigger early before insert on busy for each row execute function reshape()
refused: insert into busy values (1), (2)
