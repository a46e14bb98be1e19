-- A thousand tenants in shared tables. The tenant is the first column of every key.
-- Account 0 of each tenant collects its fees.

CREATE TABLE wallets (
    tenant   int    NOT NULL,
    id       bigint NOT NULL,
    owner    text   NOT NULL,
    balance  bigint NOT NULL CHECK (balance >= 0),
    postings bigint NOT NULL DEFAULT 0,
    PRIMARY KEY (tenant, id)
);

CREATE TABLE orders (
    tenant       int         NOT NULL,
    reference    bigint      NOT NULL,
    payer        bigint      NOT NULL,
    payee_tenant int         NOT NULL,
    payee        bigint      NOT NULL,
    amount       bigint      NOT NULL CHECK (amount > 0),
    fee          bigint      NOT NULL,
    booked_at    timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (tenant, reference)
);

CREATE TABLE postings (
    tenant    int    NOT NULL,
    wallet    bigint NOT NULL,
    number    bigint NOT NULL,
    reference bigint NOT NULL,
    amount    bigint NOT NULL,
    balance   bigint NOT NULL,
    PRIMARY KEY (tenant, wallet, number)
);

CREATE PROCEDURE post(p_tenant int, p_wallet bigint, p_reference bigint, p_amount bigint)
LANGUAGE plpgsql AS $$
DECLARE
    v_number  bigint;
    v_balance bigint;
BEGIN
    UPDATE wallets SET balance = balance + p_amount, postings = postings + 1
        WHERE tenant = p_tenant AND id = p_wallet RETURNING postings, balance INTO v_number, v_balance;
    IF NOT FOUND THEN
        RAISE EXCEPTION 'wallet % does not exist', p_wallet;
    END IF;
    INSERT INTO postings VALUES (p_tenant, p_wallet, v_number, p_reference, p_amount, v_balance);
END $$;

-- Wallets are posted in one order, and the fee last, so that a database with row locks never deadlocks.
CREATE PROCEDURE pay(p_tenant int, p_reference bigint, p_payer bigint, p_payee_tenant int, p_payee bigint, p_amount bigint, p_fee bigint)
LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO orders (tenant, reference, payer, payee_tenant, payee, amount, fee)
        VALUES (p_tenant, p_reference, p_payer, p_payee_tenant, p_payee, p_amount, p_fee);
    IF p_tenant < p_payee_tenant OR p_tenant = p_payee_tenant AND p_payer < p_payee THEN
        CALL post(p_tenant, p_payer, p_reference, -p_amount - p_fee);
        CALL post(p_payee_tenant, p_payee, p_reference, p_amount);
    ELSE
        CALL post(p_payee_tenant, p_payee, p_reference, p_amount);
        CALL post(p_tenant, p_payer, p_reference, -p_amount - p_fee);
    END IF;
    IF p_fee > 0 THEN
        CALL post(p_tenant, 0, p_reference, p_fee);
    END IF;
END $$;
