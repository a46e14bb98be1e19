-- Spending limits. A loop goes through the rules of the payer's tier, and counts the payment in each
-- rule's period. Both parties are screened against a list, and large payments are flagged for review.

CREATE SCHEMA bench_app;

CREATE TABLE bench_app.rules (
    tier       int NOT NULL,
    period     text NOT NULL,
    max_amount bigint NOT NULL,
    max_count  bigint NOT NULL,
    PRIMARY KEY (tier, period)
);
INSERT INTO bench_app.rules
    SELECT tier, period, tier * 100000000000000, tier * 1000000000::bigint
    FROM generate_series(1, 3) tier, unnest(ARRAY['day', 'month']) period;

CREATE TABLE accounts (
    id      bigint PRIMARY KEY,
    balance bigint NOT NULL CHECK (balance >= 0),
    entries bigint NOT NULL DEFAULT 0,
    tier    int NOT NULL
);

CREATE TABLE bench_app.blocked (
    account bigint PRIMARY KEY,
    reason  text NOT NULL
);

CREATE TABLE bench_app.spending (
    account  bigint NOT NULL,
    period   text NOT NULL,
    starts   date NOT NULL,
    amount   bigint NOT NULL,
    payments bigint NOT NULL,
    PRIMARY KEY (account, period, starts)
);

CREATE TABLE bench_app.reviews (
    id        bigserial PRIMARY KEY,
    bank      int NOT NULL,
    reference bigint NOT NULL,
    raised_at timestamptz NOT NULL DEFAULT clock_timestamp()
);

CREATE TABLE transfers (
    bank      int NOT NULL,
    reference bigint NOT NULL,
    payer     bigint NOT NULL,
    payee     bigint NOT NULL,
    amount    bigint NOT NULL CHECK (amount > 0),
    booked_at timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (bank, reference)
);
CREATE INDEX ON transfers (payer, booked_at);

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
    INSERT INTO accounts (id, balance, tier) SELECT n, 1000000000000, 1 + n % 3 FROM generate_series(1, p_count) n;
    INSERT INTO bench_app.blocked SELECT p_count + n, 'closed for fraud' FROM generate_series(1, 200) n;
$$;

CREATE PROCEDURE settle(p_bank int, p_reference bigint, p_payer bigint, p_payee bigint, p_amount bigint)
LANGUAGE plpgsql AS $$
DECLARE
    v_rule    record;
    v_spent   bench_app.spending;
    v_account bigint;
    v_gain    bigint;
BEGIN
    IF EXISTS (SELECT FROM bench_app.blocked WHERE account IN (p_payer, p_payee)) THEN
        RAISE insufficient_privilege USING MESSAGE = 'a party is blocked';
    END IF;
    INSERT INTO transfers VALUES (p_bank, p_reference, p_payer, p_payee, p_amount);
    FOR v_rule IN SELECT r.* FROM bench_app.rules r JOIN accounts a USING (tier) WHERE a.id = p_payer ORDER BY r.period LOOP
        INSERT INTO bench_app.spending AS s VALUES (p_payer, v_rule.period, date_trunc(v_rule.period, now())::date, p_amount, 1)
            ON CONFLICT (account, period, starts) DO UPDATE SET amount = s.amount + p_amount, payments = s.payments + 1
            RETURNING * INTO v_spent;
        IF v_spent.amount > v_rule.max_amount OR v_spent.payments > v_rule.max_count THEN
            RAISE check_violation USING MESSAGE = format('the limit for the %s is reached', v_rule.period);
        END IF;
    END LOOP;
    FOREACH v_account IN ARRAY ARRAY[least(p_payer, p_payee), greatest(p_payer, p_payee)] LOOP
        v_gain := CASE WHEN v_account = p_payer THEN -p_amount ELSE p_amount END;
        UPDATE accounts SET balance = balance + v_gain, entries = entries + 1 WHERE id = v_account;
        INSERT INTO entries SELECT id, entries, p_bank, p_reference, v_gain, balance FROM accounts WHERE id = v_account;
    END LOOP;
    IF p_amount > 98000 THEN
        INSERT INTO bench_app.reviews (bank, reference) VALUES (p_bank, p_reference);
    END IF;
END $$;

CREATE VIEW bench_app.checks (name, found, expected) AS
    SELECT 'spent by day, weighted by account',
        (SELECT coalesce(sum(account * amount), 0) FROM bench_app.spending WHERE period = 'day'),
        (SELECT coalesce(sum(payer * amount), 0) FROM transfers)
    UNION ALL SELECT 'payments by month',
        (SELECT coalesce(sum(payments), 0) FROM bench_app.spending WHERE period = 'month'),
        (SELECT count(*) FROM transfers)
    UNION ALL SELECT 'reviews',
        (SELECT count(*) FROM bench_app.reviews),
        (SELECT count(*) FROM transfers WHERE amount > 98000);
