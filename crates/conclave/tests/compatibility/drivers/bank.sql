-- One of everything that a dump can carry.
create schema ledger;
create type ledger.mood as enum ('open', 'frozen', 'closed');
create type pair as (n integer, label text);
create function ledger.next_code(prefix text default 'c') returns text language sql stable as $$ select prefix || '-1' $$;
create table ledger.accounts (
    id bigint generated always as identity (start with 100) primary key,
    gone integer,
    code text not null default ledger.next_code(),
    state ledger.mood not null default 'open',
    balance numeric(12, 2) not null default 0 constraint solvent check (balance >= 0),
    tags text[], details jsonb, "Opened" timestamptz default '2020-01-01 00:00+00', email varchar(40)
);
alter table ledger.accounts drop column gone;
create unique index accounts_email on ledger.accounts (lower(email));
create index accounts_open on ledger.accounts (balance desc) where balance > 0;
create table entries (
    id serial primary key,
    account bigint not null references ledger.accounts on delete cascade deferrable initially deferred,
    amount integer not null, note pair, reference uuid unique, raw bytea, at time, rate real
);
alter table entries add constraint small check (amount < 1000) not valid;
create sequence tickets start 7 increment 3;
create view totals (account, total) as select account, sum(amount) from entries group by account;
create function post() returns trigger language plpgsql as $$
begin
    update ledger.accounts set balance = balance + new.amount where id = new.account;
    return new;
end $$;
create trigger post after insert or update of amount on entries for each row when (new.amount <> 0) execute function post();
create function history(of_account bigint) returns setof entries language sql stable as $$ select * from public.entries where account = of_account $$;
create function spread(variadic amounts integer[]) returns table (low integer, high integer) language sql immutable as $$ select min(a), max(a) from unnest(amounts) a $$;
create procedure freeze_account(account bigint, inout done boolean) language plpgsql security definer set search_path = ledger as $$
begin
    update accounts set state = 'frozen' where id = account;
    done := found;
end $$;
comment on table entries is 'it''s the books';
comment on column ledger.accounts.code is 'shown to customers';
grant usage on schema ledger to public;
grant select, insert on entries to public;
revoke execute on function history from public;
insert into ledger.accounts (tags, details, email) values ('{a,"b c",NULL}', '{"k": [1, 2.50]}', 'A@x'), (null, null, null);
insert into entries (account, amount, note, raw, at, rate) values (100, 5, '(1,"x y")', '\x00ff', '12:30', 1.5), (101, 7, null, null, null, null);
select nextval('tickets');
create domain ledger.currency as char(3) not null default 'EUR' check (value <> 'XXX');
create table ledger.rates (
    unit ledger.currency primary key, rate numeric default -1, sources jsonb default '[]',
    percent numeric generated always as (rate * 100) stored
);
insert into ledger.rates (rate) values (1.5);
create function ledger.home(unit ledger.currency) returns ledger.currency language sql as 'select unit';
