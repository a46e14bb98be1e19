-- Wider rows and more indexes. All transfers meet at the end of the one on the time of booking.

CREATE TABLE accounts (
    id         bigint      PRIMARY KEY,
    holder     text        NOT NULL UNIQUE,
    address    text        NOT NULL DEFAULT repeat('a', 120),
    currency   char(3)     NOT NULL DEFAULT 'EUR',
    balance    bigint      NOT NULL CHECK (balance >= 0),
    entries    bigint      NOT NULL DEFAULT 0,
    changed_at timestamptz NOT NULL DEFAULT now()
);

CREATE TABLE transfers (
    bank      int            NOT NULL,
    reference bigint         NOT NULL,
    payer     bigint         NOT NULL REFERENCES accounts,
    payee     bigint         NOT NULL REFERENCES accounts,
    amount    bigint         NOT NULL CHECK (amount > 0),
    fee       numeric(12, 4) NOT NULL DEFAULT 0.0125,
    purpose   text           NOT NULL DEFAULT repeat('p', 140),
    booked_at timestamptz    NOT NULL DEFAULT now(),
    PRIMARY KEY (bank, reference)
);
CREATE INDEX ON transfers (booked_at);
CREATE INDEX ON transfers (payer, booked_at);
CREATE INDEX ON transfers (payee, booked_at);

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
    INSERT INTO accounts (id, holder, balance)
        SELECT n, 'holder ' || n, 1000000000000 FROM generate_series(1, p_count) n
$$;

CREATE PROCEDURE post(p_account bigint, p_bank int, p_reference bigint, p_amount bigint)
LANGUAGE plpgsql AS $$
DECLARE
    v_number  bigint;
    v_balance bigint;
BEGIN
    UPDATE accounts SET balance = balance + p_amount, entries = entries + 1, changed_at = now()
        WHERE id = p_account RETURNING entries, balance INTO v_number, v_balance;
    IF NOT FOUND THEN
        RAISE EXCEPTION 'account % does not exist', p_account;
    END IF;
    INSERT INTO entries VALUES (p_account, v_number, p_bank, p_reference, p_amount, v_balance);
END $$;

-- The lower account is posted first, so that a database with row locks never deadlocks.
CREATE PROCEDURE settle(p_bank int, p_reference bigint, p_payer bigint, p_payee bigint, p_amount bigint)
LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO transfers (bank, reference, payer, payee, amount)
        VALUES (p_bank, p_reference, p_payer, p_payee, p_amount);
    IF p_payer < p_payee THEN
        CALL post(p_payer, p_bank, p_reference, -p_amount);
        CALL post(p_payee, p_bank, p_reference, p_amount);
    ELSE
        CALL post(p_payee, p_bank, p_reference, p_amount);
        CALL post(p_payer, p_bank, p_reference, -p_amount);
    END IF;
END $$;
