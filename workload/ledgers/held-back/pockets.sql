-- A wallet with a pocket for each currency, made on first use. A payment is in its sender's currency,
-- and keeps the quote that it was converted at under a random key.

CREATE SCHEMA bench_app;

CREATE DOMAIN bench_app.currency AS text CHECK (length(VALUE) = 3);

CREATE TABLE bench_app.market (
    currency bench_app.currency PRIMARY KEY,
    bid      numeric NOT NULL,
    ask      numeric NOT NULL
);

CREATE TABLE bench_app.corridors (
    remainder int PRIMARY KEY,
    currency  bench_app.currency NOT NULL REFERENCES bench_app.market
);
INSERT INTO bench_app.market VALUES ('EUR', 1, 1), ('GBP', 0.8512, 0.8518), ('PLN', 4.301, 4.309), ('CHF', 0.9402, 0.9410);
INSERT INTO bench_app.corridors VALUES (0, 'EUR'), (1, 'GBP'), (2, 'EUR'), (3, 'PLN'), (4, 'CHF');

CREATE TABLE accounts (
    id      bigint PRIMARY KEY,
    balance bigint NOT NULL CHECK (balance >= 0),
    entries bigint NOT NULL DEFAULT 0
);

CREATE TABLE bench_app.pockets (
    account  bigint NOT NULL REFERENCES accounts,
    currency bench_app.currency NOT NULL,
    net      numeric(24, 2) NOT NULL,
    PRIMARY KEY (account, currency)
);

CREATE TABLE bench_app.quotes (
    id        uuid PRIMARY KEY DEFAULT gen_random_uuid(),
    currency  bench_app.currency NOT NULL,
    rate      numeric NOT NULL,
    amount    numeric(24, 2) NOT NULL,
    quoted_at timestamptz NOT NULL DEFAULT now()
);

CREATE TABLE transfers (
    bank      int NOT NULL,
    reference bigint NOT NULL,
    payer     bigint NOT NULL,
    payee     bigint NOT NULL,
    amount    bigint NOT NULL CHECK (amount > 0),
    quote     uuid NOT NULL REFERENCES bench_app.quotes,
    PRIMARY KEY (bank, reference)
);

CREATE TABLE entries (
    account   bigint NOT NULL,
    number    bigint NOT NULL,
    bank      int NOT NULL,
    reference bigint NOT NULL,
    amount    bigint NOT NULL,
    balance   bigint NOT NULL,
    PRIMARY KEY (account, number)
);

CREATE PROCEDURE open_accounts(p_count bigint) LANGUAGE sql AS $$
    INSERT INTO accounts (id, balance) SELECT n, 1000000000000 FROM generate_series(1, p_count) n;
$$;

CREATE FUNCTION bench_app.quote(p_bank int, p_cents bigint) RETURNS bench_app.quotes LANGUAGE sql AS $$
    INSERT INTO bench_app.quotes (currency, rate, amount)
        SELECT m.currency, (m.bid + m.ask) / 2, p_cents * (m.bid + m.ask) / 200
        FROM bench_app.corridors c JOIN bench_app.market m USING (currency) WHERE c.remainder = p_bank % 5
    RETURNING *
$$;

CREATE PROCEDURE settle(p_bank int, p_reference bigint, p_payer bigint, p_payee bigint, p_amount bigint)
LANGUAGE plpgsql AS $$
DECLARE
    v_quote bench_app.quotes := bench_app.quote(p_bank, p_amount);
    v_ids   bigint[] := ARRAY[least(p_payer, p_payee), greatest(p_payer, p_payee)];
    v_sign  int;
BEGIN
    INSERT INTO transfers VALUES (p_bank, p_reference, p_payer, p_payee, p_amount, v_quote.id);
    FOR i IN 1..2 LOOP
        v_sign := CASE v_ids[i] WHEN p_payer THEN -1 ELSE 1 END;
        WITH posted AS (
            UPDATE accounts SET balance = balance + v_sign * p_amount, entries = entries + 1 WHERE id = v_ids[i] RETURNING *
        ), entered AS (
            INSERT INTO entries SELECT id, entries, p_bank, p_reference, v_sign * p_amount, balance FROM posted
        )
        INSERT INTO bench_app.pockets AS p SELECT id, v_quote.currency, v_sign * v_quote.amount FROM posted
            ON CONFLICT (account, currency) DO UPDATE SET net = p.net + excluded.net;
    END LOOP;
END $$;

CREATE VIEW bench_app.checks (name, found, expected) AS
    SELECT 'quotes',
        (SELECT count(*) FROM bench_app.quotes),
        (SELECT count(*) FROM transfers)
    UNION ALL SELECT 'currencies that do not net out',
        (SELECT count(*) FROM (SELECT FROM bench_app.pockets GROUP BY currency HAVING sum(net) <> 0) c),
        0
    UNION ALL SELECT 'euro pockets, weighted by account',
        (SELECT coalesce(sum(account * (net * 100)::bigint), 0) FROM bench_app.pockets WHERE currency = 'EUR'),
        (SELECT coalesce(sum(account * amount), 0) FROM entries WHERE bank % 5 IN (0, 2));
