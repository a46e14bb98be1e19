create type state as enum ('open', 'sent', 'void'); create table giro (id int primary key, state state); create table other (id int primary key)
insert into giro values (1, 'open'), (2, 'sent'), (3, 'void'); insert into other values (1), (2)
create function is_open(int) returns boolean language plpgsql as 'begin return (select state::text = ''open'' from giro where id = $1); end'
prepare opened as select id from giro where state = 'open'
prepare listed as select id from giro where state = any ('{void,sent}') order by id
prepare voided as select id, state from giro where state = 'void'
prepare given as select id from giro where state = $1
prepare adding as insert into giro values (4, 'open')
execute opened; execute listed; execute voided; execute given ('open'); select is_open(1)
declare kept cursor with hold for select state from giro order by id
declare unrelated cursor with hold for select id from other order by id
fetch kept
alter type state rename value 'open' to 'aside'
refused: execute opened
alter type state rename value 'sent' to 'open'; alter type state rename value 'aside' to 'sent'
refused: execute opened
refused: execute listed
refused: execute adding
refused: fetch kept
execute voided; execute given ('open'); select is_open(1), is_open(2); fetch unrelated; select id from giro where state = 'open'
discard plans
execute opened
-- In the transaction that renames.
begin
refused: declare own cursor for select state::text from giro; fetch own; alter type state rename value 'open' to 'paid'; fetch own
rollback
begin
refused: declare own cursor for select 'open'::state::text from other; alter type state rename value 'open' to 'paid'; fetch own
rollback
begin; declare own cursor for select id from other order by id; alter type state rename value 'open' to 'paid'; fetch own; rollback
begin; declare own cursor for select 'open'::state from other; alter type state add value 'late'; fetch own; rollback
execute opened
refused: do 'declare s state := ''open''; begin alter type state rename value ''open'' to ''paid''; insert into giro values (5, s); end'
refused: do 'declare r record; begin select * into r from giro where id = 2; alter type state rename value ''open'' to ''paid''; insert into giro values (5, r.state); end'
refused: do 'declare g giro; begin select * into g from giro where id = 2; alter type state rename value ''open'' to ''paid''; insert into giro values (5, g.state); end'
refused: do 'declare r record; begin for r in select unnest(enum_range(null::state)) as s loop if r.s::text = ''sent'' then alter type state rename value ''open'' to ''paid''; else insert into giro values (length(r.s::text) + 10, r.s) on conflict do nothing; end if; end loop; end'
create function renaming(s state) returns void language plpgsql as 'begin alter type state rename value ''open'' to ''paid''; insert into giro values (5, s); end'
refused: select renaming('open')
do 'begin if exists (select from giro where state::text = ''open'') then alter type state rename value ''open'' to ''paid''; end if; end'
select * from giro order by id
create procedure later() language plpgsql as $$
declare r record;
begin execute 'select state from giro where id = 3' into r; commit; alter type state rename value 'void' to 'gone'; raise notice '%', r; end $$
refused: call later()
