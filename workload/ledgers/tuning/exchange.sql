-- Several currencies. The books are in euro cents, and each entry also has its value in the account's
-- currency, at the latest rate. The bank's position in each currency is kept in eight rows.

CREATE SCHEMA bench_app;

CREATE TABLE bench_app.currencies (
    code     char(3) PRIMARY KEY,
    decimals int NOT NULL
);

CREATE TABLE bench_app.rates (
    currency   char(3) NOT NULL REFERENCES bench_app.currencies,
    valid_from timestamptz NOT NULL,
    per_euro   numeric(18, 8) NOT NULL,
    PRIMARY KEY (currency, valid_from)
);

CREATE TABLE bench_app.positions (
    currency char(3) NOT NULL REFERENCES bench_app.currencies,
    shard    int NOT NULL,
    amount   numeric(24, 3) NOT NULL DEFAULT 0,
    PRIMARY KEY (currency, shard)
);
INSERT INTO bench_app.currencies VALUES ('EUR', 2), ('USD', 2), ('JPY', 0), ('KWD', 3);
INSERT INTO bench_app.rates
    SELECT code, timestamptz '2020-01-01 00:00+00' + day * interval '1 day', rate * (1 + day * drift)
    FROM (VALUES ('EUR', 1, 0), ('USD', 1.08, 0.001), ('JPY', 161.3, 0.002), ('KWD', 0.33, -0.001)) r (code, rate, drift),
        generate_series(0, 30) day;
INSERT INTO bench_app.positions (currency, shard) SELECT code, shard FROM bench_app.currencies, generate_series(0, 7) shard;

CREATE TABLE accounts (
    id       bigint PRIMARY KEY,
    balance  bigint NOT NULL CHECK (balance >= 0),
    entries  bigint NOT NULL DEFAULT 0,
    currency char(3) NOT NULL REFERENCES bench_app.currencies
);

CREATE TABLE transfers (
    bank       int NOT NULL,
    reference  bigint NOT NULL,
    payer      bigint NOT NULL,
    payee      bigint NOT NULL,
    amount     bigint NOT NULL CHECK (amount > 0),
    value_date date NOT NULL DEFAULT current_date,
    PRIMARY KEY (bank, reference)
);

CREATE TABLE entries (
    account      bigint NOT NULL,
    number       bigint NOT NULL,
    bank         int NOT NULL,
    reference    bigint NOT NULL,
    amount       bigint NOT NULL,
    balance      bigint NOT NULL,
    currency     char(3) NOT NULL,
    local_amount numeric(24, 3) NOT NULL,
    PRIMARY KEY (account, number)
);

CREATE PROCEDURE open_accounts(p_count bigint) LANGUAGE sql AS $$
    INSERT INTO accounts (id, balance, currency)
        SELECT n, 1000000000000, (ARRAY['EUR', 'EUR', 'EUR', 'USD', 'USD', 'JPY', 'KWD'])[1 + n % 7] FROM generate_series(1, p_count) n;
$$;

CREATE FUNCTION bench_app.from_cents(p_cents bigint, p_currency char(3)) RETURNS numeric LANGUAGE sql STABLE AS $$
    SELECT round(p_cents / 100.0 * r.per_euro, c.decimals)
    FROM bench_app.rates r JOIN bench_app.currencies c ON c.code = r.currency
    WHERE r.currency = p_currency AND r.valid_from <= now() ORDER BY r.valid_from DESC LIMIT 1
$$;

CREATE FUNCTION bench_app.book(p_account bigint, p_bank int, p_reference bigint, p_cents bigint,
                               OUT o_currency char(3), OUT o_amount numeric) LANGUAGE plpgsql AS $$
DECLARE
    v_number  bigint;
    v_balance bigint;
BEGIN
    UPDATE accounts SET balance = balance + p_cents, entries = entries + 1
        WHERE id = p_account RETURNING entries, balance, currency INTO STRICT v_number, v_balance, o_currency;
    o_amount := bench_app.from_cents(p_cents, o_currency);
    INSERT INTO entries VALUES (p_account, v_number, p_bank, p_reference, p_cents, v_balance, o_currency, o_amount);
END $$;

CREATE PROCEDURE settle(p_bank int, p_reference bigint, p_payer bigint, p_payee bigint, p_amount bigint)
LANGUAGE plpgsql AS $$
DECLARE
    v_debit  record;
    v_credit record;
    v_shard  int := p_bank % 8;
BEGIN
    INSERT INTO transfers VALUES (p_bank, p_reference, p_payer, p_payee, p_amount);
    PERFORM FROM accounts WHERE id IN (p_payer, p_payee) ORDER BY id FOR NO KEY UPDATE;
    SELECT * INTO v_debit FROM bench_app.book(p_payer, p_bank, p_reference, -p_amount);
    SELECT * INTO v_credit FROM bench_app.book(p_payee, p_bank, p_reference, p_amount);
    IF v_debit.o_currency <> v_credit.o_currency THEN
        PERFORM FROM bench_app.positions
            WHERE currency IN (v_debit.o_currency, v_credit.o_currency) AND shard = v_shard ORDER BY currency FOR UPDATE;
        UPDATE bench_app.positions SET amount = amount - v_debit.o_amount WHERE currency = v_debit.o_currency AND shard = v_shard;
        UPDATE bench_app.positions SET amount = amount - v_credit.o_amount WHERE currency = v_credit.o_currency AND shard = v_shard;
    END IF;
END $$;

CREATE VIEW bench_app.open_positions AS
    SELECT currency, sum(amount) AS amount
    FROM (SELECT currency, amount FROM bench_app.positions UNION ALL SELECT currency, local_amount FROM entries) both_sides
    GROUP BY currency;

CREATE VIEW bench_app.checks (name, found, expected) AS
    SELECT 'currencies whose position does not mirror their entries',
        (SELECT count(*) FROM bench_app.open_positions WHERE amount <> 0),
        0
    UNION ALL SELECT 'euro entries at another rate',
        (SELECT count(*) FROM entries WHERE currency = 'EUR' AND local_amount * 100 <> amount),
        0;
