-- A transfer has two random keys, and both must be new. Entries are numbered as in schema.sql.

CREATE TABLE accounts (
    id      bigint PRIMARY KEY,
    balance bigint NOT NULL CHECK (balance >= 0),
    entries bigint NOT NULL DEFAULT 0
);

CREATE TABLE transfers (
    key        uuid        PRIMARY KEY,
    end_to_end uuid        NOT NULL UNIQUE,
    bank       int         NOT NULL,
    reference  bigint      NOT NULL,
    payer      bigint      NOT NULL,
    payee      bigint      NOT NULL,
    amount     bigint      NOT NULL,
    booked_at  timestamptz NOT NULL DEFAULT now()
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

CREATE PROCEDURE post(p_account bigint, p_bank int, p_reference bigint, p_amount bigint)
LANGUAGE plpgsql AS $$
DECLARE
    v_number  bigint;
    v_balance bigint;
BEGIN
    UPDATE accounts SET balance = balance + p_amount, entries = entries + 1
        WHERE id = p_account RETURNING entries, balance INTO STRICT v_number, v_balance;
    INSERT INTO entries VALUES (p_account, v_number, p_bank, p_reference, p_amount, v_balance);
END $$;

CREATE PROCEDURE settle(p_bank int, p_reference bigint, p_payer bigint, p_payee bigint, p_amount bigint)
LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO transfers VALUES (
        md5(p_bank || '/' || p_reference)::uuid, md5(p_reference || '@' || p_bank)::uuid,
        p_bank, p_reference, p_payer, p_payee, p_amount);
    IF p_payer < p_payee THEN
        CALL post(p_payer, p_bank, p_reference, -p_amount);
        CALL post(p_payee, p_bank, p_reference, p_amount);
    ELSE
        CALL post(p_payee, p_bank, p_reference, p_amount);
        CALL post(p_payer, p_bank, p_reference, -p_amount);
    END IF;
END $$;
