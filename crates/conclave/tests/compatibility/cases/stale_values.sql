-- What PL/pgSQL's variables hold after loops and statements.
create table rates (bank int, rate numeric); insert into rates values (1, 0.5), (3, 0.7), (3, 0.9)
do $$ declare latest numeric; r record; whole rates; b int; begin for i in 1..3 loop
  for latest, b in select rate, bank from rates where bank = i order by rate loop end loop;
  for r in select * from rates where bank = i order by rate loop end loop;
  for whole in select * from rates where bank = i order by rate loop end loop;
  raise notice '% % % % %', latest, b, r.rate, whole.rate, found;
end loop; end $$
do $$ declare n int := 7; begin foreach n in array '{}'::int[] loop end loop; raise notice '%', n; end $$
do $$ declare n int not null := 7; begin for n in select 1 where false loop end loop; end $$

-- FOUND
do $$ declare r record; begin <<search>> begin for r in select * from rates loop exit search when r.bank = 3; end loop; end; raise notice '%', found; end $$
do $$ declare n int := 0; begin <<turns>> while n < 2 loop n := n + 1; raise notice '%', found; for i in 1..2 loop perform where false; continue turns; end loop; end loop; end $$
do $$ begin <<out>> begin loop exit out; end loop; end; raise notice '%', found; end $$
do $$ begin for i in 1..2 loop raise notice '%', found; continue; end loop; end $$

-- ROW_COUNT
create function counted() returns setof bigint language plpgsql as $$ declare n bigint; begin
  get diagnostics n = row_count; return next n;
  return query select bank::bigint from rates order by 1; get diagnostics n = row_count; return next n;
  create table copied as select * from rates where bank = 3; get diagnostics n = row_count; return next n;
  drop table copied; get diagnostics n = row_count; return next n;
end $$
select counted()

-- A record may have other fields than those of the last assignment in the text.
do $$ declare r record; begin if true then select rate into r from rates; else select 0 as rate into r; end if; raise notice '%', r.rate; exception when others then null; end $$
do $$ declare r record; begin if true then select rate into r from rates; else select bank into r from rates; end if; raise notice '%', r.rate; exception when others then null; end $$
do $$ declare r record; begin for i in 1..2 loop if i = 2 then raise notice '%', r.rate; end if; select rate into r from rates; end loop; exception when others then null; end $$
do $$ declare r record; begin raise notice '%', r.rate; end $$
do $$ declare r record; begin select 1 a into r; raise notice '%', r.rate + 1; end $$
