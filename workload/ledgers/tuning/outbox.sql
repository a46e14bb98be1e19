-- A service with a transactional outbox. Each payment leaves an event in JSON for a relay, which finds
-- the unsent ones by a partial index. The event names the channel, which a session may set.

CREATE SCHEMA bench_app;

CREATE TABLE accounts (
    id         bigint PRIMARY KEY,
    balance    bigint NOT NULL CHECK (balance >= 0),
    entries    bigint NOT NULL DEFAULT 0,
    updated_at timestamptz NOT NULL DEFAULT now()
);

CREATE TABLE transfers (
    bank      int NOT NULL,
    reference bigint NOT NULL,
    payer     bigint NOT NULL,
    payee     bigint NOT NULL,
    amount    bigint NOT NULL CHECK (amount > 0),
    id        uuid NOT NULL UNIQUE DEFAULT gen_random_uuid(),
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

CREATE TABLE bench_app.outbox (
    id           bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    aggregate_id uuid NOT NULL,
    event_type   text NOT NULL,
    payload      jsonb NOT NULL,
    created_at   timestamptz NOT NULL DEFAULT now(),
    published_at timestamptz
);
CREATE INDEX ON bench_app.outbox (id) WHERE published_at IS NULL;

CREATE PROCEDURE open_accounts(p_count bigint) LANGUAGE sql AS $$
    INSERT INTO accounts (id, balance) SELECT n, 1000000000000 FROM generate_series(1, p_count) n;
$$;

CREATE FUNCTION bench_app.apply(p_account bigint, p_bank int, p_reference bigint, p_amount bigint)
RETURNS bigint LANGUAGE sql AS $$
    WITH changed AS (
        UPDATE accounts SET balance = balance + p_amount, entries = entries + 1, updated_at = now()
        WHERE id = p_account RETURNING id, entries, balance
    )
    INSERT INTO entries SELECT id, entries, p_bank, p_reference, p_amount, balance FROM changed RETURNING balance
$$;

CREATE PROCEDURE settle(p_bank int, p_reference bigint, p_payer bigint, p_payee bigint, p_amount bigint)
LANGUAGE plpgsql AS $$
DECLARE
    v_id            uuid;
    v_payer_balance bigint;
    v_payee_balance bigint;
BEGIN
    INSERT INTO transfers VALUES (p_bank, p_reference, p_payer, p_payee, p_amount)
        ON CONFLICT (bank, reference) DO NOTHING RETURNING id INTO v_id;
    IF v_id IS NULL THEN
        RAISE unique_violation USING MESSAGE = 'this payment is known';
    END IF;
    IF p_payer < p_payee THEN
        v_payer_balance := bench_app.apply(p_payer, p_bank, p_reference, -p_amount);
        v_payee_balance := bench_app.apply(p_payee, p_bank, p_reference, p_amount);
    ELSE
        v_payee_balance := bench_app.apply(p_payee, p_bank, p_reference, p_amount);
        v_payer_balance := bench_app.apply(p_payer, p_bank, p_reference, -p_amount);
    END IF;
    INSERT INTO bench_app.outbox (aggregate_id, event_type, payload) VALUES (v_id, 'payment.settled', jsonb_build_object(
        'amount', p_amount,
        'channel', coalesce(current_setting('app.channel', true), 'api'),
        'payer', jsonb_build_object('id', p_payer, 'balance', v_payer_balance),
        'payee', jsonb_build_object('id', p_payee, 'balance', v_payee_balance)));
END $$;

CREATE VIEW bench_app.checks (name, found, expected) AS
    SELECT 'events',
        (SELECT count(*) FROM bench_app.outbox WHERE published_at IS NULL),
        (SELECT count(*) FROM transfers)
    UNION ALL SELECT 'amounts in events',
        (SELECT coalesce(sum((payload ->> 'amount')::bigint), 0) FROM bench_app.outbox),
        (SELECT coalesce(sum(amount), 0) FROM transfers)
    UNION ALL SELECT 'balances in events',
        (SELECT coalesce(sum((payload #>> '{payee,balance}')::bigint), 0) FROM bench_app.outbox),
        (SELECT coalesce(sum(balance), 0) FROM entries WHERE amount > 0);
