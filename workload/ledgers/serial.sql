-- Serial keys, so that every transfer appends to the same two leaves. Accounts are locked, read,
-- checked by the procedure and then written.

CREATE TABLE accounts (
    id      bigint PRIMARY KEY,
    balance bigint NOT NULL,
    entries bigint NOT NULL DEFAULT 0
);

CREATE TABLE transfers (
    serial    bigserial   PRIMARY KEY,
    bank      int         NOT NULL,
    reference bigint      NOT NULL,
    payer     bigint      NOT NULL,
    payee     bigint      NOT NULL,
    amount    bigint      NOT NULL,
    booked_at timestamptz NOT NULL DEFAULT now(),
    UNIQUE (bank, reference)
);

CREATE TABLE entries (
    serial    bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    transfer  bigint NOT NULL,
    account   bigint NOT NULL,
    number    bigint NOT NULL,
    bank      int    NOT NULL,
    reference bigint NOT NULL,
    amount    bigint NOT NULL,
    balance   bigint NOT NULL
);
CREATE INDEX ON entries (account, serial);

CREATE PROCEDURE open_accounts(p_count bigint) LANGUAGE sql AS $$
    INSERT INTO accounts SELECT n, 1000000000000 FROM generate_series(1, p_count) n
$$;

CREATE PROCEDURE settle(p_bank int, p_reference bigint, p_payer bigint, p_payee bigint, p_amount bigint)
LANGUAGE plpgsql AS $$
DECLARE
    v_transfer bigint;
    v_account  record;
    v_gain     bigint;
BEGIN
    INSERT INTO transfers (bank, reference, payer, payee, amount)
        VALUES (p_bank, p_reference, p_payer, p_payee, p_amount) RETURNING serial INTO v_transfer;
    FOR v_account IN
        SELECT id, balance, entries FROM accounts WHERE id IN (p_payer, p_payee) ORDER BY id FOR UPDATE
    LOOP
        v_gain := CASE WHEN v_account.id = p_payer THEN -p_amount ELSE p_amount END;
        IF v_account.balance + v_gain < 0 THEN
            RAISE check_violation;
        END IF;
        UPDATE accounts SET balance = v_account.balance + v_gain, entries = v_account.entries + 1
            WHERE id = v_account.id;
        INSERT INTO entries (transfer, account, number, bank, reference, amount, balance)
            VALUES (v_transfer, v_account.id, v_account.entries + 1, p_bank, p_reference, v_gain,
                    v_account.balance + v_gain);
    END LOOP;
END $$;
