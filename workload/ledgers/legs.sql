-- Four legs: beside the two entries, a fee moves between two decimal accounts that have text keys.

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

DROP TABLE IF EXISTS bench_fee_entries, bench_fee_accounts;

CREATE TABLE bench_fee_accounts (
    name     text           PRIMARY KEY,
    currency char(3)        NOT NULL DEFAULT 'EUR',
    balance  numeric(20, 4) NOT NULL DEFAULT 0 CHECK (balance > -1e12)
);

CREATE TABLE bench_fee_entries (
    account text           NOT NULL REFERENCES bench_fee_accounts,
    number  bigint         NOT NULL,
    amount  numeric(20, 4) NOT NULL CHECK (amount <> 0),
    balance numeric(20, 4) NOT NULL,
    PRIMARY KEY (account, number)
);

CREATE PROCEDURE open_accounts(p_count bigint) LANGUAGE sql AS $$
    INSERT INTO accounts SELECT n, 1000000000000 FROM generate_series(1, p_count) n;
    INSERT INTO bench_fee_accounts SELECT 'fees:' || n FROM generate_series(1, p_count) n
$$;

CREATE PROCEDURE post(p_account bigint, p_bank int, p_reference bigint, p_amount bigint, p_fee numeric)
LANGUAGE plpgsql AS $$
DECLARE
    v_name    text := 'fees:' || p_account;
    v_number  bigint;
    v_balance bigint;
    v_fees    numeric;
BEGIN
    UPDATE accounts SET balance = balance + p_amount, entries = entries + 1
        WHERE id = p_account RETURNING entries, balance INTO STRICT v_number, v_balance;
    INSERT INTO entries VALUES (p_account, v_number, p_bank, p_reference, p_amount, v_balance);
    UPDATE bench_fee_accounts SET balance = balance + p_fee WHERE name = v_name RETURNING balance INTO STRICT v_fees;
    INSERT INTO bench_fee_entries VALUES (v_name, v_number, p_fee, v_fees);
END $$;

CREATE PROCEDURE settle(p_bank int, p_reference bigint, p_payer bigint, p_payee bigint, p_amount bigint)
LANGUAGE plpgsql AS $$
DECLARE
    v_fee numeric := round(p_amount / 100.0 * 0.0015, 4) + 0.05;
BEGIN
    INSERT INTO transfers VALUES (p_bank, p_reference, p_payer, p_payee, p_amount);
    IF p_payer < p_payee THEN
        CALL post(p_payer, p_bank, p_reference, -p_amount, -v_fee);
        CALL post(p_payee, p_bank, p_reference, p_amount, v_fee);
    ELSE
        CALL post(p_payee, p_bank, p_reference, p_amount, v_fee);
        CALL post(p_payer, p_bank, p_reference, -p_amount, -v_fee);
    END IF;
END $$;
