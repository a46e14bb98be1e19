-- Objects that a dump must put after others, though their kinds or names come first.
create table accounts (id int primary key, owner text);
create table entries (account int, amount int);
insert into accounts values (1, 'Ada');
insert into entries values (1, 3), (1, 4);
create view balances as
    select a.owner, sum(e.amount) from accounts a join entries e on e.account = a.id group by a.id;
create sequence numbers;
create function today() returns int language sql as 'select 1';
create domain number as bigint default nextval('numbers');
create domain day as int default today();
create function book(day int default today()) returns int language sql as 'select day';
create table tickets (n number, d day);
insert into tickets default values;
create view padded (x, y, n, d) as select 7, 8, * from tickets;
alter table tickets add note text;
alter table tickets rename n to number;
