-- Random keys everywhere. A client would send them; here they are derived from its numbers.

CREATE TABLE accounts (
    key     uuid   PRIMARY KEY,
    id      bigint NOT NULL,
    balance bigint NOT NULL CHECK (balance >= 0),
    entries bigint NOT NULL DEFAULT 0
);

CREATE TABLE transfers (
    key       uuid        PRIMARY KEY,
    bank      int         NOT NULL,
    reference bigint      NOT NULL,
    payer     bigint      NOT NULL,
    payee     bigint      NOT NULL,
    amount    bigint      NOT NULL,
    booked_at timestamptz NOT NULL DEFAULT now()
);

CREATE TABLE entries (
    key       uuid   PRIMARY KEY DEFAULT gen_random_uuid(),
    account   bigint NOT NULL,
    number    bigint NOT NULL,
    bank      int    NOT NULL,
    reference bigint NOT NULL,
    amount    bigint NOT NULL,
    balance   bigint NOT NULL
);

CREATE PROCEDURE open_accounts(p_count bigint) LANGUAGE sql AS $$
    INSERT INTO accounts SELECT md5(n::text)::uuid, n, 1000000000000 FROM generate_series(1, p_count) n
$$;

CREATE PROCEDURE settle(p_bank int, p_reference bigint, p_payer bigint, p_payee bigint, p_amount bigint)
LANGUAGE plpgsql AS $$
DECLARE
    v_payer accounts%ROWTYPE;
    v_payee accounts%ROWTYPE;
BEGIN
    UPDATE accounts SET balance = balance - p_amount, entries = entries + 1
        WHERE key = md5(p_payer::text)::uuid RETURNING * INTO STRICT v_payer;
    UPDATE accounts SET balance = balance + p_amount, entries = entries + 1
        WHERE key = md5(p_payee::text)::uuid RETURNING * INTO STRICT v_payee;
    INSERT INTO entries (account, number, bank, reference, amount, balance) VALUES
        (p_payer, v_payer.entries, p_bank, p_reference, -p_amount, v_payer.balance),
        (p_payee, v_payee.entries, p_bank, p_reference, p_amount, v_payee.balance);
    INSERT INTO transfers VALUES
        (md5(p_bank || '/' || p_reference)::uuid, p_bank, p_reference, p_payer, p_payee, p_amount);
END $$;
