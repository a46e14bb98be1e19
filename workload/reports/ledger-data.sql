-- Fills the tables of ../schema.sql with :size transfers, the same on every database.
-- A fifth of the payments go to 50 accounts, and a few transfers lack an entry, for reports to find.

INSERT INTO transfers
SELECT g % 20 + 1, g, payer, CASE WHEN payee = payer THEN payer % (:size / 40) + 1 ELSE payee END,
       c % 100000 + 1, timestamptz '2026-01-01 00:00+00' + g * 2592000000 / :size * interval '1 millisecond'
FROM (SELECT g, c, a % (:size / 40) + 1 AS payer,
             b / 5 % CASE WHEN b % 5 = 0 THEN 50 ELSE :size / 40 END + 1 AS payee
      FROM (SELECT g, x * x % 2147483647 AS a, x * x % 2147483629 AS b, x * x % 2147483587 AS c
            FROM (SELECT g, (CASE WHEN g % 997 = 0 THEN g - 1 ELSE g END * 48271 + 1000003) % 2147483647 AS x
                  FROM generate_series(1::bigint, :size) g) seeds) draws) parties;

INSERT INTO entries
SELECT account, row_number() OVER w, bank, reference, amount, 10000000 + sum(amount) OVER w
FROM (SELECT payer AS account, bank, reference, -amount AS amount FROM transfers WHERE reference % 1999 <> 0
      UNION ALL SELECT payee, bank, reference, amount FROM transfers) sides
WINDOW w AS (PARTITION BY account ORDER BY reference);

INSERT INTO accounts
SELECT g, 'holder ' || g % 1000, 10000000 + coalesce(total, 0), coalesce(count, 0)
FROM generate_series(1::bigint, :size / 40 + 10) g
LEFT JOIN (SELECT account, sum(amount) AS total, count(*) FROM entries GROUP BY 1) e ON account = g;
