-- Entries have their time of booking too, so that both tables can be retired by it (docs/retention.md).

CREATE TABLE accounts (
    id      bigint PRIMARY KEY,
    holder  text   NOT NULL,
    balance bigint NOT NULL CHECK (balance >= 0),  -- in cents
    entries bigint NOT NULL DEFAULT 0
);

-- (bank, reference) is the sender's idempotency key.
CREATE TABLE transfers (
    bank      int         NOT NULL,
    reference bigint      NOT NULL,
    payer     bigint      NOT NULL,
    payee     bigint      NOT NULL,
    amount    bigint      NOT NULL CHECK (amount > 0),
    booked_at timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (bank, reference)
);

-- An account's entries are numbered without gaps, and each carries the running balance.
CREATE TABLE entries (
    account   bigint NOT NULL,
    number    bigint NOT NULL,
    bank      int    NOT NULL,
    reference bigint NOT NULL,
    amount    bigint NOT NULL,
    balance   bigint NOT NULL,
    booked_at timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (account, number)
);

CREATE PROCEDURE open_accounts(p_count bigint) LANGUAGE sql AS $$
    INSERT INTO accounts SELECT n, 'holder ' || n, 1000000000000 FROM generate_series(1, p_count) n
$$;

CREATE PROCEDURE post(p_account bigint, p_bank int, p_reference bigint, p_amount bigint)
LANGUAGE plpgsql AS $$
DECLARE
    v_number  bigint;
    v_balance bigint;
BEGIN
    UPDATE accounts SET balance = balance + p_amount, entries = entries + 1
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
