SET client_min_messages = warning
-- A row of a table's type has its columns' domains, however it is made.
CREATE DOMAIN amount AS int CHECK (VALUE > 0); CREATE DOMAIN code AS text NOT NULL; CREATE TABLE t (id int, a amount, c code)
SELECT ('(1,5,x)'::t).a, NULL::t
SELECT '(1,-5,x)'::t
SELECT '(1,5,)'::t
SELECT '{"(1,5,x)","(1,-5,x)"}'::t[]
SELECT r::t FROM (SELECT '(1,-5,x)'::text AS r) s
CREATE FUNCTION owed(r t) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN r.a; END $$
SELECT owed('(1,-5,x)')
PREPARE owing AS SELECT owed($1)
EXECUTE owing('(1,5,x)')
EXECUTE owing('(1,-5,x)')
DO $$ DECLARE r t; BEGIN r := '(1,0,x)'; END $$
-- A constraint that is not valid is not checked again for a value that has the domain already.
CREATE TABLE u (a amount, b amount); INSERT INTO u VALUES (500, 1)
ALTER DOMAIN amount ADD CONSTRAINT small CHECK (VALUE < 100) NOT VALID
UPDATE u SET b = a RETURNING b
INSERT INTO u SELECT b, a FROM u RETURNING a::amount
UPDATE u SET b = a + 0
UPDATE u SET b = a::int
CREATE DOMAIN fee AS amount
SELECT a::fee FROM u
ALTER DOMAIN amount ADD CONSTRAINT bounded CHECK (VALUE < 1000)
ALTER DOMAIN amount VALIDATE CONSTRAINT bounded; ALTER DOMAIN amount SET NOT NULL
ALTER DOMAIN amount VALIDATE CONSTRAINT small
ALTER TABLE u ADD CONSTRAINT twin CHECK (a > 1); ALTER DOMAIN amount ADD CONSTRAINT twin CHECK (VALUE > 1)
-- A string that names an object in a stored text names the one that it did at first.
CREATE SCHEMA other; CREATE TYPE mood AS ENUM ('sad'); CREATE TYPE other.mood AS ENUM ('glad'); CREATE TABLE w (); CREATE TABLE other.w ()
CREATE FUNCTION f(int) RETURNS int LANGUAGE sql AS 'SELECT 1'; CREATE FUNCTION other.f(int) RETURNS int LANGUAGE sql AS 'SELECT 2'
CREATE FUNCTION id_of(regclass) RETURNS oid LANGUAGE sql AS 'SELECT $1::oid'; CREATE SEQUENCE s; CREATE SEQUENCE other.s START 50
CREATE VIEW named AS SELECT id_of('w') AS w, 'mood'::regtype::oid AS mood, (regtype 'mood[]')::oid AS moods, CAST('f' AS regproc)::oid AS f, 'f(int)'::regprocedure::oid AS g, 'int'::regtype::oid AS plain
CREATE TABLE kept (w oid DEFAULT id_of('w'), mood oid DEFAULT 'mood'::regtype, n bigint DEFAULT nextval(('s'))); CREATE TABLE first AS TABLE named
SET search_path = other, public
INSERT INTO kept DEFAULT VALUES RETURNING n, w = 'public.w'::regclass, mood = 'public.mood'::regtype
TABLE named EXCEPT TABLE first
RESET search_path
ALTER TABLE w RENAME TO w2; CREATE TABLE w (); ALTER TYPE mood RENAME TO mood2; CREATE TYPE mood AS ENUM ()
TABLE named EXCEPT TABLE first
INSERT INTO kept DEFAULT VALUES RETURNING n, w = 'w2'::regclass, mood = 'mood2'::regtype
DROP TABLE w2
DROP TYPE mood2
DROP FUNCTION f(int)
DROP TYPE mood2 CASCADE
TABLE named
INSERT INTO kept DEFAULT VALUES RETURNING mood
CREATE VIEW nowhere AS SELECT 'nothing'::regtype::oid
CREATE VIEW nowhere AS SELECT id_of('nothing')
CREATE VIEW schemas AS SELECT 'other'::regnamespace::oid
CREATE ROLE clerk
CREATE VIEW roles AS SELECT 'clerk'::regrole::oid
refused: CREATE VIEW lists AS SELECT '{w}'::regclass[]::text
-- Calls of one bare name may mean functions of several schemas.
CREATE FUNCTION g(int) RETURNS int LANGUAGE sql AS 'SELECT 1'; CREATE FUNCTION other.g(bool) RETURNS int LANGUAGE sql AS 'SELECT 20'; CREATE FUNCTION other.abs(text) RETURNS int LANGUAGE sql AS 'SELECT 300'
SET search_path = public, other
CREATE VIEW both_forms AS SELECT g(1) + g(g(true) > 0) + abs('x'::text) + abs(-4000) AS total FROM g(false); CREATE TABLE sums (n int DEFAULT g(true) + g(1))
SET search_path = public
TABLE both_forms; INSERT INTO sums DEFAULT VALUES RETURNING n
-- PREPARE takes the user's types.
CREATE TYPE way AS ENUM ('up', 'down')
PREPARE ways (way, int, way[], amount, way) AS SELECT $1::text, $2, $1 = ANY ($3), $4 + 0, pg_typeof($1)::text
EXECUTE ways('up', 1, '{down}', 5, 'up')
EXECUTE ways('sideways', 1, '{down}', 5, 'up')
EXECUTE ways('up', 1, '{down}', -5, 'up')
ALTER TYPE way ADD VALUE 'sideways'
EXECUTE ways('sideways', 1, '{sideways}', 5, 'up')
PREPARE lost (nothing) AS SELECT $1
-- Small answers.
SELECT '29-sept-2024'::date, 'Sept 2, 2024'::date
SELECT true::name, false::text, true::varchar, right('abc', -2147483647)
SELECT '1 ms 1.5 seconds'::interval
SELECT '1 ms 2 seconds'::interval, '1.5 ms 2.0 seconds'::interval
SELECT v IN (c), v IN (c, c), v IN ('a'::char(3)), v IN ('a'::char(3), 'b'::char(3)), v IN (SELECT c), v = ANY (ARRAY[c]), v NOT IN (c, 'x', 'y'), v IN (c, 'x'::text), c IN (v, v), c IN ('a '::varchar, 'b'::varchar), v IN (c, NULL) FROM (VALUES ('a '::varchar, 'a'::char(3))) s (v, c)
refused: SELECT upper(x) FROM unnest(ARRAY['é' COLLATE "C"]) x
CREATE FUNCTION loud(text) RETURNS text LANGUAGE sql AS 'SELECT upper($1)'
refused: SELECT loud('é' COLLATE "C")
refused: SELECT pg_typeof(u) FROM u
refused: SELECT pg_typeof(array_agg(r)) FROM (SELECT u AS r FROM u) s
SET search_path = other; SELECT pg_typeof('glad'::mood), pg_typeof('{glad}'::mood[]), pg_typeof('up'::public.way), pg_typeof(ROW(1)); RESET search_path
CREATE FUNCTION all_u() RETURNS SETOF u LANGUAGE sql AS 'TABLE u'; CREATE FUNCTION pairs(OUT a int, OUT b int) LANGUAGE sql AS 'SELECT 1, 2'
SELECT to_json(x), to_json(y), to_json(z) FROM all_u() x (m, n), unnest(ARRAY['(1,2)'::u]) y (m), pairs() z (m) LIMIT 1
-- Stored values lose the field whose type is dropped, at any depth.
CREATE TYPE side AS ENUM ('buy'); CREATE TYPE price AS (side side, amount int, sides side[]); CREATE TYPE quote AS (at int, prices price[], best price, side side)
CREATE TABLE quotes (id int PRIMARY KEY, p price, s side, q quote[], tag int UNIQUE); CREATE TABLE prices (p price)
INSERT INTO quotes SELECT g, ROW('buy', g, '{buy}')::price, 'buy', ARRAY[ROW(g, ARRAY[ROW('buy', 1, NULL)::price, NULL], NULL, 'buy')::quote], g FROM generate_series(1, 3000) g; INSERT INTO prices VALUES (NULL), ('(,,)')
DROP TYPE side
CREATE TABLE orders (n int DEFAULT ('(buy,4,)'::price).amount)
refused: DROP TYPE side CASCADE
DROP TABLE orders
DROP TYPE side CASCADE
SELECT *, (p).amount, to_json(q) FROM quotes WHERE tag = 7; TABLE prices
INSERT INTO prices VALUES ('(5)') RETURNING (p).amount
