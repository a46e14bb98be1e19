-- totals
select count(*), sum(amount), min(amount), max(amount), round(avg(amount), 4) from transfers;

-- by-day
select date_trunc('day', booked_at), bank, count(*), sum(amount) from transfers group by 1, 2 order by 1, 2;

-- by-payer
select payer, count(*), sum(amount) from transfers group by payer order by 3 desc, 1 limit 100;

-- by-pair
select payer, payee, count(*), sum(amount) from transfers group by payer, payee order by 4 desc, 1, 2 limit 100;

-- net-positions
select account, sum(amount) from (select payer as account, -amount as amount from transfers
    union all select payee, amount from transfers) sides group by account order by 2, 1 limit 100;

-- duplicates
select payer, payee, amount, count(*) from transfers group by 1, 2, 3 having count(*) > 1 order by 1, 2, 3;

-- counterparties
select payee, count(distinct payer) from transfers group by payee order by 2 desc, 1 limit 100;

-- distinct-pairs
select count(*) from (select distinct payer, payee from transfers) pairs;

-- running-balances
select count(*), count(*) filter (where balance <> 10000000 + running) from (
    select balance, sum(amount) over (partition by account order by number) as running from entries) e;

-- largest-of-each
select count(*), sum(amount) from (
    select amount, rank() over (partition by payer order by amount desc) as place from transfers) t where place <= 3;

-- cumulative-volume
select reference, total from (
    select reference, sum(amount) over (order by booked_at, reference) as total from transfers) t
where reference % 1000 = 0 order by 1;

-- transfers-without-debit
select bank, reference from transfers t where not exists (
    select from entries e where e.bank = t.bank and e.reference = t.reference and e.amount = -t.amount) order by 1, 2;

-- unbalanced-transfers
select bank, reference, sum(amount) from entries group by 1, 2 having sum(amount) <> 0 or count(*) <> 2 order by 1, 2;

-- entries-against-transfers
select e.bank, count(*), count(*) filter (where abs(e.amount) <> t.amount or e.account not in (t.payer, t.payee))
from entries e join transfers t using (bank, reference) group by 1 order by 1;

-- balances-against-entries
select count(*) from accounts a
where balance <> 10000000 + coalesce((select sum(amount) from entries e where e.account = a.id), 0);

-- by-holder
select a.holder, count(*), sum(t.amount) from transfers t join accounts a on a.id = t.payer
where t.payee in (select id from accounts where balance > 10000000) group by 1 order by 1;

-- idle-accounts
select id from accounts a where id not in (select payee from transfers)
    or id % 10000 = 1 and (select max(amount) from transfers t where t.payer = a.id) < 98000 order by 1;
