-- A cursor that locks passes over the rows that its own transaction has since changed.
CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT g, 10 - g FROM generate_series(1, 6) g
CREATE TABLE bare (id int); INSERT INTO bare VALUES (1), (2), (3)
BEGIN; DECLARE c CURSOR FOR SELECT * FROM t FOR UPDATE; FETCH c
UPDATE t SET n = 0 WHERE id <= 2; DELETE FROM t WHERE id = 3; UPDATE t SET n = n WHERE id = 4; INSERT INTO t VALUES (7, 7)
SAVEPOINT s; DELETE FROM t WHERE id = 5; ROLLBACK TO s
FETCH ALL c; ROLLBACK
BEGIN; UPDATE t SET n = n WHERE id = 4; DECLARE c CURSOR FOR SELECT id FROM t ORDER BY n LIMIT 3 FOR SHARE; FETCH c
DELETE FROM t WHERE id = 5
FETCH ALL c; ROLLBACK
BEGIN; DECLARE c CURSOR FOR SELECT t.n, bare.id FROM t JOIN bare USING (id) ORDER BY 1 FOR UPDATE OF bare; DECLARE d CURSOR FOR SELECT * FROM (SELECT n FROM t WHERE id < 4 ORDER BY n FOR UPDATE) s
UPDATE t SET n = 0 WHERE id = 1; DELETE FROM bare WHERE id = 2
FETCH ALL c; FETCH ALL d; ROLLBACK
BEGIN; DECLARE c CURSOR FOR SELECT id FROM t LEFT JOIN bare USING (id) ORDER BY id FOR SHARE OF t; DECLARE d CURSOR FOR SELECT n FROM t WHERE id = 2 FOR UPDATE
DELETE FROM bare; DELETE FROM t WHERE id = 2
FETCH ALL c; FETCH ALL d; ROLLBACK
-- So does a query whose own function has changed them.
CREATE FUNCTION drop_next(of int) RETURNS int LANGUAGE sql AS 'DELETE FROM t WHERE id = of + 1 AND of % 2 = 1 RETURNING id'
BEGIN; SELECT id, drop_next(id) FROM t ORDER BY id FOR UPDATE; ROLLBACK
-- A cursor does not see what the functions of another one do.
CREATE FUNCTION run(command text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN EXECUTE command; RETURN 0; END $$
CREATE FUNCTION total() RETURNS bigint STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM t WHERE n = 9); END $$
BEGIN; DECLARE c CURSOR FOR SELECT total() FROM generate_series(1, 2); DECLARE d CURSOR FOR SELECT run('UPDATE t SET n = 9; CREATE INDEX ON t (n)'); FETCH c
FETCH d
FETCH c; ROLLBACK
-- One with volatile and stable functions outlives changes to what it does not use.
BEGIN; DECLARE c CURSOR FOR SELECT id, total(), random() < 2 FROM t; FETCH c
CREATE TEMP TABLE other (n int); UPDATE t SET n = 9
FETCH 2 c
CREATE INDEX ON t (n); FETCH c
ROLLBACK
-- A held cursor calls a function that writes only for the rows that are fetched, or at the commit.
BEGIN; DECLARE c CURSOR WITH HOLD FOR SELECT drop_next(id) FROM t; FETCH c
CLOSE c; COMMIT; SELECT count(*) FROM t
BEGIN; DECLARE c CURSOR WITH HOLD FOR SELECT id, drop_next(id) FROM t; FETCH c; SELECT count(*) FROM t
COMMIT; SELECT count(*) FROM t
FETCH ALL c; CLOSE c
BEGIN; DELETE FROM t; DECLARE c CURSOR WITH HOLD FOR SELECT run('SELECT 1 / 0')
COMMIT
SELECT count(*) FROM t
FETCH c
DECLARE c CURSOR WITH HOLD FOR SELECT run('SELECT 1')
FETCH c; CLOSE c
-- A function sees how far its caller has come, whichever path leads it to the table.
CREATE SCHEMA hidden; CREATE TABLE hidden.w (n bigint); CREATE TABLE w (n bigint)
CREATE FUNCTION peek() RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE n bigint; BEGIN SET LOCAL search_path = hidden; SELECT count(*) INTO n FROM w; SET LOCAL search_path = public; RETURN n; END $$
INSERT INTO hidden.w SELECT peek() FROM generate_series(1, 3) RETURNING n
CREATE ROLE clerk; CREATE SCHEMA clerk; CREATE TABLE clerk.w (n bigint); GRANT USAGE ON SCHEMA clerk TO clerk; GRANT ALL ON w TO clerk
CREATE FUNCTION counted() RETURNS bigint SECURITY DEFINER LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM w); END $$
GRANT EXECUTE ON FUNCTION counted TO clerk; RESET search_path
SET ROLE clerk
INSERT INTO public.w SELECT counted() FROM generate_series(1, 3) RETURNING n
RESET ROLE
-- A lock reaches into views and subqueries.
CREATE VIEW v AS TABLE bare
BEGIN; DECLARE c CURSOR FOR SELECT * FROM v FOR UPDATE; DECLARE d CURSOR FOR SELECT * FROM (TABLE bare) s FOR SHARE; DELETE FROM bare WHERE id = 1; FETCH ALL c; FETCH ALL d; ROLLBACK
SELECT * FROM (SELECT count(*) FROM bare) s FOR UPDATE
SELECT * FROM (SELECT count(*) FROM bare) s, (VALUES (1)) x (id) JOIN v USING (id) FOR UPDATE OF v
-- A cursor asks the session as each row is fetched.
CREATE SEQUENCE s; SELECT nextval('s')
BEGIN; DECLARE c CURSOR FOR SELECT currval('s'), current_setting('timezone') FROM bare; FETCH c; INSERT INTO w VALUES (nextval('s')); SET timezone = 'Asia/Tokyo'; FETCH c; ROLLBACK
CREATE FUNCTION zone() RETURNS text STABLE LANGUAGE sql AS $$ SELECT current_setting('timezone') $$; CREATE FUNCTION drawn() RETURNS bigint STABLE LANGUAGE sql AS $$ SELECT nextval('s') $$
BEGIN; DECLARE c CURSOR FOR SELECT zone() FROM bare; DECLARE d CURSOR FOR SELECT drawn() FROM bare; FETCH d; INSERT INTO w VALUES (nextval('s')) RETURNING n; SET timezone = 'Asia/Tokyo'; FETCH c; FETCH d; ROLLBACK
BEGIN; DECLARE c CURSOR FOR SELECT id FROM bare; INSERT INTO w VALUES (0); SET timezone = 'Asia/Tokyo'; FETCH c; ROLLBACK
BEGIN; DECLARE c CURSOR FOR SELECT to_timestamp(id * 80000)::date FROM bare; INSERT INTO w VALUES (0); FETCH c
refused: SET timezone = 'Asia/Tokyo'; FETCH c
ROLLBACK
