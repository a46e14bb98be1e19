-- Settlement between banks, with a limit on what each may owe each other. A pair's row is made on first
-- use, by the loop of update and insert that is older than ON CONFLICT. Errors are translated for the caller.

CREATE SCHEMA bench_app;

CREATE TABLE accounts (
    id            bigint PRIMARY KEY,
    balance       bigint NOT NULL CHECK (balance >= 0),
    entries       bigint NOT NULL DEFAULT 0,
    bic           text NOT NULL UNIQUE,
    state         text NOT NULL DEFAULT 'live' CHECK (state IN ('live', 'suspended')),
    default_limit bigint NOT NULL DEFAULT 500000000000
);

CREATE TABLE bench_app.agreed_limits (
    debtor   bigint NOT NULL REFERENCES accounts,
    creditor bigint NOT NULL REFERENCES accounts,
    amount   bigint NOT NULL,
    PRIMARY KEY (debtor, creditor)
);

CREATE TABLE bench_app.exposures (
    low      bigint NOT NULL,
    high     bigint NOT NULL,
    low_owes bigint NOT NULL,
    payments bigint NOT NULL,
    PRIMARY KEY (low, high)
);

CREATE TABLE transfers (
    bank       int NOT NULL,
    reference  bigint NOT NULL,
    payer      bigint NOT NULL,
    payee      bigint NOT NULL,
    amount     bigint NOT NULL CHECK (amount > 0),
    operator   name NOT NULL DEFAULT session_user,
    settled_at timestamptz NOT NULL DEFAULT clock_timestamp(),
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
    INSERT INTO accounts (id, balance, bic) SELECT n, 1000000000000, 'BANK' || lpad(n::text, 8, '0') FROM generate_series(1, p_count) n;
    INSERT INTO bench_app.agreed_limits SELECT id, id + 1, 900000000000 FROM accounts WHERE id < p_count;
$$;

CREATE FUNCTION bench_app.add_exposure(p_debtor bigint, p_creditor bigint, p_amount bigint) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    v_low  bigint := least(p_debtor, p_creditor);
    v_high bigint := greatest(p_debtor, p_creditor);
    v_sign int := CASE WHEN p_debtor = v_low THEN 1 ELSE -1 END;
    v_owes bigint;
BEGIN
    LOOP
        UPDATE bench_app.exposures SET low_owes = low_owes + v_sign * p_amount, payments = payments + 1
            WHERE low = v_low AND high = v_high RETURNING low_owes INTO v_owes;
        IF FOUND THEN
            RETURN v_sign * v_owes;
        END IF;
        BEGIN
            INSERT INTO bench_app.exposures VALUES (v_low, v_high, v_sign * p_amount, 1);
            RETURN p_amount;
        EXCEPTION WHEN unique_violation THEN
            NULL;  -- Another transaction has made the row, so the update will now find it.
        END;
    END LOOP;
END $$;

CREATE PROCEDURE settle(p_bank int, p_reference bigint, p_payer bigint, p_payee bigint, p_amount bigint)
LANGUAGE plpgsql AS $$
DECLARE
    v_limit bigint;
    v_id    bigint;
    v_gain  bigint;
    v_after accounts;
BEGIN
    INSERT INTO transfers VALUES (p_bank, p_reference, p_payer, p_payee, p_amount);
    SELECT coalesce(l.amount, a.default_limit) INTO STRICT v_limit
        FROM accounts a LEFT JOIN bench_app.agreed_limits l ON l.debtor = p_payer AND l.creditor = a.id WHERE a.id = p_payee;
    IF bench_app.add_exposure(p_payer, p_payee, p_amount) > v_limit THEN
        RAISE check_violation USING MESSAGE = 'the bilateral limit is reached';
    END IF;
    FOR v_id IN SELECT unnest(ARRAY[p_payer, p_payee]) ORDER BY 1 LOOP
        v_gain := CASE WHEN v_id = p_payer THEN -p_amount ELSE p_amount END;
        UPDATE accounts SET balance = balance + v_gain, entries = entries + 1
            WHERE id = v_id AND state = 'live' RETURNING * INTO STRICT v_after;
        INSERT INTO entries VALUES (v_id, v_after.entries, p_bank, p_reference, v_gain, v_after.balance);
    END LOOP;
EXCEPTION WHEN no_data_found THEN
    RAISE EXCEPTION 'participant % or % is not live', p_payer, p_payee USING ERRCODE = 'PX001';
END $$;

CREATE VIEW bench_app.checks (name, found, expected) AS
    SELECT 'payments between pairs',
        (SELECT coalesce(sum(payments), 0) FROM bench_app.exposures),
        (SELECT count(*) FROM transfers WHERE operator = session_user)
    UNION ALL SELECT 'exposures, weighted by pair',
        (SELECT coalesce(sum((high - low) * low_owes), 0) FROM bench_app.exposures),
        (SELECT coalesce(sum((payee - payer) * amount), 0) FROM transfers);
