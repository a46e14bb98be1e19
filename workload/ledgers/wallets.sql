-- Wallets with a state, a currency and a daily limit, and a journal in decimals with details in JSON.

DROP TABLE IF EXISTS bench_turnover, bench_currencies CASCADE;
DROP TYPE IF EXISTS bench_wallet_state, bench_side CASCADE;

CREATE TYPE bench_wallet_state AS ENUM ('open', 'frozen', 'closed');
CREATE TYPE bench_side AS ENUM ('debit', 'credit');

CREATE TABLE bench_currencies (code char(3) PRIMARY KEY, unit numeric NOT NULL);
INSERT INTO bench_currencies VALUES ('EUR', 0.01), ('JPY', 1);

CREATE TABLE accounts (
    id          bigint         PRIMARY KEY,
    state       bench_wallet_state NOT NULL DEFAULT 'open',
    currency    char(3)        NOT NULL DEFAULT 'EUR',
    daily_limit numeric(18, 2),
    balance     bigint         NOT NULL CHECK (balance >= 0),
    entries     bigint         NOT NULL DEFAULT 0,
    updated_at  timestamptz
);

CREATE TABLE bench_turnover (
    account bigint         NOT NULL,
    day     date           NOT NULL,
    paid    numeric(18, 2) NOT NULL,
    PRIMARY KEY (account, day)
);

CREATE TABLE transfers (
    bank      int    NOT NULL,
    reference bigint NOT NULL,
    payer     bigint NOT NULL,
    payee     bigint NOT NULL,
    amount    bigint NOT NULL,
    details   jsonb  NOT NULL,
    PRIMARY KEY (bank, reference),
    CHECK (amount > 0 AND payer <> payee)
);

CREATE TABLE entries (
    account   bigint         NOT NULL REFERENCES accounts,
    number    bigint         NOT NULL,
    bank      int            NOT NULL,
    reference bigint         NOT NULL,
    side      bench_side     NOT NULL,
    value     numeric(18, 2) NOT NULL CHECK (value > 0),
    amount    bigint         NOT NULL,
    balance   bigint         NOT NULL,
    PRIMARY KEY (account, number),
    FOREIGN KEY (bank, reference) REFERENCES transfers
);

CREATE OR REPLACE FUNCTION bench_touch() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.updated_at := now();
    RETURN NEW;
END $$;
CREATE TRIGGER touch BEFORE UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION bench_touch();

CREATE PROCEDURE open_accounts(p_count bigint) LANGUAGE sql AS $$
    INSERT INTO accounts (id, balance) SELECT n, 1000000000000 FROM generate_series(1, p_count) n
$$;

CREATE PROCEDURE settle(p_bank int, p_reference bigint, p_payer bigint, p_payee bigint, p_amount bigint)
LANGUAGE plpgsql AS $$
DECLARE
    v_payer   accounts%ROWTYPE;
    v_payee   accounts%ROWTYPE;
    v_value   numeric;
    v_paid    numeric;
    v_account bigint;
    v_gain    bigint;
    v_number  bigint;
    v_balance bigint;
BEGIN
    PERFORM 1 FROM accounts WHERE id = ANY (ARRAY[p_payer, p_payee]) ORDER BY id FOR UPDATE;
    IF EXISTS (SELECT 1 FROM transfers WHERE bank = p_bank AND reference = p_reference) THEN
        RAISE unique_violation USING MESSAGE = format('transfer %s/%s is known', p_bank, p_reference);
    END IF;
    SELECT * INTO STRICT v_payer FROM accounts WHERE id = p_payer;
    SELECT * INTO STRICT v_payee FROM accounts WHERE id = p_payee;
    IF v_payer.state <> 'open' OR v_payee.state = 'closed' OR v_payer.currency <> v_payee.currency THEN
        RAISE EXCEPTION 'wallet % cannot pay wallet %', p_payer, p_payee;
    END IF;
    v_value := p_amount * (SELECT unit FROM bench_currencies WHERE code = v_payer.currency);
    INSERT INTO bench_turnover VALUES (p_payer, current_date, v_value)
        ON CONFLICT (account, day) DO UPDATE SET paid = bench_turnover.paid + excluded.paid RETURNING paid INTO v_paid;
    IF v_payer.daily_limit IS NOT NULL AND v_paid > v_payer.daily_limit THEN
        RAISE check_violation;
    END IF;
    INSERT INTO transfers VALUES (p_bank, p_reference, p_payer, p_payee, p_amount,
                                  jsonb_build_object('channel', 'api', 'value', v_value));
    FOREACH v_account IN ARRAY ARRAY[p_payer, p_payee] LOOP
        v_gain := CASE v_account WHEN p_payer THEN -p_amount ELSE p_amount END;
        SELECT coalesce(max(number), 0) + 1 INTO v_number FROM entries WHERE account = v_account;
        UPDATE accounts SET balance = balance + v_gain, entries = v_number
            WHERE id = v_account RETURNING balance INTO v_balance;
        INSERT INTO entries VALUES (v_account, v_number, p_bank, p_reference,
            CASE WHEN v_gain < 0 THEN 'debit' ELSE 'credit' END::bench_side, v_value, v_gain, v_balance);
    END LOOP;
END $$;
