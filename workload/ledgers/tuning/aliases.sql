-- Instant payments between phone numbers. Both accounts are looked up by alias, so their keys come
-- from a read. Everything has its foreign key, and each customer has a list of recent payees.

CREATE SCHEMA bench_app;

CREATE TABLE bench_app.customers (
    id        bigint PRIMARY KEY,
    name      text NOT NULL,
    is_active boolean NOT NULL DEFAULT true
);

CREATE TABLE accounts (
    id       bigint PRIMARY KEY,
    balance  bigint NOT NULL CHECK (balance >= 0),
    entries  bigint NOT NULL DEFAULT 0,
    customer bigint NOT NULL REFERENCES bench_app.customers
);

CREATE TABLE bench_app.aliases (
    kind       text NOT NULL,
    value      text NOT NULL,
    account    bigint NOT NULL REFERENCES accounts,
    revoked_at timestamptz,
    PRIMARY KEY (kind, value)
);
CREATE INDEX ON bench_app.aliases (account);

CREATE TABLE bench_app.recent_payees (
    customer  bigint NOT NULL REFERENCES bench_app.customers,
    alias     text NOT NULL,
    times     int NOT NULL,
    last_paid timestamptz NOT NULL,
    PRIMARY KEY (customer, alias)
);

CREATE TABLE transfers (
    bank       int NOT NULL,
    reference  bigint NOT NULL,
    payer      bigint NOT NULL REFERENCES accounts,
    payee      bigint NOT NULL REFERENCES accounts,
    amount     bigint NOT NULL CHECK (amount > 0),
    payee_name text NOT NULL,
    PRIMARY KEY (bank, reference)
);

CREATE TABLE entries (
    account   bigint NOT NULL REFERENCES accounts,
    number    bigint NOT NULL,
    bank      int NOT NULL,
    reference bigint NOT NULL,
    amount    bigint NOT NULL,
    balance   bigint NOT NULL,
    PRIMARY KEY (account, number),
    FOREIGN KEY (bank, reference) REFERENCES transfers
);

CREATE FUNCTION bench_app.phone(p_number bigint) RETURNS text LANGUAGE sql IMMUTABLE AS $$
    SELECT '+4670' || reverse(lpad(p_number::text, 8, '0'))
$$;

CREATE PROCEDURE open_accounts(p_count bigint) LANGUAGE sql AS $$
    INSERT INTO bench_app.customers (id, name) SELECT 500000000 + n, 'customer ' || n FROM generate_series(1, p_count) n;
    INSERT INTO accounts (id, balance, customer) SELECT n, 1000000000000, 500000000 + n FROM generate_series(1, p_count) n;
    INSERT INTO bench_app.aliases (kind, value, account) SELECT 'phone', bench_app.phone(id), id FROM accounts;
$$;

CREATE FUNCTION bench_app.resolve(p_phone text) RETURNS TABLE (account bigint, customer bigint, name text) LANGUAGE sql STABLE AS $$
    SELECT a.id, c.id, c.name
    FROM bench_app.aliases l JOIN accounts a ON a.id = l.account JOIN bench_app.customers c ON c.id = a.customer
    WHERE l.kind = 'phone' AND l.value = p_phone AND l.revoked_at IS NULL AND c.is_active
$$;

CREATE PROCEDURE bench_app.pay(p_bank int, p_reference bigint, p_from text, p_to text, p_amount bigint)
LANGUAGE plpgsql AS $$
DECLARE
    v_from record;
    v_to   record;
    v_leg  record;
    v_now  record;
BEGIN
    SELECT * INTO STRICT v_from FROM bench_app.resolve(p_from);
    SELECT * INTO v_to FROM bench_app.resolve(p_to);
    IF NOT FOUND THEN
        RAISE no_data_found USING MESSAGE = p_to || ' is not registered';
    END IF;
    INSERT INTO transfers VALUES (p_bank, p_reference, v_from.account, v_to.account, p_amount, v_to.name);
    FOR v_leg IN SELECT * FROM (VALUES (v_from.account, -p_amount), (v_to.account, p_amount)) l (account, gain) ORDER BY account LOOP
        UPDATE accounts SET balance = balance + v_leg.gain, entries = entries + 1
            WHERE id = v_leg.account RETURNING entries, balance INTO v_now;
        INSERT INTO entries VALUES (v_leg.account, v_now.entries, p_bank, p_reference, v_leg.gain, v_now.balance);
    END LOOP;
    UPDATE bench_app.recent_payees SET times = times + 1, last_paid = now() WHERE customer = v_from.customer AND alias = p_to;
    IF NOT FOUND THEN
        INSERT INTO bench_app.recent_payees VALUES (v_from.customer, p_to, 1, now());
    END IF;
END $$;

CREATE PROCEDURE settle(p_bank int, p_reference bigint, p_payer bigint, p_payee bigint, p_amount bigint)
LANGUAGE plpgsql AS $$
BEGIN
    CALL bench_app.pay(p_bank, p_reference, bench_app.phone(p_payer), bench_app.phone(p_payee), p_amount);
END $$;

CREATE VIEW bench_app.checks (name, found, expected) AS
    SELECT 'payments to recent payees',
        (SELECT coalesce(sum(times), 0) FROM bench_app.recent_payees),
        (SELECT count(*) FROM transfers)
    UNION ALL SELECT 'recent payees',
        (SELECT count(*) FROM bench_app.recent_payees),
        (SELECT count(*) FROM (SELECT DISTINCT payer, payee FROM transfers) pairs)
    UNION ALL SELECT 'wrong names',
        (SELECT count(*) FROM transfers WHERE payee_name <> 'customer ' || payee),
        0;
