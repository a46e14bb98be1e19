INSERT INTO "Odd; 'schema'"."t""é $1 --\" ("select", "a b", at) VALUES (E'\\.\n', 'b', now());
UPDATE "Odd; 'schema'"."t""é $1 --\" SET "select" = "select" || E'\\', f = 1e-300 / 3 WHERE "a b" <> '';
DELETE FROM "Odd; 'schema'"."t""é $1 --\" WHERE "a b" = '';
SELECT nextval('"Odd; ''schema''"."it''s"');

INSERT INTO parents (code) VALUES (11);
INSERT INTO children (parent) VALUES (11);
DELETE FROM parents WHERE id = 3;
BEGIN;
UPDATE parents SET code = -1 WHERE id = 1;
UPDATE parents SET code = 1 WHERE id = 2;
UPDATE parents SET code = 2 WHERE id = 1;
SAVEPOINT undone;
DELETE FROM parents;
ROLLBACK TO undone;
COMMIT;
DELETE FROM trail WHERE ctid IN (SELECT ctid FROM trail WHERE amount::text = '1.00' LIMIT 2);
UPDATE trail SET j = '[]' WHERE what = 'DELETE';

UPDATE documents SET version = 1 WHERE id < 3;
UPDATE documents SET id = id + 10 WHERE id IN (2, 3);
INSERT INTO documents VALUES (2, 0, long(20));
UPDATE documents SET version = 2 WHERE id = 2;
UPDATE drafts SET version = 1;

UPDATE by_index SET a = 3 WHERE a = 1;
UPDATE by_index SET b = NULL WHERE a = 2;
INSERT INTO emptied VALUES (3);
TRUNCATE emptied, by_index;
INSERT INTO emptied VALUES (1);
INSERT INTO by_index VALUES (3, 3);
