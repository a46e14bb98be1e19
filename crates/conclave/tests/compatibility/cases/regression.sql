-- What PostgreSQL's own regression SQL found, and its relatives.
-- In SQL the numbers of parameters count only the inputs.
CREATE FUNCTION net(a int, OUT x int, b int, OUT y int) LANGUAGE sql AS 'SELECT $1, $2'; SELECT * FROM net(1, 2)
CREATE FUNCTION fee(OUT x int, b int) LANGUAGE sql AS 'SELECT $1'; SELECT fee(7)
CREATE PROCEDURE pay(OUT x int, b int) LANGUAGE sql AS 'SELECT $1'; CALL pay(NULL, 7)
CREATE FUNCTION counted(OUT x int, b int) LANGUAGE plpgsql AS 'BEGIN x := $2; END'; SELECT counted(7)
CREATE FUNCTION listed(a int) RETURNS TABLE (x int) LANGUAGE sql AS 'SELECT $1'; SELECT listed(7)
-- No column or variable hides the row of a relation from its star.
CREATE TABLE price (id int, price int); INSERT INTO price VALUES (1, 5), (2, NULL)
SELECT row_to_json(price.*), to_jsonb(price), (price.*)::text, (price.*).id FROM price ORDER BY id
SELECT count(price.*), count(price), json_agg(price.* ORDER BY id) FROM price
SELECT count(p.*) FROM (VALUES (1, 0), (3, 0)) v (id, p) LEFT JOIN price p USING (id)
CREATE FUNCTION first(p int) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT to_json(p.*) FROM price p WHERE id = 1); END'; SELECT first(3)
CREATE FUNCTION given(id price) RETURNS text LANGUAGE sql AS 'SELECT to_json(id.*)::text FROM price LIMIT 1'; SELECT given(price.*) FROM price ORDER BY 1
SELECT to_json(g.*) FROM generate_series(1, 2) g
-- A set in a branch that is not taken would multiply the rows.
refused: SELECT CASE WHEN id > 1 THEN generate_series(1, 3) ELSE 0 END FROM price
refused: SELECT coalesce(id, generate_series(1, 3)) FROM price
SELECT generate_series(1, 2), coalesce(id, (SELECT generate_series(1, 1))) FROM price ORDER BY 1, 2
-- The catalog knows how far a sequence has come.
CREATE SEQUENCE drawn; CREATE SEQUENCE "Idle"; SELECT nextval('drawn')
SELECT sequencename, last_value FROM pg_sequences ORDER BY 1
SELECT setval('drawn', 50); SELECT sequencename, last_value FROM pg_sequences ORDER BY 1
SET search_path = pg_catalog, public; SELECT current_schema, current_schemas(true), current_schemas(false); RESET search_path
refused: SELECT variance(a) FROM (VALUES (0), (4e-500 - 1e-16383)) v (a)
-- These were accepted.
CREATE FUNCTION f(a int = 1, b int) RETURNS int LANGUAGE sql AS 'SELECT 1'
CREATE FUNCTION f(OUT a int = 1) LANGUAGE sql AS 'SELECT 1'
CREATE FUNCTION f(OUT a int) RETURNS float LANGUAGE sql AS 'SELECT 1'
CREATE PROCEDURE p(a int = 1, OUT b int) LANGUAGE sql AS 'SELECT 1'
CREATE PROCEDURE p(VARIADIC a int[], OUT b int) LANGUAGE sql AS 'SELECT 1'
CREATE FUNCTION f(a int = 1, OUT b int, OUT c int) RETURNS record LANGUAGE sql AS 'SELECT $1, 2'; SELECT f()
SELECT count(*) OVER w FROM price WINDOW w AS (ORDER BY id), w AS (ORDER BY price)
CREATE TABLE child (id int PRIMARY KEY REFERENCES child NOT DEFERRABLE INITIALLY DEFERRED)
-- These were refused by another code.
SELECT localtime(0) = localtime::time(0)
ALTER TABLE price * ADD COLUMN note text
DO $$ BEGIN <<outer>> LOOP LOOP EXIT outer; END LOOP; END LOOP outer; EXCEPTION WHEN exclusion_violation THEN END $$
refused: UPDATE pg_class SET reltuples = 1
refused: INSERT INTO price (id, price.part) VALUES (1, 2)
refused: CREATE USER MAPPING FOR public SERVER s
refused: DROP USER MAPPING IF EXISTS FOR public SERVER s
refused: SELECT string_to_table('a', ',', '')
refused: CREATE TRIGGER t BEFORE UPDATE ON price FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()
refused: CREATE FUNCTION anything() RETURNS record LANGUAGE sql AS 'TABLE price'
SELECT id, price FROM price GROUP BY (id, price) ORDER BY 1
-- In SQL a relation hides a parameter, as a column does.
CREATE FUNCTION shown(p int) RETURNS text LANGUAGE sql AS 'SELECT to_json(p)::text FROM price p WHERE id = 1'; SELECT shown(3)
-- The user's form of a built-in function competes with it, and a schema leaves no choice.
CREATE FUNCTION round(float8, int) RETURNS numeric LANGUAGE sql AS 'SELECT round($1::numeric, $2) + 100'
CREATE FUNCTION lower(varchar) RETURNS text LANGUAGE sql AS $$ SELECT 'mine' $$; CREATE FUNCTION abs(text) RETURNS text LANGUAGE sql AS $$ SELECT 'mine' $$
CREATE FUNCTION concat(text, text) RETURNS text LANGUAGE sql AS $$ SELECT 'mine' $$
SELECT round(1.25, 1), round(1.25::float8, 1), round(1, 1), round(1::real, 1), public.round(1.25, 1), pg_catalog.round(1, 1)
SELECT lower('A'), lower('A'::varchar), lower('A'::text), public.lower('A'), abs('1'), abs(-1), concat('a', 'b'), concat('a', 1), concat('a')
CREATE VIEW rounded AS SELECT round(1.25, 1) AS a, round(1, 1) AS b, lower('A') AS c, public.lower('A') AS d, concat('a', 1) AS e; TABLE rounded
CREATE TABLE usual (a numeric DEFAULT round(1.25, 1), b numeric DEFAULT round(1, 1), c text DEFAULT lower('A')); INSERT INTO usual DEFAULT VALUES RETURNING *
-- An inner join shows the side of USING that needs no conversion.
SELECT a, b FROM (SELECT 1::numeric(5, 2) AS a, 2 AS b) p JOIN (SELECT 1.0 AS a, 2.0 AS b) q USING (a, b)
-- So do those of the functions that give sets or look at the catalog.
CREATE FUNCTION quote_ident(varchar) RETURNS text LANGUAGE sql AS $$ SELECT 'mine' $$
CREATE FUNCTION generate_series(float8, float8) RETURNS SETOF int LANGUAGE sql AS 'SELECT 9'
SELECT quote_ident('a'), quote_ident('a'::text), quote_ident('a'::varchar), generate_series(1, 2), (SELECT generate_series(1::real, 2))
SELECT to_json(absent.*) FROM price
-- A label reaches a record that an inner one hides.
CREATE FUNCTION hidden() RETURNS text LANGUAGE plpgsql AS $$ <<up>> DECLARE r record; p price := (1, 5, ''); BEGIN SELECT 1 AS n INTO r;
DECLARE r record; p price := (2, 6, ''); BEGIN SELECT 2 AS n INTO r; RETURN concat(up.r.n, r.n, up.p.price, p.price); END; END $$
SELECT hidden(), public.price.id FROM price ORDER BY public.price.id
-- So does a schema, for a table.
CREATE SCHEMA archive; CREATE TABLE archive.price (id int); INSERT INTO archive.price VALUES (1), (7); CREATE VIEW archive.rounded AS SELECT 3 AS a
DELETE FROM archive.price WHERE EXISTS (SELECT FROM public.price WHERE public.price.id = archive.price.id) RETURNING archive.price.id
SELECT (SELECT archive.price.id FROM price LIMIT 1), (SELECT archive.price.id FROM (SELECT 0 AS id) price) FROM archive.price
SELECT (SELECT archive.rounded.a + public.rounded.a FROM rounded) FROM archive.rounded
SELECT archive.price.* FROM archive.price
refused: SELECT (SELECT archive.price.* FROM (SELECT 0) price) FROM archive.price
