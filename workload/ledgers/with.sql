-- A payment is one statement, with its changes in WITH.

CREATE TABLE accounts (
    id      bigint PRIMARY KEY,
    balance bigint NOT NULL CHECK (balance >= 0),
    entries bigint NOT NULL DEFAULT 0
);

CREATE TABLE transfers (
    bank      int         NOT NULL,
    reference bigint      NOT NULL,
    payer     bigint      NOT NULL,
    payee     bigint      NOT NULL,
    amount    bigint      NOT NULL CHECK (amount > 0),
    booked_at timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (bank, reference)
);

CREATE TABLE entries (
    account   bigint NOT NULL,
    number    bigint NOT NULL,
    bank      int    NOT NULL,
    reference bigint NOT NULL,
    amount    bigint NOT NULL,
    balance   bigint NOT NULL,
    PRIMARY KEY (account, number)
);

CREATE PROCEDURE open_accounts(p_count bigint) LANGUAGE sql AS $$
    INSERT INTO accounts SELECT n, 1000000000000 FROM generate_series(1, p_count) n
$$;

CREATE PROCEDURE settle(p_bank int, p_reference bigint, p_payer bigint, p_payee bigint, p_amount bigint)
LANGUAGE sql AS $$
    WITH recorded AS (
        INSERT INTO transfers VALUES (p_bank, p_reference, p_payer, p_payee, p_amount)
    ), posted AS (
        UPDATE accounts
            SET balance = balance + CASE id WHEN p_payer THEN -p_amount ELSE p_amount END, entries = entries + 1
            WHERE id IN (p_payer, p_payee) RETURNING id, entries, balance
    )
    INSERT INTO entries
        SELECT id, entries, p_bank, p_reference, CASE id WHEN p_payer THEN -p_amount ELSE p_amount END, balance
        FROM posted
$$;
