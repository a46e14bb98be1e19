-- Hashes and digests.
SELECT hashtext(t), hashtextextended(t, 0), hashtextextended(t, -7) FROM unnest(ARRAY['', 'a', 'ledger', 'twelve bytes', 'thirteen byte', 'Zürich, and more than two blocks of it']) t
SELECT hashint4(n::int), hashint8(n), hashint8(n * 4294967297) FROM unnest(ARRAY[0, 1, -1, 77]::bigint[]) n
SELECT uuid_hash('a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'), sha224('a'), sha384('a')
SELECT convert_to('Zürich €', 'LATIN9'), convert_from('\x9ae8', 'WIN1250'), convert_to('é', 'UTF8')
SELECT convert_to('€', 'LATIN1')
SELECT convert_from('\x81', 'WIN1252')
SELECT convert_from('\xff', 'UTF8')
SELECT string_agg(b, '\x00'::bytea) FROM unnest(ARRAY['\x01', NULL, '\x02']::bytea[]) b
-- What banks' files hold.
SELECT to_number('1,234.50', '9,999.99'), to_number('12.30-', '99.99S'),  to_number('0012', '9999'), to_number('12-', '99MI')
SELECT to_date('690101', 'YYMMDD'), to_date('700101', 'YYMMDD'), to_date('05 Dec 00', 'DD Mon YY'), to_date('31JAN27', 'DDMONYY')
SELECT to_char(n, '999MI'), to_char(n, 'S999'), to_char(n, '999S'), to_char(n, '999PR'), to_char(n, 'FM999MI') FROM unnest(ARRAY[-12, 0, 12]) n
SELECT format('%2$s %1$I %s %1$L', 'a b', 'c')
SELECT format('%3$s', 1)
SET DateStyle = 'ISO, DMY'
SELECT '01/02/2027'::date, '1.2.27'::date, '2027-01-02'::date, '01-02-2027 10:00'::timestamp
SELECT '01/13/2027'::date
SET DateStyle = YMD
SELECT '27/01/02'::date, current_setting('DateStyle')
RESET DateStyle
SELECT '01/02/2027'::date
-- Infinite numerics.
CREATE TABLE limits (n numeric PRIMARY KEY, cents numeric(10, 2))
INSERT INTO limits VALUES ('Infinity'), ('-inf'), ('NaN'), (0), (-2.5), (1e40)
SELECT n, -n, abs(n), sign(n), round(n, 1), trunc(n), ceil(n), n::float8, scale(n), to_jsonb(n) FROM limits ORDER BY n
SELECT a.n, b.n, a.n + b.n, a.n - b.n, a.n * b.n, a.n < b.n, a.n = b.n FROM limits a, limits b ORDER BY 1, 2
SELECT a.n, b.n, a.n / b.n, a.n % b.n, div(a.n, b.n) FROM limits a, limits b WHERE b.n <> 0 ORDER BY 1, 2
SELECT sum(n), avg(n), min(n), max(n) FROM limits WHERE n > 0 AND n < 'NaN'
SELECT sum(n) FROM limits WHERE n <> 'NaN'
SELECT 'inf'::numeric / 0
SELECT 'inf'::numeric::int
SELECT '-inf'::float8::numeric
UPDATE limits SET cents = 'inf'
-- Keys on arrays and documents.
CREATE TABLE tagged (tags text[] UNIQUE, facts jsonb UNIQUE, path int[] PRIMARY KEY)
INSERT INTO tagged VALUES ('{a,b}', '{"a": 1.0, "b": [2]}', '{1,2}'), ('{a}', '[]', '{1}'), ('{a,NULL}', 'null', '{1,NULL}'), ('{}', '"a"', '{}'), (NULL, NULL, '{2}')
INSERT INTO tagged VALUES ('{a,NULL}', NULL, '{3}')
INSERT INTO tagged VALUES (NULL, '{"b": [2.00], "a": 1}', '{3}')
SELECT * FROM tagged ORDER BY path
SELECT path FROM tagged WHERE path > '{1}' ORDER BY path DESC
SELECT facts FROM tagged ORDER BY facts
SELECT facts FROM tagged WHERE facts > '"a"' ORDER BY path
SELECT facts FROM tagged WHERE facts = '{"a": 1, "b": [2]}'
INSERT INTO tagged VALUES ('{z}', '[]', '{9}') ON CONFLICT (facts) DO UPDATE SET tags = excluded.tags RETURNING *
-- The small forms of DDL.
CREATE TYPE state AS ENUM ('new', 'done'); CREATE TYPE volumes AS (inputs numeric, outputs numeric)
ALTER TYPE state RENAME VALUE 'new' TO 'open'
ALTER TYPE state RENAME VALUE 'new' TO 'fresh'
SELECT state('open')
ALTER TYPE volumes ADD ATTRIBUTE note text
ALTER TYPE volumes RENAME ATTRIBUTE note TO remark
ALTER TYPE volumes ALTER ATTRIBUTE remark TYPE int
SELECT (ROW(1, 2, 3)::volumes).remark
ALTER TYPE volumes DROP ATTRIBUTE remark
ALTER TYPE volumes DROP ATTRIBUTE remark
CREATE TABLE moves (id int NOT NULL, payer int, asset text, amount int, total volumes); CREATE UNIQUE INDEX moves_id ON moves (id)
INSERT INTO moves SELECT n, n % 3, (ARRAY['EUR', 'USD', NULL])[n % 4], n * 10 FROM generate_series(1, 12) n
ALTER TABLE moves ADD PRIMARY KEY USING INDEX moves_id
INSERT INTO moves VALUES (1)
refused: ALTER TYPE volumes DROP ATTRIBUTE outputs
CREATE TABLE covered (a int, b int); CREATE UNIQUE INDEX ON covered (a) INCLUDE (b); ALTER TABLE covered DROP b
INSERT INTO covered VALUES (1), (1)
REINDEX TABLE moves
REINDEX INDEX missing
UPDATE moves SET total.inputs = amount, total.outputs = 1 WHERE id < 3 RETURNING total
UPDATE moves SET total.outputs = (total).outputs + 1 WHERE id = 2 RETURNING total
UPDATE moves SET total.missing = 1
CREATE VIEW payers AS SELECT DISTINCT payer FROM moves
ALTER VIEW payers RENAME COLUMN payer TO who
SELECT who FROM payers ORDER BY 1
DROP VIEW payers
-- Grouping sets.
SELECT payer, asset, sum(amount), grouping(payer, asset) FROM moves GROUP BY ROLLUP (payer, asset) ORDER BY 4, 1, 2
SELECT payer, upper(asset), count(*), max(payer) FROM moves GROUP BY CUBE (payer, upper(asset)) HAVING count(*) > 1 ORDER BY 1, 2, 3
SELECT payer, asset, count(*) FROM moves GROUP BY payer, GROUPING SETS ((asset), ()) ORDER BY 1, 2, 3
SELECT payer, count(*) FROM moves WHERE false GROUP BY ROLLUP (payer)
SELECT coalesce(payer::text, 'all'), rank() OVER (ORDER BY sum(amount)) FROM moves GROUP BY ROLLUP (payer) ORDER BY 1
SELECT grouping(amount) FROM moves GROUP BY ROLLUP (payer)
SELECT 'k', payer, count(*) || 'k' FROM moves GROUP BY 1, ROLLUP (2) ORDER BY 2
refused: SELECT 'k', count(*) || 'k' FROM moves GROUP BY ROLLUP (1)
SELECT scale('Infinity'::numeric)
-- Records from documents.
refused: SELECT * FROM json_to_record('{"a": [[1, 2], [3, 4]]}') AS t(a text[])
SELECT * FROM jsonb_to_recordset('[{"a": 1, "b": "x"}, {"b": null, "c": [1]}]') AS t(a int, b text, c jsonb)
SELECT * FROM json_to_record('{"a": "2027-01-08"}') AS t(a date, b int)
CREATE FUNCTION lines() RETURNS SETOF record LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN FOR r IN SELECT id, asset FROM moves ORDER BY 1 LOOP RETURN NEXT r; END LOOP; END $$
SELECT * FROM lines() AS (id int, asset text)
SELECT * FROM lines() l (id int)
-- The user's aggregates.
CREATE FUNCTION first_of(anyelement, anyelement) RETURNS anyelement LANGUAGE sql IMMUTABLE STRICT AS 'SELECT $1'
CREATE AGGREGATE first(anyelement) (SFUNC = first_of, STYPE = anyelement, PARALLEL = safe)
CREATE FUNCTION joined(s text, n int) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN RETURN s || coalesce(n, -1); END $$
CREATE AGGREGATE digits(int) (SFUNC = joined, STYPE = text, INITCOND = 'x', FINALFUNC = reverse)
SELECT payer, first(asset ORDER BY id DESC), first(amount ORDER BY id), digits(nullif(id, 4) ORDER BY id) FILTER (WHERE id < 9) FROM moves GROUP BY 1 ORDER BY 1
SELECT first(id), digits(id), first_of(1, NULL), first_of('a'::text, 'b') FROM moves WHERE false
DROP FUNCTION joined
DROP FUNCTION digits(int)
DROP AGGREGATE digits(int)
CREATE FUNCTION plus(numeric, int) RETURNS numeric LANGUAGE sql STRICT AS 'SELECT $1 + $2'
CREATE AGGREGATE total(int) (SFUNC = plus, STYPE = numeric)
CREATE SEQUENCE tickets; CREATE FUNCTION ticket(anyelement) RETURNS text LANGUAGE sql AS $$ SELECT $1::text || (SELECT nextval('tickets')) $$
refused: SELECT ticket(id) FROM moves
CREATE FUNCTION above(anyelement) RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM moves WHERE id > $1;'
refused: CREATE VIEW later AS SELECT above(3)
CREATE OR REPLACE FUNCTION above(anyelement) RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM public.moves WHERE id > $1; '
CREATE VIEW later AS SELECT above(3), first(id ORDER BY id) FROM moves
SELECT * FROM later
refused: CREATE OR REPLACE FUNCTION above(anyelement) RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM moves'
-- A unique index on an expression leads to its row.
CREATE TABLE users (mail text, logins int); CREATE UNIQUE INDEX ON users (lower(mail)); INSERT INTO users VALUES ('Ada', 0)
UPDATE users SET logins = logins + 1 WHERE lower(mail) = 'ada'
SELECT * FROM users WHERE lower(mail) = 'ada'
-- The common uses of `ctid`.
CREATE TABLE staged (line text); INSERT INTO staged VALUES ('a'), ('a'), ('b'), ('b'), ('b')
SELECT ctid FROM staged GROUP BY line
refused: SELECT * FROM staged WHERE ctid BETWEEN '(0,0)' AND '(100,0)'
DELETE FROM staged a USING staged b WHERE a.ctid < b.ctid AND a.line = b.line
DELETE FROM staged WHERE ctid IN (SELECT ctid FROM staged ORDER BY line LIMIT 1) RETURNING *
DELETE FROM moves WHERE ctid = ANY (ARRAY(SELECT ctid FROM moves ORDER BY id LIMIT 2))
-- Notifications. What is heard is compared by the drivers.
LISTEN jobs; NOTIFY other, 'x'; UNLISTEN *
SELECT pg_notify('', 'x')
SELECT pg_notify('other', repeat('x', 8000))
SELECT pg_notify('other', NULL)
-- A ctid no longer finds a row that has changed.
CREATE TABLE tills (id int PRIMARY KEY, cash int); INSERT INTO tills VALUES (1, 10), (2, 20)
WITH seen AS (SELECT ctid AS place FROM tills WHERE id = 1) SELECT count(*) FROM tills, seen WHERE ctid = place
CREATE TABLE seen AS SELECT ctid::text AS place FROM tills; UPDATE tills SET cash = 11 WHERE id = 1
UPDATE tills SET cash = 0 WHERE ctid::text IN (SELECT place FROM seen) RETURNING id
refused: SELECT cash, grouping(cash) FROM tills GROUP BY ROLLUP (cash::bigint, cash)
refused: SELECT cash AS x, cash AS y FROM tills GROUP BY GROUPING SETS (x, y)
refused: SELECT id, cash FROM tills GROUP BY id, ROLLUP (cash > 0)
SELECT id, cash, count(*) FROM tills GROUP BY GROUPING SETS ((id, cash), (cash), ()) ORDER BY 1, 2
CREATE FUNCTION loose() RETURNS record LANGUAGE plpgsql AS $$ BEGIN RETURN (1.25::numeric, timestamp '2020-01-01 12:00'); END $$
SELECT * FROM loose() AS (amount numeric, at timestamp)
SELECT * FROM loose() AS (amount numeric, at date)
SELECT * FROM loose() AS (amount float8, at timestamp)
refused: SELECT right('abc', -2147483648)
