-- Unique keys that are not made of columns, or that only some rows have.
CREATE TABLE member (id int PRIMARY KEY, email text, live bool, n int, d numeric, tags jsonb)
CREATE UNIQUE INDEX ON member (lower(email)); CREATE UNIQUE INDEX ON member (n) WHERE live
CREATE UNIQUE INDEX ON member (n, (d * 2)); CREATE UNIQUE INDEX ON member ((tags->>'k')) WHERE live
INSERT INTO member VALUES (1, 'Ab', true, 1, 2.50, '{"k": "1"}'), (2, 'Cd', false, 1, 6, '{"k": "1"}'), (3, NULL, true, NULL, NULL, '{}')
SELECT * FROM member WHERE lower(email) = 'ab'
SELECT * FROM member WHERE lower(email) = (SELECT email FROM member WHERE id = 3)
SELECT * FROM member WHERE n = 1 AND live
SELECT * FROM member WHERE n IS NULL AND live
SELECT * FROM member WHERE n = 1 AND d * 2 = 5
SELECT * FROM member WHERE tags->>'k' = '1' AND live FOR UPDATE
UPDATE member SET n = 7 WHERE lower(email) IN ('ab', NULL, 'ab', 'zz') RETURNING *
CREATE FUNCTION is_known(address text) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN RETURN EXISTS (SELECT FROM member WHERE lower(email) = lower(address)); END $$
SELECT is_known('CD'), is_known('zz'), is_known(NULL)
DELETE FROM member WHERE lower(email) = 'cd' RETURNING *
SELECT * FROM member ORDER BY id
-- Each way to name a variable, in instructions that are left to the interpreter.
CREATE TABLE t (id int PRIMARY KEY, n int, s text); INSERT INTO t SELECT g, g, 's' || g FROM generate_series(1, 9) g
CREATE FUNCTION named(int, t, whole t) RETURNS text LANGUAGE plpgsql AS $$ <<top>>
DECLARE r record; v int := 2; ids int[] := '{1,2}'; high ALIAS FOR $1; o text;
BEGIN SELECT * INTO r FROM t WHERE id = 3;
RAISE NOTICE '%', (SELECT max(id) || ($2).s FROM t WHERE id < $1);
RAISE NOTICE '%', (SELECT max(id) || top.r.s || named.whole.s || top.v FROM t WHERE id < high);
RAISE NOTICE '%', (SELECT max(s) FROM (SELECT whole.* FROM t) e WHERE FOUND);
RAISE NOTICE '%', (SELECT max(r.s || to_json(whole)) FROM t WHERE id = ANY (ids));
WITH RECURSIVE w (a) AS (SELECT v UNION SELECT a + 1 FROM w WHERE a < $1)
SELECT sum(a) || '/' || (SELECT max(a) FROM w) INTO o FROM (SELECT a FROM w EXCEPT SELECT r.id) e;
SELECT o || sum(id) OVER (ORDER BY id ROWS BETWEEN CURRENT ROW AND v FOLLOWING) INTO o FROM t ORDER BY id;
CASE (SELECT count(*) FROM t WHERE id < v) WHEN (SELECT min(id) FROM t WHERE id <= $1) THEN o := o || 'case'; END CASE;
FOR i IN (SELECT min(id) FROM t WHERE id > v)..(SELECT max(id) FROM t WHERE id < $1) LOOP o := o || i; END LOOP;
FOREACH high IN ARRAY ids LOOP o := o || high; END LOOP;
RETURN o || (SELECT max(id) FROM t WHERE id < v);
EXCEPTION WHEN division_by_zero THEN RETURN ''; END $$
SELECT named(5, ROW(1, 2, 'a')::t, ROW(3, 4, 'b')::t)
-- A key that has children changes without being assigned to.
CREATE TABLE kid (id int PRIMARY KEY, t int REFERENCES t ON UPDATE CASCADE); INSERT INTO kid SELECT id, id FROM t
CREATE PROCEDURE shift(INOUT r t) LANGUAGE plpgsql AS $$ BEGIN r.id := r.id + 100; END $$
CREATE FUNCTION renumber() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN CALL shift(NEW); RETURN NEW; END $$
CREATE TRIGGER renumber BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION renumber()
UPDATE t SET n = 5 WHERE id = 1 RETURNING *
CREATE OR REPLACE FUNCTION renumber() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN SELECT max(id) + 1 INTO NEW.id FROM t; RETURN NEW; END $$
UPDATE t SET n = 5 WHERE id = 2 RETURNING *
SELECT * FROM kid ORDER BY id
CREATE TABLE coded (id int PRIMARY KEY, n int, code int GENERATED ALWAYS AS (n * 2) STORED UNIQUE); INSERT INTO coded VALUES (1, 0)
UPDATE coded SET n = n + 1 WHERE id = 1
CREATE TABLE uses_code (code int REFERENCES coded (code)); INSERT INTO uses_code VALUES (2)
UPDATE coded SET n = n + 1 WHERE id = 1

-- A row keeps the FOUND of the statement before its own.
create table purses (id int primary key, balance int); insert into purses values (1, 100), (2, 0)
create procedure hand_over(payer int, payee int, amount int) language plpgsql as $$ declare debited bool; begin
  update purses set balance = balance - amount where id = payer and balance >= amount; select found into debited;
  if debited then update purses set balance = balance + amount where id = payee; end if; end $$
call hand_over(1, 2, 500)
select * from purses order by id
create function found_before() returns text language plpgsql as $$ declare a bool; b bool; n int; r record; begin
  perform from purses where id = 9; select balance, found into n, a from purses where id = 1;
  perform from purses where id = 9; update purses set balance = 1 where id = 1 returning found into b;
  perform from purses where id = 9; select found as hit into r; return concat(a, b, r.hit); end $$
select found_before()
create function strictly() returns trigger strict language plpgsql as $$ begin new.balance := new.balance + 1; return new; end $$
create trigger strictly before insert or update on purses for each row execute function strictly()
insert into purses values (3, 3) returning *
update purses set balance = 7 where id = 3 returning *
