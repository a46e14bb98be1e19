CREATE TABLE step (n int PRIMARY KEY, note text); CREATE SEQUENCE draws; CREATE TYPE span AS (low int, high int)
INSERT INTO step SELECT n, 'n' || n FROM generate_series(1, 30) n
CREATE FUNCTION doubled(int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE n ALIAS FOR $1; BEGIN n := 2 * n; RETURN $1; END $$
SELECT doubled(2)
DO $$ DECLARE s span; BEGIN SELECT 3 INTO s.high; RAISE NOTICE '%', s; END $$
-- A bound cursor has the names of its declaration, and the values of its opening.
DO $$ DECLARE low int := 1; walk CURSOR (high int) FOR SELECT * FROM step WHERE n BETWEEN low AND high ORDER BY n; r record; k int; c int;
BEGIN low := 2; DECLARE low int := 9; high int := 4; BEGIN OPEN walk(high); END; low := 20;
UPDATE step SET note = 'changed' WHERE n = 3;
FETCH walk INTO r; RAISE NOTICE '% %', r, doubled(r.n); FETCH NEXT FROM walk INTO r; RAISE NOTICE '%', r.note; MOVE walk;
k := 5; FETCH walk INTO k; GET DIAGNOSTICS c = ROW_COUNT; RAISE NOTICE '% % %', k, found, c; CLOSE walk;
FOR x IN walk(22) LOOP CONTINUE WHEN x.n = 21; RAISE NOTICE '%', x; END LOOP; RAISE NOTICE '%', found; END $$
DO $$ DECLARE c CURSOR FOR SELECT 1; BEGIN OPEN c; OPEN c; END $$
DO $$ DECLARE c CURSOR FOR SELECT 1; n int; BEGIN OPEN c; CLOSE c; FETCH c INTO n; END $$
DO $$ DECLARE c CURSOR FOR SELECT 1; BEGIN BEGIN OPEN c; PERFORM 1 / 0; EXCEPTION WHEN OTHERS THEN NULL; END; OPEN c; END $$
refused: DO $$ DECLARE c refcursor; BEGIN OPEN c FOR SELECT 1; RAISE NOTICE '%', c; END $$
-- It reads no further than it is asked to.
DO $$ DECLARE c refcursor; k int; BEGIN OPEN c FOR SELECT nextval('draws') FROM step; FETCH c INTO k; FETCH c INTO k; CLOSE c;
OPEN c FOR EXECUTE 'SELECT 6 / ($1 - g) FROM generate_series(1, 5) g' USING 3; FETCH c INTO k; FETCH c INTO k; RAISE NOTICE '% %', k, nextval('draws'); END $$
DO $$ DECLARE r record; a int := 1; b text; BEGIN
FOR r IN EXECUTE 'SELECT * FROM step WHERE n < $1 ORDER BY n' USING 3 LOOP RAISE NOTICE '%', r.n + r.n; UPDATE step SET note = r.note || '!' WHERE n = r.n; END LOOP;
RAISE NOTICE '%', r; FOR a, b IN EXECUTE 'SELECT * FROM step WHERE false' LOOP END LOOP; RAISE NOTICE '% %', a, found;
EXECUTE 'SELECT 1.5 AS x' INTO r; RAISE NOTICE '%', r.x * 2; END $$
-- Transaction control.
TRUNCATE step
DO $$ BEGIN INSERT INTO step VALUES (1); COMMIT; INSERT INTO step VALUES (2); ROLLBACK; INSERT INTO step VALUES (3); COMMIT; INSERT INTO step VALUES (4), (1); END $$
CREATE PROCEDURE batches(INOUT total int) LANGUAGE plpgsql AS $$ DECLARE r record; k int; BEGIN
FOR r IN SELECT n, nextval('draws') AS d FROM step ORDER BY n LOOP FOR k IN EXECUTE 'VALUES (10), (20)' LOOP
INSERT INTO step VALUES (r.n + k, r.d || ' ' || nextval('draws')); total := total + 1; IF k = 10 THEN COMMIT; ELSE ROLLBACK; END IF; END LOOP; END LOOP; END $$
CALL batches(100)
SELECT * FROM step ORDER BY n
SELECT 1; DO $$ BEGIN COMMIT; END $$
DO $$ BEGIN COMMIT; EXCEPTION WHEN division_by_zero THEN NULL; END $$
DO $$ BEGIN PERFORM 1 / 0; EXCEPTION WHEN division_by_zero THEN INSERT INTO step VALUES (50); COMMIT; RAISE; END $$
CREATE FUNCTION commits() RETURNS int LANGUAGE plpgsql AS $$ BEGIN COMMIT; RETURN 1; END $$
SELECT commits()
DO $$ BEGIN SET LOCAL timezone = 'Asia/Tokyo'; SET application_name = 'kept'; CREATE TABLE made (n int); COMMIT; DROP TABLE made; ROLLBACK;
INSERT INTO made VALUES (1); RAISE NOTICE '% %', current_setting('timezone') = 'Asia/Tokyo', current_setting('application_name'); END $$
CREATE TABLE child (n int REFERENCES step DEFERRABLE INITIALLY DEFERRED)
DO $$ BEGIN INSERT INTO child VALUES (1); COMMIT; INSERT INTO child VALUES (99); COMMIT; INSERT INTO child VALUES (3); END $$
SELECT (SELECT array_agg(n) FROM child), (SELECT count(*) FROM made), (SELECT max(n) FROM step)
refused: DO $$ BEGIN DO 'BEGIN COMMIT; END'; END $$
-- A loop over a bound cursor opens that very one, and closes it on each way out.
CREATE TABLE legs (id int PRIMARY KEY); INSERT INTO legs VALUES (1), (2), (3), (4)
DO $$ DECLARE c CURSOR FOR SELECT id FROM legs ORDER BY id; n int; BEGIN FOR r IN c LOOP FETCH c INTO n; RAISE NOTICE 'said % %', r.id, n; END LOOP; END $$
DO $$ DECLARE c CURSOR FOR SELECT id FROM legs; BEGIN OPEN c; FOR r IN c LOOP END LOOP; END $$
DO $$ DECLARE c CURSOR FOR SELECT id FROM legs; BEGIN FOR r IN c LOOP CLOSE c; END LOOP; END $$
DO $$ DECLARE c CURSOR FOR SELECT id FROM legs ORDER BY id; BEGIN
<<turns>> FOR i IN 1..3 LOOP FOR r IN c LOOP CONTINUE turns WHEN i = 1; EXIT WHEN i = 2; EXIT turns; END LOOP; END LOOP;
BEGIN FOR r IN c LOOP RAISE 'stop'; END LOOP; EXCEPTION WHEN OTHERS THEN NULL; END; OPEN c; END $$
refused: DO $$ DECLARE c refcursor; BEGIN OPEN c FOR DELETE FROM legs RETURNING id; CLOSE c; EXCEPTION WHEN OTHERS THEN NULL; END $$
refused: DO $$ DECLARE c refcursor; BEGIN OPEN c FOR EXECUTE 'WITH d AS (DELETE FROM legs) SELECT 1'; CLOSE c; END $$
DO $$ DECLARE r record; BEGIN FOR r IN UPDATE legs SET id = id + 10 RETURNING id LOOP COMMIT; END LOOP; END $$
DO $$ DECLARE r record; BEGIN FOR r IN EXECUTE 'DELETE FROM legs RETURNING id' LOOP COMMIT; END LOOP; END $$
DO $$ DECLARE r record; BEGIN FOR r IN DELETE FROM legs WHERE id = 4 RETURNING id LOOP END LOOP; COMMIT; END $$
SELECT * FROM legs ORDER BY id
-- A cursor does not go on after an error.
DO $$ DECLARE c CURSOR FOR SELECT 12 / (id - 2) FROM legs ORDER BY id; x int; BEGIN OPEN c;
LOOP BEGIN FETCH c INTO x; EXIT WHEN NOT found; EXCEPTION WHEN division_by_zero THEN NULL; END; END LOOP; END $$
