-- A record has the fields that it was last given, wherever in the text that was.
CREATE TABLE paid (n numeric)
CREATE FUNCTION rate(is_low bool) RETURNS numeric LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
  IF is_low THEN SELECT 'low' AS kind, 0.5 AS rate INTO r; ELSE SELECT 2.5 AS rate INTO r; END IF;
  INSERT INTO paid VALUES (r.rate); RETURN r.rate * 2; END $$
SELECT rate(true), rate(false), rate(true)
TABLE paid
CREATE FUNCTION steps() RETURNS SETOF text LANGUAGE plpgsql AS $$ DECLARE r record; s record; BEGIN
  FOR i IN 1..4 LOOP
    IF i > 1 THEN
      FOR s IN SELECT r.n + g AS m FROM generate_series(1, 2) g LOOP RETURN NEXT s.m; END LOOP;
      CASE r.n WHEN 1 THEN RETURN NEXT 'one'; ELSE RETURN NEXT 'more'; END CASE;
    END IF;
    IF i % 2 = 0 THEN SELECT i AS n, 'x' AS extra INTO r; ELSE SELECT i AS n INTO r; END IF;
  END LOOP; END $$
SELECT * FROM steps()
DO $$ DECLARE r record; BEGIN IF true THEN SELECT 0.5 AS rate INTO r; ELSE SELECT 0 AS rate INTO r; END IF; INSERT INTO paid VALUES (r.rate / 2); END $$
DO $$ DECLARE r record; BEGIN IF true THEN SELECT 1 AS a INTO r; ELSE SELECT 0 AS b INTO r; END IF; PERFORM r.b; END $$
DO $$ DECLARE r record; BEGIN BEGIN SELECT 7 AS a INTO r; PERFORM 1 / 0; SELECT 'x' AS b INTO r; EXCEPTION WHEN OTHERS THEN INSERT INTO paid SELECT r.a; END; END $$
TABLE paid
