-- Functions in SQL, which call each other and return values.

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

CREATE OR REPLACE FUNCTION bench_add_entry(p_account bigint, p_bank int, p_reference bigint, p_amount bigint)
RETURNS bigint LANGUAGE sql AS $$
    UPDATE accounts SET balance = balance + p_amount, entries = entries + 1 WHERE id = p_account;
    INSERT INTO entries SELECT id, entries, p_bank, p_reference, p_amount, balance
        FROM accounts WHERE id = p_account RETURNING balance
$$;

CREATE OR REPLACE FUNCTION bench_transfer(p_bank int, p_reference bigint, p_payer bigint, p_payee bigint, p_amount bigint)
RETURNS bigint LANGUAGE sql AS $$
    INSERT INTO transfers VALUES (p_bank, p_reference, p_payer, p_payee, p_amount);
    SELECT bench_add_entry(p_payee, p_bank, p_reference, p_amount);
    SELECT bench_add_entry(p_payer, p_bank, p_reference, -p_amount)
$$;

CREATE PROCEDURE settle(p_bank int, p_reference bigint, p_payer bigint, p_payee bigint, p_amount bigint)
LANGUAGE sql AS $$
    SELECT bench_transfer(p_bank, p_reference, p_payer, p_payee, p_amount)
$$;
