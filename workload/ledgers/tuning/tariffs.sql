-- A retail bank's fees. The payer's plan and the amount choose a tariff, unless the account has a
-- rate of its own. Fees are invoiced later, so they accrue by account and month.

CREATE SCHEMA bench_app;

CREATE TABLE bench_app.plans (
    code text PRIMARY KEY,
    name text NOT NULL
);

CREATE TABLE bench_app.tariffs (
    plan         text NOT NULL REFERENCES bench_app.plans,
    from_amount  bigint NOT NULL,
    fixed        bigint NOT NULL,
    basis_points int NOT NULL,
    PRIMARY KEY (plan, from_amount)
);
INSERT INTO bench_app.plans VALUES ('basic', 'Basic'), ('business', 'Business');
INSERT INTO bench_app.tariffs VALUES
    ('basic', 0, 10, 0), ('basic', 10000, 10, 25), ('basic', 50000, 0, 40), ('business', 0, 5, 10), ('business', 75000, 50, 0);

CREATE TABLE accounts (
    id      bigint PRIMARY KEY,
    balance bigint NOT NULL CHECK (balance >= 0),
    entries bigint NOT NULL DEFAULT 0,
    plan    text NOT NULL REFERENCES bench_app.plans
);

CREATE TABLE bench_app.special_rates (
    account      bigint PRIMARY KEY REFERENCES accounts,
    basis_points int NOT NULL
);

CREATE TABLE bench_app.accrued_fees (
    account  bigint NOT NULL,
    month    date NOT NULL,
    payments int NOT NULL,
    fees     bigint NOT NULL,
    PRIMARY KEY (account, month)
);

CREATE TABLE transfers (
    bank      int NOT NULL,
    reference bigint NOT NULL,
    payer     bigint NOT NULL,
    payee     bigint NOT NULL,
    amount    bigint NOT NULL CHECK (amount > 0),
    fee       bigint NOT NULL,
    booked_at timestamptz NOT NULL DEFAULT now(),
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
    INSERT INTO accounts (id, balance, plan)
        SELECT n, 1000000000000, CASE WHEN n % 3 = 0 THEN 'business' ELSE 'basic' END FROM generate_series(1, p_count) n;
    INSERT INTO bench_app.special_rates SELECT id, 7 FROM accounts WHERE id % 10 = 0;
$$;

CREATE FUNCTION bench_app.fee_for(p_account bigint, p_amount bigint) RETURNS bigint LANGUAGE plpgsql STABLE AS $$
DECLARE
    v_points int;
    v_fixed  bigint;
BEGIN
    SELECT basis_points INTO v_points FROM bench_app.special_rates WHERE account = p_account;
    IF FOUND THEN
        RETURN p_amount * v_points / 10000;
    END IF;
    SELECT t.fixed, t.basis_points INTO STRICT v_fixed, v_points
        FROM accounts a JOIN bench_app.tariffs t ON t.plan = a.plan
        WHERE a.id = p_account AND t.from_amount <= p_amount ORDER BY t.from_amount DESC LIMIT 1;
    RETURN v_fixed + p_amount * v_points / 10000;
END $$;

CREATE PROCEDURE bench_app.book(p_account bigint, p_bank int, p_reference bigint, p_amount bigint)
LANGUAGE plpgsql AS $$
DECLARE
    v_account accounts;
BEGIN
    UPDATE accounts SET balance = balance + p_amount, entries = entries + 1 WHERE id = p_account RETURNING * INTO v_account;
    IF FOUND THEN
        INSERT INTO entries VALUES (p_account, v_account.entries, p_bank, p_reference, p_amount, v_account.balance);
    ELSE
        RAISE EXCEPTION 'no account %', p_account;
    END IF;
END $$;

CREATE PROCEDURE settle(p_bank int, p_reference bigint, p_payer bigint, p_payee bigint, p_amount bigint)
LANGUAGE plpgsql AS $$
DECLARE
    v_fee bigint := bench_app.fee_for(p_payer, p_amount);
BEGIN
    INSERT INTO transfers VALUES (p_bank, p_reference, p_payer, p_payee, p_amount, v_fee);
    IF p_payer < p_payee THEN
        CALL bench_app.book(p_payer, p_bank, p_reference, -p_amount);
        CALL bench_app.book(p_payee, p_bank, p_reference, p_amount);
    ELSE
        CALL bench_app.book(p_payee, p_bank, p_reference, p_amount);
        CALL bench_app.book(p_payer, p_bank, p_reference, -p_amount);
    END IF;
    INSERT INTO bench_app.accrued_fees AS f VALUES (p_payer, date_trunc('month', now())::date, 1, v_fee)
        ON CONFLICT (account, month) DO UPDATE SET payments = f.payments + 1, fees = f.fees + excluded.fees;
END $$;

CREATE VIEW bench_app.checks (name, found, expected) AS
    SELECT 'payments charged',
        (SELECT coalesce(sum(payments), 0) FROM bench_app.accrued_fees),
        (SELECT count(*) FROM transfers)
    UNION ALL SELECT 'fees, weighted by account',
        (SELECT coalesce(sum(account * fees), 0) FROM bench_app.accrued_fees),
        (SELECT coalesce(sum(payer * fee), 0) FROM transfers)
    UNION ALL SELECT 'wrong special fees',
        (SELECT count(*) FROM transfers WHERE payer % 10 = 0 AND fee <> amount * 7 / 10000),
        0;
