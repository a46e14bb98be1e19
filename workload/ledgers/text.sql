-- Composite keys of text, and foreign keys.

CREATE TABLE accounts (
    branch  varchar(11) NOT NULL,
    iban    varchar(34) NOT NULL,
    id      bigint      NOT NULL,
    balance bigint      NOT NULL CHECK (balance >= 0),
    entries bigint      NOT NULL DEFAULT 0,
    PRIMARY KEY (branch, iban)
);

CREATE TABLE transfers (
    key       text        PRIMARY KEY,
    bank      int         NOT NULL,
    reference bigint      NOT NULL,
    payer     bigint      NOT NULL,
    payee     bigint      NOT NULL,
    amount    bigint      NOT NULL,
    booked_at timestamptz NOT NULL DEFAULT now()
);

CREATE TABLE entries (
    branch    varchar(11) NOT NULL,
    iban      varchar(34) NOT NULL,
    transfer  text        NOT NULL REFERENCES transfers,
    account   bigint      NOT NULL,
    number    bigint      NOT NULL,
    bank      int         NOT NULL,
    reference bigint      NOT NULL,
    amount    bigint      NOT NULL,
    balance   bigint      NOT NULL,
    PRIMARY KEY (branch, iban, number),
    FOREIGN KEY (branch, iban) REFERENCES accounts
);

CREATE PROCEDURE open_accounts(p_count bigint) LANGUAGE sql AS $$
    INSERT INTO accounts SELECT 'TLLYDE' || n % 97, 'DE' || lpad(n::text, 20, '0'), n, 1000000000000
        FROM generate_series(1, p_count) n
$$;

CREATE PROCEDURE post(p_account bigint, p_key text, p_bank int, p_reference bigint, p_amount bigint)
LANGUAGE plpgsql AS $$
DECLARE
    v_branch text := 'TLLYDE' || p_account % 97;
    v_iban   text := 'DE' || lpad(p_account::text, 20, '0');
BEGIN
    WITH posted AS (
        UPDATE accounts SET balance = balance + p_amount, entries = entries + 1
            WHERE branch = v_branch AND iban = v_iban RETURNING entries, balance
    )
    INSERT INTO entries
        SELECT v_branch, v_iban, p_key, p_account, entries, p_bank, p_reference, p_amount, balance FROM posted;
END $$;

CREATE PROCEDURE settle(p_bank int, p_reference bigint, p_payer bigint, p_payee bigint, p_amount bigint)
LANGUAGE plpgsql AS $$
DECLARE
    v_key text := 'bank-' || p_bank || '/' || p_reference;
BEGIN
    INSERT INTO transfers VALUES (v_key, p_bank, p_reference, p_payer, p_payee, p_amount)
        ON CONFLICT DO NOTHING;
    IF NOT FOUND THEN
        RAISE unique_violation;
    END IF;
    CALL post(least(p_payer, p_payee), v_key, p_bank, p_reference,
              CASE WHEN p_payer < p_payee THEN -p_amount ELSE p_amount END);
    CALL post(greatest(p_payer, p_payee), v_key, p_bank, p_reference,
              CASE WHEN p_payer < p_payee THEN p_amount ELSE -p_amount END);
END $$;
