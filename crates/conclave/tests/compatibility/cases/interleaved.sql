-- A change in WITH goes as far as its reader, and finishes after the main statement.
CREATE TABLE t (n int PRIMARY KEY); CREATE TABLE u (n int, seen bigint); CREATE TABLE log (at serial, what text)
CREATE FUNCTION so_far() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM t'
CREATE FUNCTION copied() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM u'
CREATE FUNCTION note(what text) RETURNS int LANGUAGE sql AS 'INSERT INTO log (what) VALUES (what) RETURNING 0'
CREATE VIEW noted AS SELECT string_agg(what, ' ' ORDER BY at) FROM log
WITH i AS (INSERT INTO t VALUES (1), (2), (3) RETURNING n) SELECT n, so_far() FROM i
WITH i AS (INSERT INTO t VALUES (4), (5), (6) RETURNING n) SELECT n, so_far() FROM i LIMIT 1
WITH i AS (INSERT INTO t VALUES (7), (8) RETURNING n) SELECT so_far(), (SELECT count(*) FROM i), so_far()
WITH i AS (INSERT INTO t VALUES (9), (10) RETURNING n) SELECT n, so_far() FROM i UNION ALL SELECT n, so_far() FROM i
WITH d AS (DELETE FROM t WHERE n > 6 RETURNING n) INSERT INTO u SELECT n, so_far() FROM d RETURNING *
WITH d AS (DELETE FROM t WHERE n > 3 RETURNING n, copied()) INSERT INTO u TABLE d RETURNING *
WITH d AS (DELETE FROM t RETURNING n), i AS (INSERT INTO u SELECT n, so_far() FROM d RETURNING *) SELECT *, copied() FROM i
WITH i AS (INSERT INTO t VALUES (1), (2) RETURNING note('i' || n), n) SELECT note('s' || n) FROM i
WITH a AS (INSERT INTO t VALUES (3), (4) RETURNING note('a' || n)), b AS (INSERT INTO u VALUES (5), (6) RETURNING note('b' || n)) SELECT note('main') FROM a LIMIT 1
TABLE noted; TRUNCATE log
WITH i AS (INSERT INTO t VALUES (5), (1) RETURNING n) SELECT so_far() FROM i LIMIT 1
DO $$ DECLARE x int; BEGIN WITH i AS (INSERT INTO t VALUES (5), (6) RETURNING n) SELECT note('into' || n) INTO x FROM i; END $$
TABLE noted; TRUNCATE log
-- A unique key can tell.
WITH d AS (DELETE FROM t RETURNING n) INSERT INTO t SELECT n + 1 FROM d
WITH d AS (DELETE FROM t RETURNING n) INSERT INTO t SELECT n - 1 FROM d RETURNING n
WITH d AS (DELETE FROM t RETURNING n) INSERT INTO t SELECT n + 1 FROM d ON CONFLICT DO NOTHING RETURNING n
WITH d AS (DELETE FROM t RETURNING n) INSERT INTO t SELECT g FROM generate_series(1, 6) g WHERE (SELECT count(*) FROM d) > 0
WITH d AS (DELETE FROM t WHERE n = 2 RETURNING n) INSERT INTO t SELECT 2 WHERE true OR EXISTS (TABLE d) ON CONFLICT DO NOTHING
SELECT n FROM t ORDER BY n
-- So can a lock, which passes over changed rows.
BEGIN; WITH d AS (DELETE FROM t RETURNING n), i AS (INSERT INTO u TABLE d) SELECT n FROM t ORDER BY n FOR UPDATE; ROLLBACK
-- So can a sequence.
CREATE SEQUENCE ids; CREATE TABLE head (id bigint DEFAULT nextval('ids'), n int); CREATE TABLE line (id bigint DEFAULT nextval('ids'), head bigint)
WITH h AS (INSERT INTO head (n) VALUES (1), (2), (3) RETURNING id) INSERT INTO line (head) SELECT id FROM h RETURNING *
WITH h AS (INSERT INTO head (n) VALUES (1), (2), (3) RETURNING id) SELECT id, currval('ids'), lastval() FROM h
-- And triggers, of which those that come afterwards fire in the order of the rows' changes.
CREATE FUNCTION told() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM note(concat_ws(':', TG_NAME, coalesce(NEW.n, OLD.n), so_far())); RETURN coalesce(NEW, OLD); END $$
CREATE TRIGGER t_after AFTER DELETE ON t FOR EACH ROW EXECUTE FUNCTION told(); CREATE TRIGGER u_after AFTER INSERT ON u FOR EACH ROW EXECUTE FUNCTION told()
WITH d AS (DELETE FROM t WHERE n > 4 RETURNING n) INSERT INTO u TABLE d
TABLE noted; TRUNCATE log
CREATE TRIGGER u_before BEFORE INSERT ON u FOR EACH ROW EXECUTE FUNCTION told(); CREATE TRIGGER u_begins BEFORE INSERT ON u EXECUTE FUNCTION told(); CREATE TRIGGER u_ends AFTER INSERT ON u EXECUTE FUNCTION told()
CREATE TRIGGER t_begins BEFORE DELETE ON t EXECUTE FUNCTION told(); CREATE TRIGGER t_ends AFTER DELETE ON t EXECUTE FUNCTION told()
WITH d AS (DELETE FROM t RETURNING n), other AS (INSERT INTO u VALUES (99)) INSERT INTO u TABLE d
TABLE noted; TRUNCATE log
-- Foreign keys are checked when all parts have ended.
CREATE TABLE child (n int REFERENCES t)
WITH c AS (INSERT INTO child VALUES (1), (2) RETURNING n) INSERT INTO t SELECT n + so_far() * 0 FROM c
WITH c AS (INSERT INTO child VALUES (3), (4) RETURNING n) INSERT INTO t SELECT n + so_far() * 0 FROM c LIMIT 1
-- A row that no reader gets to raises no error.
WITH x AS MATERIALIZED (SELECT 1 / (3 - g) AS q FROM generate_series(1, 5) g) SELECT EXISTS (TABLE x)
WITH x AS (SELECT 1 / (2 - n) AS q FROM t) SELECT (SELECT q FROM x LIMIT 1), EXISTS (SELECT FROM x WHERE q = 1)
WITH x AS (SELECT 1 / (2 - n) AS q FROM t) SELECT EXISTS (TABLE x), (SELECT sum(q) FROM x)
BEGIN; DECLARE c CURSOR FOR WITH x AS MATERIALIZED (SELECT 1 / (2 - n) FROM t) TABLE x; FETCH c
FETCH c
ROLLBACK
-- The keys that refer to a row act in the order in which they were made, and before that row's triggers.
CREATE TABLE parent (n int PRIMARY KEY); CREATE TABLE older (n int PRIMARY KEY REFERENCES parent ON DELETE CASCADE); CREATE TABLE newer (n int REFERENCES parent ON DELETE SET NULL, o int REFERENCES older ON DELETE CASCADE)
CREATE FUNCTION counting() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM note(concat_ws(':', TG_TABLE_NAME, TG_OP, OLD.n, (SELECT count(*) FROM older))); RETURN OLD; END $$
CREATE TRIGGER t AFTER DELETE ON parent FOR EACH ROW EXECUTE FUNCTION counting(); CREATE TRIGGER t AFTER DELETE ON older FOR EACH ROW EXECUTE FUNCTION counting(); CREATE TRIGGER t AFTER DELETE OR UPDATE ON newer FOR EACH ROW EXECUTE FUNCTION counting()
CREATE TRIGGER s AFTER DELETE ON older EXECUTE FUNCTION counting(); CREATE TRIGGER s AFTER DELETE ON parent EXECUTE FUNCTION counting()
INSERT INTO parent VALUES (1), (2); INSERT INTO older VALUES (1), (2); INSERT INTO newer VALUES (1, 1), (2, 2)
DELETE FROM parent; TABLE noted
CREATE FUNCTION adopt() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO parent VALUES (NEW.n + 1); DELETE FROM older WHERE n = 99; RETURN NULL; END $$
CREATE TRIGGER u AFTER INSERT ON older FOR EACH ROW WHEN (NEW.n < 99) EXECUTE FUNCTION adopt(); INSERT INTO parent VALUES (1)
INSERT INTO older VALUES (1), (2), (99); TABLE older
INSERT INTO older VALUES (3), (50)
-- A cascade follows a change that equality cannot see.
CREATE TABLE rate (k numeric PRIMARY KEY, f float8 UNIQUE); CREATE TABLE rated (k numeric REFERENCES rate ON UPDATE CASCADE, f float8 REFERENCES rate (f) ON UPDATE CASCADE, plain numeric REFERENCES rate)
INSERT INTO rate VALUES (1.0, 0); INSERT INTO rated VALUES (1.0, 0, 1.0)
UPDATE rate SET k = 1.00, f = '-0'; TABLE rated
-- A row has been changed even if it was given the values that it had. PostgreSQL passes over the second change.
CREATE TABLE due (n int PRIMARY KEY, state text); INSERT INTO due VALUES (1, 'open'), (2, 'kept')
refused: WITH d AS (DELETE FROM due) UPDATE due SET state = 'kept' WHERE n = 2
refused: WITH u AS (UPDATE due SET state = state RETURNING n) UPDATE due SET state = 'paid' WHERE n IN (TABLE u)
refused: WITH u AS (UPDATE due SET state = state RETURNING n) INSERT INTO due SELECT n, 'paid' FROM u ON CONFLICT (n) DO UPDATE SET state = excluded.state
CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE due SET state = state; RETURN OLD; END $$
CREATE TRIGGER touch BEFORE DELETE ON due FOR EACH ROW EXECUTE FUNCTION touch()
refused: DELETE FROM due
TABLE due; DROP TRIGGER touch ON due
BEGIN; UPDATE due SET state = state; WITH u AS (UPDATE due SET state = state WHERE n = 1) DELETE FROM due WHERE n = 2; TABLE due; ROLLBACK
-- A lock comes after the values of its row, which may ask for the change.
BEGIN; WITH d AS (DELETE FROM due RETURNING n) SELECT n, (SELECT count(*) FROM d) FROM due FOR UPDATE; ROLLBACK
-- A routine may ask the session, however deep it lies.
CREATE FUNCTION last_id() RETURNS bigint LANGUAGE sql STABLE AS $$ SELECT currval('ids') $$; CREATE FUNCTION latest() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT last_id()'
WITH h AS (INSERT INTO head (n) VALUES (1), (2), (3) RETURNING id) SELECT id, latest() FROM h
WITH h AS (INSERT INTO head (n) VALUES (1), (2), (3) RETURNING id) SELECT id, currval('ids'::regclass) FROM h
WITH h AS (INSERT INTO head (n) VALUES (1), (2), (3) RETURNING id) SELECT id, currval('ids') FROM h
WITH h AS (INSERT INTO head (n) VALUES (1), (2), (3) RETURNING set_config('my.n', n::text, true)) SELECT current_setting('my.n') FROM h
-- So may the RETURNING of a plain change, before the next row is worked out.
INSERT INTO head (n) VALUES (1), (2), (3) RETURNING id, currval('ids'), lastval()
INSERT INTO head (n) SELECT generate_series(1, 3) RETURNING id, latest()
INSERT INTO head (n) SELECT generate_series(1, 3) RETURNING id, nextval('ids')
INSERT INTO due SELECT g, set_config('my.n', g::text, true) FROM generate_series(1, 3) g ON CONFLICT (n) DO UPDATE SET state = current_setting('my.n'); TABLE due
-- So may a routine that draws from the sequence, or a query of it, while no instance takes runs of its values.
BEGIN; CREATE SEQUENCE turns; CREATE TABLE turn (id int DEFAULT nextval('turns'), n int); CREATE FUNCTION next_turn() RETURNS bigint LANGUAGE sql AS $$ SELECT nextval('turns') $$
WITH t AS (INSERT INTO turn (n) VALUES (1), (2), (3) RETURNING id) SELECT id, (SELECT last_value FROM turns WHERE id > 0) FROM t
INSERT INTO turn (n) VALUES (1), (2), (3) RETURNING id, (SELECT last_value FROM turns WHERE id > 0); COMMIT
WITH t AS (INSERT INTO turn (n) VALUES (1), (2), (3) RETURNING id) SELECT id, next_turn() FROM t
WITH t AS (INSERT INTO turn SELECT next_turn(), generate_series(1, 3) RETURNING id) SELECT id, currval('turns') FROM t
