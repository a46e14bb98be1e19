SET client_min_messages = warning
-- A grant follows its object through renames and rewrites, and goes with it.
CREATE ROLE bank; CREATE TABLE mine (id serial PRIMARY KEY, n int); CREATE TABLE secret (id serial PRIMARY KEY, n int); INSERT INTO mine (n) VALUES (1); INSERT INTO secret (n) VALUES (2)
GRANT SELECT, INSERT ON mine TO bank; GRANT USAGE ON SEQUENCE mine_id_seq TO bank
SET ROLE bank; PREPARE look AS SELECT n FROM mine; EXECUTE look; RESET ROLE
ALTER TABLE mine RENAME TO x; ALTER TABLE secret RENAME TO mine; ALTER TABLE x RENAME TO secret
SET ROLE bank
SELECT n FROM mine
EXECUTE look
INSERT INTO secret (n) VALUES (3) RETURNING *
RESET ROLE; ALTER SEQUENCE mine_id_seq RENAME TO x; ALTER SEQUENCE secret_id_seq RENAME TO mine_id_seq; SET ROLE bank
SELECT nextval('mine_id_seq')
SELECT nextval('x')
INSERT INTO secret (n) VALUES (4) RETURNING *
RESET ROLE; ALTER TABLE secret ALTER n TYPE bigint USING n * 10, DROP CONSTRAINT mine_pkey, ADD luck int DEFAULT random() * 0; SET ROLE bank
SELECT * FROM secret ORDER BY id
DELETE FROM secret
RESET ROLE; CREATE TABLE twin (LIKE secret INCLUDING ALL); CREATE TABLE copy AS TABLE secret; TRUNCATE secret; SET ROLE bank
TABLE secret
TABLE twin
TABLE copy
RESET ROLE
DROP ROLE bank
BEGIN; DROP TABLE secret CASCADE; CREATE TABLE secret (n int); ROLLBACK; SET ROLE bank
TABLE secret
RESET ROLE; DROP TABLE secret CASCADE; CREATE TABLE secret (n int); CREATE SEQUENCE x; SET ROLE bank
TABLE secret
SELECT nextval('x')
-- Replacing a view or a routine keeps its grants, and making it anew does not.
RESET ROLE; CREATE VIEW v AS SELECT n FROM mine; GRANT SELECT ON v TO bank; CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 1'; REVOKE ALL ON FUNCTION f FROM public
CREATE OR REPLACE VIEW v AS SELECT n, id FROM mine; CREATE OR REPLACE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 2'; ALTER VIEW v RENAME TO w; CREATE VIEW v AS TABLE mine; ALTER TABLE mine ADD extra int; SET ROLE bank
TABLE w
TABLE v
SELECT f()
RESET ROLE; GRANT EXECUTE ON FUNCTION f TO bank; CREATE FUNCTION f(int) RETURNS int LANGUAGE sql AS 'SELECT 3'; REVOKE ALL ON FUNCTION f(int) FROM public; SET ROLE bank
SELECT f()
SELECT f(1)
RESET ROLE; DROP FUNCTION f(); CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 4'; REVOKE ALL ON FUNCTION f() FROM public; DROP VIEW w; CREATE VIEW w AS SELECT 1; SET ROLE bank
SELECT f()
TABLE w
-- A schema that is made anew has none either, and then nothing keeps the role.
RESET ROLE; CREATE SCHEMA s; GRANT USAGE ON SCHEMA s TO bank; DROP SCHEMA s; CREATE SCHEMA s; CREATE TABLE s.t (); GRANT SELECT ON s.t TO bank; SET ROLE bank
TABLE s.t
RESET ROLE; DROP SCHEMA s CASCADE; DROP ROLE bank
