-- A payment is one statement. Its WITH queries lock both accounts in order, update them together, and
-- keep each account's closing balance for the day.

CREATE SCHEMA bench_app;

CREATE TABLE accounts (
    id      bigint PRIMARY KEY,
    balance bigint NOT NULL CHECK (balance >= 0),
    entries bigint NOT NULL DEFAULT 0
);

CREATE TABLE transfers (
    bank      int NOT NULL,
    reference bigint NOT NULL,
    payer     bigint NOT NULL,
    payee     bigint NOT NULL,
    amount    bigint NOT NULL CHECK (amount > 0),
    booked_at timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (bank, reference)
);

CREATE TABLE entries (
    account      bigint NOT NULL,
    number       bigint NOT NULL,
    bank         int NOT NULL,
    reference    bigint NOT NULL,
    amount       bigint NOT NULL,
    balance      bigint NOT NULL,
    counterparty bigint NOT NULL,
    PRIMARY KEY (account, number)
);
CREATE INDEX ON entries (bank, reference);

CREATE TABLE bench_app.daily_balances (
    day       date NOT NULL,
    account   bigint NOT NULL,
    movements int NOT NULL,
    closing   bigint NOT NULL,
    PRIMARY KEY (day, account)
);

CREATE PROCEDURE open_accounts(p_count bigint) LANGUAGE sql AS $$
    INSERT INTO accounts (id, balance) SELECT n, 1000000000000 FROM generate_series(1, p_count) n;
$$;

CREATE PROCEDURE settle(p_bank int, p_reference bigint, p_payer bigint, p_payee bigint, p_amount bigint)
LANGUAGE sql AS $$
    WITH recorded AS (
        INSERT INTO transfers VALUES (p_bank, p_reference, p_payer, p_payee, p_amount) RETURNING payer, payee, amount
    ), locked AS (
        SELECT id FROM accounts WHERE id IN (p_payer, p_payee) ORDER BY id FOR UPDATE
    ), posted AS (
        UPDATE accounts a SET balance = a.balance + CASE a.id WHEN r.payer THEN -r.amount ELSE r.amount END, entries = a.entries + 1
        FROM recorded r WHERE a.id IN (p_payer, p_payee) AND (SELECT count(*) FROM locked) = 2
        RETURNING a.id, a.entries, a.balance, CASE a.id WHEN r.payer THEN -r.amount ELSE r.amount END AS gain,
            CASE a.id WHEN r.payer THEN r.payee ELSE r.payer END AS counterparty
    ), entered AS (
        INSERT INTO entries SELECT id, entries, p_bank, p_reference, gain, balance, counterparty FROM posted
    )
    INSERT INTO bench_app.daily_balances AS d SELECT current_date, id, 1, balance FROM posted
    ON CONFLICT (day, account) DO UPDATE SET movements = d.movements + 1, closing = excluded.closing
$$;

CREATE VIEW bench_app.checks (name, found, expected) AS
    SELECT 'movements',
        (SELECT coalesce(sum(movements), 0) FROM bench_app.daily_balances),
        (SELECT count(*) FROM entries)
    UNION ALL SELECT 'balances that close no day',
        (SELECT count(*) FROM accounts a WHERE entries > 0 AND NOT EXISTS (SELECT FROM bench_app.daily_balances d WHERE d.account = a.id AND d.closing = a.balance)),
        0;
