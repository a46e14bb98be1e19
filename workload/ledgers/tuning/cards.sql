-- Card payments. An authorization holds the amount under a random key, and the capture finds the
-- hold by that key, releases it and moves the money.

CREATE SCHEMA bench_app;

CREATE TYPE bench_app.hold_state AS ENUM ('open', 'captured', 'expired');

CREATE TABLE accounts (
    id      bigint PRIMARY KEY,
    balance bigint NOT NULL CHECK (balance >= 0),
    entries bigint NOT NULL DEFAULT 0,
    held    bigint NOT NULL DEFAULT 0 CHECK (held >= 0),
    CHECK (held <= balance)
);

CREATE TABLE bench_app.holds (
    id         uuid PRIMARY KEY DEFAULT gen_random_uuid(),
    account    bigint NOT NULL REFERENCES accounts,
    merchant   bigint NOT NULL,
    amount     bigint NOT NULL,
    state      bench_app.hold_state NOT NULL DEFAULT 'open',
    expires_at timestamptz NOT NULL DEFAULT now() + interval '7 days'
);
CREATE INDEX ON bench_app.holds (expires_at) WHERE state = 'open';

CREATE TABLE transfers (
    bank      int NOT NULL,
    reference bigint NOT NULL,
    payer     bigint NOT NULL,
    payee     bigint NOT NULL,
    amount    bigint NOT NULL CHECK (amount > 0),
    hold      uuid NOT NULL UNIQUE REFERENCES bench_app.holds,
    PRIMARY KEY (bank, reference)
);

CREATE TABLE entries (
    account   bigint NOT NULL,
    number    bigint NOT NULL,
    bank      int NOT NULL,
    reference bigint NOT NULL,
    amount    bigint NOT NULL,
    balance   bigint NOT NULL,
    PRIMARY KEY (account, number)
);

CREATE PROCEDURE open_accounts(p_count bigint) LANGUAGE sql AS $$
    INSERT INTO accounts (id, balance) SELECT n, 1000000000000 FROM generate_series(1, p_count) n;
$$;

CREATE FUNCTION bench_app.authorize(p_account bigint, p_merchant bigint, p_amount bigint) RETURNS uuid LANGUAGE plpgsql AS $$
DECLARE
    v_hold uuid;
BEGIN
    UPDATE accounts SET held = held + p_amount WHERE id = p_account AND balance - held >= p_amount;
    IF NOT FOUND THEN
        RAISE check_violation USING MESSAGE = 'insufficient funds';
    END IF;
    INSERT INTO bench_app.holds (account, merchant, amount) VALUES (p_account, p_merchant, p_amount) RETURNING id INTO v_hold;
    RETURN v_hold;
END $$;

CREATE FUNCTION bench_app.capture(p_hold uuid, p_bank int, p_reference bigint) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    h bench_app.holds%ROWTYPE;
    a accounts%ROWTYPE;
BEGIN
    UPDATE bench_app.holds SET state = 'captured' WHERE id = p_hold AND state = 'open' AND expires_at > now() RETURNING * INTO h;
    IF NOT FOUND THEN
        RAISE EXCEPTION 'hold % is not open', p_hold;
    END IF;
    INSERT INTO transfers VALUES (p_bank, p_reference, h.account, h.merchant, h.amount, h.id);
    UPDATE accounts SET held = held - h.amount, balance = balance - h.amount, entries = entries + 1
        WHERE id = h.account RETURNING * INTO STRICT a;
    INSERT INTO entries VALUES (a.id, a.entries, p_bank, p_reference, -h.amount, a.balance);
    UPDATE accounts SET balance = balance + h.amount, entries = entries + 1 WHERE id = h.merchant RETURNING * INTO STRICT a;
    INSERT INTO entries VALUES (a.id, a.entries, p_bank, p_reference, h.amount, a.balance);
END $$;

CREATE PROCEDURE settle(p_bank int, p_reference bigint, p_payer bigint, p_payee bigint, p_amount bigint)
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM 1 FROM accounts WHERE id IN (p_payer, p_payee) ORDER BY id FOR UPDATE;
    PERFORM bench_app.capture(bench_app.authorize(p_payer, p_payee, p_amount), p_bank, p_reference);
END $$;

CREATE VIEW bench_app.checks (name, found, expected) AS
    SELECT 'holds',
        (SELECT count(*) FROM bench_app.holds),
        (SELECT count(*) FROM transfers)
    UNION ALL SELECT 'captured amounts',
        (SELECT coalesce(sum(amount), 0) FROM bench_app.holds WHERE state = 'captured'),
        (SELECT coalesce(sum(amount), 0) FROM transfers)
    UNION ALL SELECT 'still held',
        (SELECT sum(held) FROM accounts),
        0;
