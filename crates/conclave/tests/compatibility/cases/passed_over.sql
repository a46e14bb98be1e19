-- Whatever a statement says is heeded or refused, and each name means what it does in PostgreSQL.
CREATE TABLE t (id int PRIMARY KEY, a int, s text); INSERT INTO t VALUES (1, 30, 'b'), (2, 20, 'C'), (3, 10, 'a')
CREATE SCHEMA archive; CREATE TABLE archive.t (id int PRIMARY KEY, a int, s text); INSERT INTO archive.t VALUES (3, 1, 'x'), (4, 2, 'y')
CREATE TABLE u (id int, b int); INSERT INTO u VALUES (2, 5), (7, 6); CREATE TABLE w (k int); INSERT INTO w VALUES (1), (2); CREATE SEQUENCE ids
-- Only a function or a lateral subquery sees the earlier items of its FROM, whatever it is joined with.
BEGIN; DELETE FROM t WHERE EXISTS (SELECT FROM u, w JOIN unnest(ARRAY[1]) n ON id = k) RETURNING id; TABLE t; ROLLBACK
SELECT (SELECT count(*) FROM u, (SELECT id) s JOIN LATERAL (SELECT 1) l ON true WHERE s.id = 1) FROM t ORDER BY id
SELECT (SELECT count(*) FROM u JOIN (w JOIN generate_series(1, 1) n ON id = k) ON true) FROM t ORDER BY id
SELECT * FROM u, w JOIN LATERAL (SELECT id + k) l ON true, generate_series(k, 2) g ORDER BY 1, 3, 5
SELECT * FROM u, t JOIN LATERAL (SELECT id) l ON true
-- A name with COLLATE is an expression of the input.
SELECT lower(s) AS s FROM t ORDER BY s COLLATE "C" LIMIT 1
SELECT DISTINCT ON (s COLLATE "C") 'k' AS s FROM t
SELECT s AS z FROM t ORDER BY z COLLATE "C"
SELECT DISTINCT s COLLATE "C" FROM t ORDER BY s COLLATE "C"
-- Schemas before tables.
BEGIN; CREATE TEMP TABLE t AS VALUES (1), (9); DELETE FROM pg_temp.t WHERE EXISTS (SELECT FROM public.t WHERE public.t.id = pg_temp.t.column1); TABLE t; ROLLBACK
DELETE FROM archive.t WHERE public.t.id = 3
SELECT nowhere.t.* FROM t
SELECT to_json(archive.t.*) FROM archive.t, (SELECT 5 AS t) archive ORDER BY id
SELECT (SELECT pg_catalog.pg_class.relname FROM (SELECT 'x' AS relname) pg_class) FROM pg_class WHERE relname = 'u'
SELECT (SELECT public.ids.last_value FROM (SELECT 77 AS last_value) ids) FROM ids
CREATE TABLE archive.queue (id int PRIMARY KEY); SELECT * FROM archive.queue FOR UPDATE SKIP LOCKED
DO $$ <<top>> DECLARE r record; BEGIN SELECT 1 AS x INTO r; ASSERT to_json(top.r.*)::text = '{"x":1}'; END $$
refused: SELECT * FROM t, archive.t
refused: CREATE TEMP TABLE pg_class (x int)
CREATE TABLE tables (x int); CREATE DOMAIN archive.text AS int
refused: SET LOCAL search_path = information_schema, public; TABLE tables
refused: SET LOCAL search_path = archive, pg_catalog; SELECT '01'::text
-- USING compares as ON does.
SELECT * FROM (SELECT 'a '::varchar AS c) x JOIN (SELECT 'a'::char(3) AS c) y USING (c)
SELECT * FROM (SELECT 0.1::real AS c) x FULL JOIN (SELECT 0.1 AS c) y USING (c)
SELECT * FROM (SELECT 16777216::real AS c) x NATURAL JOIN (SELECT 16777217 AS c) y
-- Whole rows.
SELECT jsonb_array_elements FROM jsonb_array_elements('[1]')
CREATE TYPE single AS (n int); CREATE FUNCTION n() RETURNS SETOF single LANGUAGE sql AS 'SELECT 1'
SELECT to_json(x), * FROM n() x
SELECT (t.*), t.* AS x FROM t ORDER BY 1
CREATE VIEW starred AS SELECT (w.*) AS x FROM w; ALTER TABLE w ADD j int; TABLE starred; ALTER TABLE w DROP j
SELECT (SELECT g::text FROM w g ORDER BY k LIMIT 1), g FROM generate_series(5, 6) g (x)
SELECT g.g FROM generate_series(5, 6) g (x)
COPY t (t) TO STDOUT
refused: SELECT ROW((t.*), 1) FROM t
refused: SELECT * FROM t, LATERAL (VALUES ((t.*))) v
-- What follows a query's parentheses sees its WITH, in a view too.
CREATE VIEW few AS (WITH t AS (SELECT 1 AS id) SELECT generate_series(1, 5) AS n) LIMIT (SELECT max(id) FROM t); TABLE few
-- Calls.
CREATE FUNCTION archive.round(int, text) RETURNS int LANGUAGE sql AS 'SELECT 7'
SELECT archive.round(1.55, 1)
SELECT archive.nextval('ids')
refused: SELECT lag(a, "offset" => 2) OVER (ORDER BY id) FROM t
refused: SELECT setval('ids', is_called => 5)
limited: SELECT * FROM abs(-1) OVER ()
CREATE PROCEDURE put(x int) LANGUAGE sql AS 'INSERT INTO w VALUES (x)'
CALL put(5) FILTER (WHERE false)
CALL put(DISTINCT 5)
SELECT sum(nextval('ids')) = sum(nextval('ids')) FROM t
SELECT DISTINCT sum(nextval('ids')) FROM t ORDER BY sum(nextval('ids'))
CREATE FUNCTION max(int[]) RETURNS int[] LANGUAGE sql AS 'SELECT ARRAY[7]'; CREATE FUNCTION rank(int) RETURNS int LANGUAGE sql AS 'SELECT 7'
refused: SELECT max(ARRAY[a]) FROM t
SELECT max(a), pg_catalog.max(ARRAY[a]), public.max(ARRAY[1]), rank(1), rank() OVER () FROM t
CREATE VIEW highest AS SELECT max(a), rank() OVER () FROM t; TABLE highest
CREATE FUNCTION counted() RETURNS bigint LANGUAGE sql SET search_path TO DEFAULT AS 'SELECT count(*) FROM t'; SELECT counted()
-- Names in strings.
CREATE SCHEMA aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa; CREATE TABLE aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa.t (); CREATE SEQUENCE aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa
SELECT nextval('aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaay'), nextval('PUBLIC . IDS') > 0
BEGIN; SELECT set_config('search_path', 'aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaax, public', true) > ''; SELECT count(*) FROM t; ROLLBACK
limited: SELECT nextval('i ds')
limited: SELECT nextval('i"ds"')
-- Options.
INSERT INTO t AS x VALUES (1) ON CONFLICT (id) WHERE x.a > 0 DO NOTHING
CREATE TABLE archive.c (a int GENERATED ALWAYS AS IDENTITY (SEQUENCE NAME z), b int GENERATED ALWAYS AS IDENTITY (OWNED BY archive.t.a))
SELECT pg_get_serial_sequence('archive.c', 'a'), pg_get_serial_sequence('archive.c', 'b'), pg_get_serial_sequence('archive.t', 'a')
ALTER SEQUENCE ids SEQUENCE NAME other
ALTER TABLE archive.c ALTER a SET AS smallint
refused: CREATE UNIQUE INDEX ON t (s bpchar_ops)
SELECT id, count(*) FROM t GROUP BY (1, a + 1) ORDER BY 1
SELECT * FROM t JOIN u USING (id, id)
refused: SELECT (a, id) = (SELECT 30, 1) FROM t
UPDATE u * SET b = 1; DELETE FROM ONLY u x WHERE x.id = 2; TRUNCATE ONLY u, w *
