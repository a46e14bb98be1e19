-- Odd names and types, and all that could act twice. `import_changes.sql` changes each table.
CREATE ROLE teller;
CREATE SCHEMA "Odd; 'schema'";
CREATE TYPE mood AS ENUM ('it''s fine', 'so, "so"');
CREATE TYPE pair AS (a int, b text);
CREATE DOMAIN price AS numeric(12, 2) CHECK (VALUE >= 0);
CREATE TABLE "Odd; 'schema'"."t""é $1 --\" (
    "select" text, "a b" char(3), "$2" numeric, m mood, p pair, d price, j json, jb jsonb, b bytea, f float8, r real,
    at timestamptz, day date, i interval, a text[], u uuid, n inet, bits varbit, PRIMARY KEY ("a b", "select"));
INSERT INTO "Odd; 'schema'"."t""é $1 --\" VALUES
    (E'''); DROP TABLE x; --\n\t\\N\r', 'a', 1.500, 'so, "so"', '(1,"a,b")', 3, '{"a":  1}', '{"a": [1.0]}', '\x00ff', 0.1, 'NaN',
        'infinity', '0044-03-15 BC', '-1 year 2 days -3 s', '{NULL,"","a b"}', gen_random_uuid(), '::1/64', '101');
INSERT INTO "Odd; 'schema'"."t""é $1 --\" VALUES ('\.', ''), ('', 'é😀');
CREATE SEQUENCE "Odd; 'schema'"."it's" START 7;
CREATE SEQUENCE unused START 5;

CREATE TABLE parents (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, code int UNIQUE, twice int GENERATED ALWAYS AS (code * 2) STORED);
CREATE TABLE children (id serial PRIMARY KEY, parent int REFERENCES parents ON DELETE CASCADE, gone int, note text);
ALTER TABLE children DROP gone;
COMMENT ON CONSTRAINT children_parent_fkey ON children IS 'a key';
CREATE TABLE trail (what text, j json, amount numeric);
ALTER TABLE trail REPLICA IDENTITY FULL;
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO public.trail VALUES (TG_OP); RETURN NULL; END $$;
CREATE TRIGGER noted AFTER INSERT OR UPDATE OR DELETE ON children FOR EACH ROW EXECUTE FUNCTION note();
INSERT INTO parents (code) SELECT generate_series(1, 10);
INSERT INTO children (parent) SELECT id FROM parents, generate_series(1, 3);
ALTER TABLE parents ADD CHECK (code <> 10) NOT VALID;
INSERT INTO trail VALUES ('n', '1', 1.0), ('n', '1', 1.00), ('n', '1', 1.00), ('n', '1', 1.00);
CREATE VIEW families AS SELECT parent, count(*) FROM children GROUP BY 1;
GRANT SELECT ON families TO teller;

CREATE FUNCTION long(seed int) RETURNS text LANGUAGE sql AS $$ SELECT string_agg(md5((n + seed)::text), '') FROM generate_series(1, 500) n $$;
CREATE TABLE documents (id int PRIMARY KEY, version int, body text);
CREATE TABLE drafts (version int, body text);
ALTER TABLE drafts REPLICA IDENTITY FULL;
INSERT INTO documents SELECT n, 0, long(n) FROM generate_series(1, 4) n;
INSERT INTO drafts SELECT 0, body FROM documents;

CREATE TABLE by_index (a int NOT NULL UNIQUE, b int);
ALTER TABLE by_index REPLICA IDENTITY USING INDEX by_index_a_key;
CREATE TABLE emptied (id int PRIMARY KEY);
INSERT INTO by_index VALUES (1, 1), (2, 2);
INSERT INTO emptied VALUES (1), (2);
CREATE TABLE many AS SELECT n, md5(n::text) FROM generate_series(1, 50000) n;
ALTER TABLE many REPLICA IDENTITY FULL;
