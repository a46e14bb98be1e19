-- A text that is made from a name keeps its collation, under which only the letters of ASCII have a case.
CREATE TABLE t (id int PRIMARY KEY, n name, s text); INSERT INTO t VALUES (1, 'aéÉ', 'bé'), (2, 'é', 'É')
SELECT upper(n), upper(n::text), upper(s), upper(s || n), upper('é'::name::text), upper('é'::name || 'é'), upper(s || length(n)) FROM t ORDER BY id
SELECT upper(x), upper(y), x ILIKE 'É' FROM (SELECT id, n::text AS x, s AS y FROM t ORDER BY n::text, id) q ORDER BY id
WITH q AS MATERIALIZED (SELECT id, n::varchar(9) AS x, s FROM t) SELECT upper(x), upper(s) FROM q ORDER BY id
SELECT upper((SELECT n::text FROM t WHERE id = 2)), upper((SELECT s FROM t WHERE n = 'aéÉ')), upper((ARRAY(SELECT n::text FROM t ORDER BY id))[2])
SELECT upper(max(n::text)), upper(string_agg(s, n ORDER BY id)), upper(string_agg(s, ',' ORDER BY n)), upper((array_agg(n::text ORDER BY id))[1]) FROM t
SELECT upper(lag(n::text) OVER w), upper(lag(s) OVER w) FROM t WINDOW w AS (ORDER BY n) ORDER BY id
SELECT upper(coalesce(s, n)), upper(CASE WHEN n > 'a' THEN s END), upper(CASE WHEN id > 0 THEN s ELSE n END), upper(greatest(s, n)), upper(nullif(s, n::text)) FROM t ORDER BY id
SELECT upper(n || 'é') FROM t GROUP BY n || 'é' ORDER BY 1
SELECT upper(x) FROM (SELECT s FROM t UNION SELECT n::text FROM t) q (x) ORDER BY 1
SELECT upper(a), upper(b) FROM (VALUES ('é', 'é'), ('x'::name::text, 'x')) v (a, b) ORDER BY 1
WITH RECURSIVE r (x, i) AS (SELECT n::text, 1 FROM t UNION ALL SELECT x || 'é', 2 FROM r WHERE i = 1) SELECT upper(x) FROM r ORDER BY 1
SELECT upper(x) FROM t, unnest(ARRAY[s, n::text]) x ORDER BY 1
SELECT upper(x) FROM t, concat(s, n) x ORDER BY 1
SELECT 'É' ILIKE ANY (SELECT n::text FROM t), 'é' ILIKE ANY (SELECT s FROM t), 'É' ILIKE ANY (ARRAY['é'::name::text])
WITH u AS (UPDATE t SET s = s RETURNING n::text AS x, s) SELECT upper(x), upper(s) FROM u ORDER BY 1
CREATE VIEW v AS SELECT id, n::text AS x, s FROM t; SELECT upper(x), upper(s) FROM v ORDER BY id
SELECT upper(quote_ident(n)), upper(format('%s%s', n, s)), upper(to_jsonb(n) #>> '{}') FROM t ORDER BY id
COMMENT ON TABLE t IS 'é'; SELECT upper(description), upper(obj_description(objoid)) FROM pg_description WHERE objoid = 't'::regclass
-- A routine's variables have the collation of the arguments of its call.
CREATE FUNCTION plain(a text) RETURNS text LANGUAGE sql AS 'SELECT upper(a) || upper($1) || upper(''é'')'
CREATE FUNCTION mixed(a text, b text DEFAULT current_user) RETURNS text LANGUAGE plpgsql AS $$ DECLARE c text := 'é'; BEGIN RETURN concat(upper(a), plain('é'), upper(c), plain(c), initcap(c), c ILIKE 'É'); END $$
CREATE FUNCTION each(a text) RETURNS SETOF text LANGUAGE sql AS 'SELECT lower(a) || ''é'''
SELECT plain(n), plain(s), mixed(s), mixed(s, n), upper(plain(n)), upper(plain(s)) FROM t ORDER BY id
SELECT upper(a), upper(b) FROM t, each(n) a, each(s) b ORDER BY id
CREATE PROCEDURE shout(a name, INOUT b text) LANGUAGE plpgsql AS 'BEGIN b := upper(b); END'
CALL shout('a', 'é')
DO $$ DECLARE c text := 'é'::name; BEGIN ASSERT upper(c) = 'É'; END $$
-- A stored column and a record's field keep it too.
CREATE TABLE kept AS SELECT id, n::text AS x, n::varchar(3) AS y, n::char(3) AS z, ARRAY[n::text] AS a, s, n::text COLLATE "default" AS d FROM t
INSERT INTO kept VALUES (3, 'ü', 'ü', 'ü', '{ü}', 'ü', 'ü'); ALTER TABLE kept ADD g text GENERATED ALWAYS AS (upper(x)) STORED
SELECT x, y, z, upper(x), upper(y), upper(z), upper(a[1]), upper(s), upper(d), g, upper((k).x), x ILIKE 'Ü' FROM kept k ORDER BY id
INSERT INTO kept (y) VALUES ('long')
SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'kept'::regclass AND attnum > 0 ORDER BY attnum
CREATE TABLE alike (LIKE kept); INSERT INTO alike TABLE kept; CREATE UNIQUE INDEX ON alike (upper(x)); INSERT INTO alike (x) VALUES ('Ü')
ALTER TABLE alike ALTER x TYPE text
ALTER TABLE alike ALTER y TYPE varchar; SELECT upper(x), upper(y) FROM alike ORDER BY id
CREATE FUNCTION of_row(k kept) RETURNS text LANGUAGE plpgsql AS $$ DECLARE x kept.x%TYPE := 'é'; BEGIN RETURN upper(k.x) || upper(k.s) || upper(x); END $$
SELECT of_row(k) FROM kept k ORDER BY id
CREATE FUNCTION fields(a text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN SELECT n::text AS x, s, a AS b INTO r FROM t WHERE id = 1; RETURN upper(r.x) || upper(r.s) || upper(r.b); END $$
SELECT fields('é'), fields('é'::name)
CREATE FUNCTION store(a text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'DROP TABLE IF EXISTS stored'; CREATE TABLE stored AS SELECT a AS b; END $$
SELECT store('é'); SELECT upper(b) FROM stored; SELECT store('é'::name); SELECT upper(b) FROM stored
-- One that is named overrules it, as far as the next column, subquery or call.
SELECT upper(n::text COLLATE "default"), upper(n || s COLLATE "default"), upper(n || 'é' COLLATE "default"), plain(n::text COLLATE "default"), n::text ILIKE 'É' COLLATE "default" FROM t ORDER BY id
SELECT upper(x), upper(x || n), upper((SELECT s COLLATE "default") || n) FROM (SELECT id, n, s, n::text COLLATE "default" AS x FROM t) q ORDER BY id
SELECT 1 COLLATE "C"
refused: SELECT upper(n COLLATE "default") FROM t
-- A domain keeps it as well.
CREATE DOMAIN word AS text CHECK (upper(VALUE) <> 'Ö'); CREATE VIEW words AS SELECT id, n::text::word AS x FROM t
DO $$ DECLARE r record; BEGIN SELECT x INTO r FROM words WHERE id = 2; ASSERT upper(r.x) = 'é' AND pg_typeof(r.x)::text = 'word'; END $$
CREATE TABLE made AS TABLE words; CREATE TABLE liked (LIKE words); INSERT INTO liked TABLE made; SELECT upper(x), upper((l).x), pg_typeof(x) FROM liked l ORDER BY id
INSERT INTO made VALUES (3, 'ö')
ALTER DOMAIN word ADD CHECK (VALUE <> 'é')
DROP DOMAIN word
ALTER TABLE made ALTER x TYPE word; SELECT upper(x) FROM made ORDER BY id
-- The catalog shows it, and a column may name it, also after a default.
SELECT attname, attcollation, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid IN ('t'::regclass, 'kept'::regclass, 'liked'::regclass) AND attnum > 0 ORDER BY 1, 2, 3
SELECT column_name, collation_schema, collation_name FROM information_schema.columns WHERE table_name IN ('t', 'kept') ORDER BY 1, 2, 3
CREATE TABLE named (a text COLLATE "C", b varchar(2) DEFAULT 'é' || 'é' COLLATE pg_catalog."C", c text DEFAULT ('é' COLLATE "C"), d word DEFAULT 'é' COLLATE "C" NOT NULL, e text DEFAULT CASE WHEN true THEN 'é' COLLATE "C" END)
INSERT INTO named (a) VALUES ('é'); ALTER TABLE named ADD f char(2) DEFAULT 'é' COLLATE "C"; SELECT upper(a), upper(b), upper(c), upper(d), upper(e), upper(f) FROM named
CREATE TABLE wrong (n int COLLATE "C")
CREATE TABLE wrong (s text COLLATE "C" COLLATE "C")
refused: CREATE TABLE wrong (n name COLLATE "default")
refused: CREATE DOMAIN wrong AS name COLLATE "default"
refused: CREATE DOMAIN wrong AS text DEFAULT 'é' COLLATE "C"
