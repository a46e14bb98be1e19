SELECT regclass('1'::text)
SELECT '1'::text::regclass
SELECT '1'::varchar::regclass
SELECT '-'::text::regclass
SELECT '-'::regclass, '1'::regclass, regclass('1'), '1'::name::regclass, '1'::text::regtype
SELECT to_regclass('1259'), to_regclass('-'), to_regproc('1'), to_regrole('10'), to_regnamespace('11')
SELECT to_regtype('23')
SELECT to_regtype('nosuch'), to_regtype('int'), to_regclass('pg_class'), to_regclass(NULL)
SELECT to_regclass('2026') IS NULL
CREATE TABLE "2026" (n int)
SELECT to_regclass('2026'), '2026'::text::regclass, regclass('2026'::text)
PREPARE by_number AS SELECT $1::regclass
EXECUTE by_number('1259')
SELECT regexp_like('a', 'a', 'qn')
SELECT regexp_like('a', 'a', 'pq')
SELECT regexp_replace('a', 'a', 'b', 'qwg')
SELECT regexp_like('a', 'a', 'qns'), regexp_like('a', '(?qn)a'), regexp_like('a', '(?q)a', 'n'), regexp_like('a', '***=a', 'n')
CREATE FUNCTION s() RETURNS SETOF int LANGUAGE sql AS 'SELECT 1'
ALTER FUNCTION s() STABLE STABLE
ALTER FUNCTION s() STABLE VOLATILE
ALTER FUNCTION s() STRICT CALLED ON NULL INPUT
ALTER FUNCTION s() COST 1 COST 2
ALTER FUNCTION s() LEAKPROOF NOT LEAKPROOF
ALTER FUNCTION s() SECURITY DEFINER EXTERNAL SECURITY INVOKER
ALTER FUNCTION s() COST 1 ROWS 2 PARALLEL SAFE LEAKPROOF STRICT STABLE SECURITY DEFINER
ALTER FUNCTION s() SET search_path = a SET search_path = b RESET search_path
CREATE FUNCTION twice() RETURNS int STABLE IMMUTABLE LANGUAGE sql AS 'SELECT 1'
CREATE TYPE pair AS (a int, b int)
DO 'DECLARE r record := null::pair; BEGIN RAISE NOTICE ''%'', r::pair; END'
DO 'DECLARE r record := null::pair; p pair; BEGIN p := r; RAISE NOTICE ''% % %'', p, p::pair, r::text; END'
DO 'DECLARE r record := (1, 2)::pair; BEGIN RAISE NOTICE ''%'', r::pair; r := (null, null)::pair; RAISE NOTICE ''%'', (r::pair).a; END'
DO 'DECLARE r record; BEGIN FOR i IN 1..2 LOOP r := CASE i WHEN 2 THEN (1, 2)::pair END; RAISE NOTICE ''%'', r::pair; END LOOP; END'
CREATE FUNCTION given(r record) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN r::pair; END'
SELECT given(null::pair), given((1, 2)::pair)
CREATE FUNCTION held() RETURNS pair LANGUAGE plpgsql AS 'DECLARE r record := (1, 2)::pair; BEGIN RETURN r::pair; END'
SELECT held()
