-- A ledger that shows tampering: each entry has a hash over the one before. Accounts are only locked,
-- by advisory locks, and their balances are read from the heads of their chains.

CREATE SCHEMA bench_app;

CREATE TABLE bench_app.holders (
    id      bigint PRIMARY KEY,
    opening bigint NOT NULL,
    seed    bytea NOT NULL
);

CREATE TABLE transfers (
    bank      int NOT NULL,
    reference bigint NOT NULL,
    payer     bigint NOT NULL,
    payee     bigint NOT NULL,
    amount    bigint NOT NULL CHECK (amount > 0),
    PRIMARY KEY (bank, reference)
);

CREATE TABLE entries (
    account       bigint NOT NULL,
    number        bigint NOT NULL,
    bank          int NOT NULL,
    reference     bigint NOT NULL,
    amount        bigint NOT NULL,
    balance       bigint NOT NULL CHECK (balance >= 0),
    previous_hash bytea NOT NULL,
    hash          bytea NOT NULL UNIQUE,
    PRIMARY KEY (account, number)
);

CREATE VIEW accounts AS
    SELECT h.id,
        coalesce((SELECT balance FROM entries WHERE account = h.id ORDER BY number DESC LIMIT 1), h.opening) AS balance,
        coalesce((SELECT max(number) FROM entries WHERE account = h.id), 0) AS entries
    FROM bench_app.holders h;

CREATE PROCEDURE open_accounts(p_count bigint) LANGUAGE sql AS $$
    INSERT INTO bench_app.holders SELECT n, 1000000000000, sha256(convert_to(n::text, 'UTF8')) FROM generate_series(1, p_count) n;
$$;

CREATE FUNCTION bench_app.link(p_previous bytea, p_reference bigint, p_balance bigint) RETURNS bytea LANGUAGE sql IMMUTABLE AS $$
    SELECT sha256(p_previous || convert_to(p_reference || ':' || p_balance, 'UTF8'))
$$;

CREATE FUNCTION bench_app.chain() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    v_head entries;
BEGIN
    SELECT * INTO v_head FROM entries WHERE account = NEW.account ORDER BY number DESC LIMIT 1;
    IF FOUND THEN
        NEW.number := v_head.number + 1;
        NEW.balance := v_head.balance + NEW.amount;
        NEW.previous_hash := v_head.hash;
    ELSE
        SELECT 1, opening + NEW.amount, seed INTO STRICT NEW.number, NEW.balance, NEW.previous_hash
            FROM bench_app.holders WHERE id = NEW.account;
    END IF;
    NEW.hash := bench_app.link(NEW.previous_hash, NEW.reference, NEW.balance);
    RETURN NEW;
END $$;
CREATE TRIGGER chain BEFORE INSERT ON entries FOR EACH ROW EXECUTE FUNCTION bench_app.chain();

CREATE PROCEDURE settle(p_bank int, p_reference bigint, p_payer bigint, p_payee bigint, p_amount bigint)
LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO transfers VALUES (p_bank, p_reference, p_payer, p_payee, p_amount);
    PERFORM pg_advisory_xact_lock(least(p_payer, p_payee));
    PERFORM pg_advisory_xact_lock(greatest(p_payer, p_payee));
    INSERT INTO entries (account, bank, reference, amount)
        VALUES (p_payer, p_bank, p_reference, -p_amount), (p_payee, p_bank, p_reference, p_amount);
END $$;

CREATE VIEW bench_app.links AS
    SELECT previous_hash, lag(hash) OVER (PARTITION BY account ORDER BY number) AS hash_before FROM entries;

CREATE VIEW bench_app.checks (name, found, expected) AS
    SELECT 'broken links',
        (SELECT count(*) FROM bench_app.links WHERE previous_hash <> hash_before),
        0
    UNION ALL SELECT 'wrong hashes',
        (SELECT count(*) FROM entries WHERE hash <> bench_app.link(previous_hash, reference, balance)),
        0;
