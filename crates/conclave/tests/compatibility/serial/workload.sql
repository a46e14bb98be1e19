-- What the clients of `serial` draw from. To add a statement, add a line to a section.
--
-- A statement must give the same answer whenever it runs on the same rows: no sequences, clocks or SKIP LOCKED, and no LIMIT
-- without a total order. Its rows may come in any order. It may fail with an error of the classes 22, 23 and P0.
-- :key and :other are keys, mostly hot ones; :high is a little above :key; :bank is below 4; :amount is below 100.
-- An indented line goes on with the one before. In the schema, :rows is the number of keys.

-- [schema]
CREATE TABLE banks (id int PRIMARY KEY, volume bigint NOT NULL)
CREATE TABLE accounts (id int PRIMARY KEY, bank int NOT NULL REFERENCES banks, balance int NOT NULL CHECK (balance >= 0), alias int UNIQUE, memo text)
CREATE TABLE cards (id int PRIMARY KEY, account int, credit int NOT NULL)
CREATE TABLE postings (account int, number int, amount int NOT NULL, PRIMARY KEY (account, number))
CREATE TABLE orders (bank int, place int, amount int, PRIMARY KEY (bank, place))
CREATE TABLE notes (subject int, figure bigint)
CREATE TABLE archive (id int PRIMARY KEY, amount int, scan text)
CREATE TABLE closings (day int, total bigint)
CREATE TABLE ledger (line int PRIMARY KEY, running bigint)
CREATE TABLE ledger_head (lines int, total bigint)
CREATE TABLE pockets (bank int, label int, amount int, UNIQUE NULLS NOT DISTINCT (bank, label))
CREATE TABLE rates (client int PRIMARY KEY, rate int, unread int)
CREATE TABLE copied_rates (mark int PRIMARY KEY, rate int)
CREATE TABLE uploads (line text)
INSERT INTO rates SELECT i, -1, -1 FROM generate_series(0, 99) i
INSERT INTO banks SELECT i, 0 FROM generate_series(0, 3) i
INSERT INTO accounts SELECT i, i % 4, 150, i * 2, repeat('m', 120) FROM generate_series(0, :rows) i WHERE i % 5 < 4
INSERT INTO cards SELECT id + 1, id, id % 11 FROM accounts WHERE id % 3 = 0
INSERT INTO postings SELECT id, 1, 150 FROM accounts
INSERT INTO orders SELECT i % 4, i, i FROM generate_series(1, 20) i
INSERT INTO archive SELECT i, i % 100, repeat('a', 900) FROM generate_series(0, 6000) i
INSERT INTO ledger VALUES (0, 0)
INSERT INTO ledger_head VALUES (0, 0)
CREATE VIEW exposure AS SELECT a.id, a.bank, a.balance + coalesce(c.credit, 0) AS funds FROM accounts a LEFT JOIN cards c ON c.account = a.id
CREATE FUNCTION last_posting(int) RETURNS int LANGUAGE sql STABLE AS 'SELECT coalesce(max(number), 0) FROM postings WHERE account = $1'
CREATE PROCEDURE pay(payer int, payee int, sum int) LANGUAGE plpgsql AS $$ BEGIN
    UPDATE accounts SET balance = balance - sum WHERE id = payer;
    IF NOT FOUND THEN RETURN; END IF;
    UPDATE accounts SET balance = balance + sum WHERE id = payee;
    IF NOT FOUND THEN RAISE EXCEPTION 'no such payee'; END IF;
    INSERT INTO postings VALUES (payer, last_posting(payer) + 1, -sum);
    INSERT INTO postings VALUES (payee, last_posting(payee) + 1, sum); END $$
CREATE FUNCTION try_to_pay(payer int, payee int, sum int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
    CALL pay(payer, payee, sum); RETURN 'paid';
    EXCEPTION WHEN check_violation THEN INSERT INTO notes VALUES (payer, sum); RETURN 'no funds';
    WHEN raise_exception THEN RETURN 'no payee'; END $$
CREATE FUNCTION charge_fees(low int, high int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE it record; taken int := 0; BEGIN
    FOR it IN SELECT id, balance FROM accounts WHERE id BETWEEN low AND high ORDER BY id LOOP
    CONTINUE WHEN it.balance < 100; UPDATE accounts SET balance = it.balance - 3 WHERE id = it.id; taken := taken + 1; EXIT WHEN taken = 3; END LOOP;
    RETURN taken; END $$
CREATE FUNCTION book(sum int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE head ledger_head; BEGIN
    UPDATE ledger_head SET lines = lines + 1, total = total + sum RETURNING * INTO head;
    INSERT INTO ledger VALUES (head.lines, head.total); RETURN head.lines; END $$
CREATE FUNCTION add_volume() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    UPDATE banks SET volume = volume + abs(NEW.amount) WHERE id = NEW.account % 4; RETURN NULL; END $$
CREATE FUNCTION cap_credit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    NEW.credit := least(NEW.credit, (SELECT balance FROM accounts WHERE id = NEW.account)); RETURN NEW; END $$

-- [options]
-- Each round has about half of these.
ALTER TABLE cards ADD FOREIGN KEY (account) REFERENCES accounts ON DELETE CASCADE ON UPDATE CASCADE
CREATE INDEX ON cards (account)
CREATE INDEX ON accounts (bank, balance)
CREATE INDEX ON accounts (id) WHERE balance < 100
CREATE INDEX ON notes ((subject % 8))
CREATE TRIGGER add_volume AFTER INSERT ON postings FOR EACH ROW EXECUTE FUNCTION add_volume()
CREATE TRIGGER cap_credit BEFORE INSERT OR UPDATE OF credit ON cards FOR EACH ROW EXECUTE FUNCTION cap_credit()

-- [common]
INSERT INTO notes SELECT :key, set_config('app.figure', ':amount', true)::bigint + current_setting('app.figure')::bigint + (session_user = current_user)::int
SELECT balance, alias, length(memo) FROM accounts WHERE id = :key
SELECT id FROM accounts WHERE alias = :other
SELECT count(*), sum(balance) FROM accounts WHERE id BETWEEN :key AND :high
SELECT id, balance FROM accounts WHERE id > :key ORDER BY id LIMIT 3
SELECT id FROM accounts WHERE bank = :bank AND id < 40 ORDER BY balance DESC, id LIMIT 1
SELECT count(*) FROM accounts WHERE balance < 100 AND id <= :high
SELECT bank, sum(funds) FROM exposure WHERE id BETWEEN :key AND :high GROUP BY bank
SELECT id FROM accounts a WHERE id IN (:key, :other) AND NOT EXISTS (SELECT FROM cards WHERE account = a.id)
SELECT number, amount FROM postings WHERE account = :key ORDER BY number DESC LIMIT 2
SELECT last_posting(:key), last_posting(:other)
SELECT count(*), sum(figure) FROM notes WHERE subject % 8 = :bank
SELECT id, volume, (SELECT min(place) FROM orders WHERE bank = b.id) FROM banks b
SELECT balance FROM accounts WHERE id = :key FOR UPDATE
SELECT balance FROM accounts WHERE id = :key FOR NO KEY UPDATE NOWAIT
SELECT id, balance FROM accounts WHERE id BETWEEN :key AND :high ORDER BY id FOR SHARE
SELECT c.credit, a.bank FROM cards c JOIN accounts a ON a.id = c.account WHERE c.id = :key FOR KEY SHARE OF a
CALL pay(:key, :other, :amount)
CALL pay(:other, :key, 1)
SELECT try_to_pay(:key, :other, 2 * :amount)
SELECT charge_fees(:key, :high)
SELECT book(:amount)
UPDATE accounts SET balance = balance + :amount WHERE id = :key
UPDATE accounts SET balance = balance - :amount WHERE id = :key RETURNING balance
UPDATE accounts SET balance = balance / 2 + 40 WHERE id BETWEEN :key AND :high AND balance > :amount
UPDATE accounts SET balance = (SELECT coalesce(max(balance), 0) FROM accounts WHERE id = :other) % 500 + 1 WHERE id = :key
UPDATE accounts SET alias = :other, bank = :bank WHERE id = :key
UPDATE accounts SET id = :other WHERE id = :key
UPDATE accounts SET memo = repeat('m', 60 * :amount) WHERE id = :key
UPDATE banks SET volume = volume + 1000 / (SELECT count(*) FROM cards WHERE account = :key) WHERE id = :bank
DELETE FROM accounts WHERE id = :key AND balance < :amount RETURNING alias
INSERT INTO accounts VALUES (:key, :bank, :amount, :other)
INSERT INTO accounts VALUES (:key, :bank, 200, :other) ON CONFLICT DO NOTHING
INSERT INTO accounts AS a VALUES (:key, :bank, :amount) ON CONFLICT (id) DO UPDATE SET balance = a.balance + excluded.balance WHERE a.balance < 300 RETURNING balance
INSERT INTO pockets AS p VALUES (:bank, nullif(:amount % 2, 0), :amount) ON CONFLICT (bank, label) DO UPDATE SET amount = p.amount + 1 RETURNING amount, xmax = 0
DELETE FROM pockets WHERE bank = :bank AND label IS NULL RETURNING amount
INSERT INTO cards VALUES (:other, :key, :amount) ON CONFLICT (id) DO UPDATE SET account = excluded.account, credit = excluded.credit RETURNING credit
INSERT INTO cards SELECT id, id, :amount FROM accounts a WHERE id BETWEEN :key AND :high AND NOT EXISTS (SELECT FROM cards WHERE id = a.id)
UPDATE cards SET credit = a.balance % 50 FROM accounts a WHERE a.id = account AND cards.id BETWEEN :key AND :high
DELETE FROM cards WHERE account IN (SELECT id FROM accounts WHERE id BETWEEN :key AND :high AND bank = :bank)
INSERT INTO orders SELECT :bank, coalesce(max(place), 0) + 1, :amount FROM orders WHERE bank = :bank RETURNING place
WITH taken AS (DELETE FROM orders WHERE (bank, place) IN (SELECT bank, place FROM orders WHERE bank = :bank ORDER BY place LIMIT 1) RETURNING amount)
    INSERT INTO notes SELECT :key, amount FROM taken RETURNING figure
INSERT INTO notes SELECT :key, sum(balance) FROM accounts WHERE id BETWEEN :other AND :other + 4
DELETE FROM notes WHERE subject BETWEEN :key AND :high
UPDATE archive SET amount = amount + :amount WHERE id = :key

-- [large]
-- Large work, and changes of the schema. A LOCK makes large work of any transaction.
INSERT INTO closings SELECT :key, sum(amount + length(scan)) FROM archive
INSERT INTO closings SELECT :key, sum(amount + length(scan)) + (SELECT sum(balance) FROM accounts) FROM archive RETURNING total
UPDATE archive SET amount = (amount + (SELECT sum(volume + 1) FROM banks)) % 100 WHERE id % 2 = 0
DO $$ BEGIN LOCK closings IN EXCLUSIVE MODE; INSERT INTO closings SELECT :key, sum(balance) FROM accounts; PERFORM pg_sleep(0.02); END $$
DO $$ BEGIN LOCK notes IN SHARE MODE; INSERT INTO notes SELECT :key, sum(amount) FROM postings; END $$
DO $$ BEGIN DROP TABLE IF EXISTS extract; CREATE TABLE extract AS SELECT id, balance FROM accounts; INSERT INTO closings SELECT -1, sum(balance) FROM extract; END $$
TRUNCATE notes
GRANT SELECT (id, balance), UPDATE (balance) ON accounts TO PUBLIC
REVOKE ALL ON accounts FROM PUBLIC
CREATE INDEX IF NOT EXISTS by_credit ON cards (credit)
DROP INDEX IF EXISTS by_credit
ALTER TABLE orders ALTER amount TYPE int USING (amount + :amount) % 100

-- [cursors]
-- An open transaction declares one as `walk`, and fetches from it between its statements.
-- No statement may change the schema of their tables, which an open cursor forbids.
DECLARE walk CURSOR FOR SELECT id, balance FROM accounts WHERE id >= :key ORDER BY id
DECLARE walk CURSOR FOR SELECT number, amount FROM postings WHERE account = :key ORDER BY number DESC

-- [reports]
-- For transactions that only read, and so are not in the feed. They may read only tables whose writers all conflict
-- with each other, or else their snapshot need be no prefix of the feed.
SELECT lines, total FROM ledger_head
SELECT line, running FROM ledger ORDER BY line DESC LIMIT 1
SELECT count(*), sum(running) FROM ledger

-- [audit]
-- The last transaction.
TABLE banks
SELECT id, bank, balance, alias, md5(memo) FROM accounts
TABLE cards
TABLE postings
TABLE orders
TABLE notes
TABLE pockets
SELECT id, amount FROM archive
TABLE closings
TABLE rates
TABLE copied_rates
TABLE ledger
