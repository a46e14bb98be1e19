-- One audit trigger for every table. It keeps the rows as JSON, with the user, the application and
-- the transaction.

CREATE SCHEMA bench_app;

CREATE TABLE accounts (
    id      bigint PRIMARY KEY,
    balance bigint NOT NULL CHECK (balance >= 0),
    entries bigint NOT NULL DEFAULT 0,
    holder  text NOT NULL
);

CREATE TABLE transfers (
    bank       int NOT NULL,
    reference  bigint NOT NULL,
    payer      bigint NOT NULL,
    payee      bigint NOT NULL,
    amount     bigint NOT NULL CHECK (amount > 0),
    entered_by text NOT NULL DEFAULT session_user,
    booked_at  timestamptz NOT NULL DEFAULT now(),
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

CREATE TABLE bench_app.audit_log (
    id             bigserial PRIMARY KEY,
    table_name     text NOT NULL,
    action         text NOT NULL,
    user_name      text NOT NULL,
    application    text,
    transaction_id bigint NOT NULL,
    logged_at      timestamptz NOT NULL,
    old_row        jsonb,
    new_row        jsonb
);
CREATE INDEX ON bench_app.audit_log (logged_at);

CREATE FUNCTION bench_app.log_change() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN
    INSERT INTO bench_app.audit_log (table_name, action, user_name, application, transaction_id, logged_at, old_row, new_row)
    VALUES (TG_TABLE_NAME, TG_OP, session_user, current_setting('application_name'), txid_current(), clock_timestamp(),
            CASE WHEN TG_OP <> 'INSERT' THEN to_jsonb(OLD) END, CASE WHEN TG_OP <> 'DELETE' THEN to_jsonb(NEW) END);
    RETURN NULL;
END $$;
CREATE TRIGGER audit AFTER UPDATE OR DELETE ON accounts FOR EACH ROW EXECUTE FUNCTION bench_app.log_change();
CREATE TRIGGER audit AFTER INSERT OR UPDATE OR DELETE ON transfers FOR EACH ROW EXECUTE FUNCTION bench_app.log_change();

CREATE PROCEDURE open_accounts(p_count bigint) LANGUAGE sql AS $$
    INSERT INTO accounts (id, balance, holder) SELECT n, 1000000000000, 'holder ' || n FROM generate_series(1, p_count) n;
$$;

CREATE PROCEDURE bench_app.book(p_account bigint, p_bank int, p_reference bigint, p_amount bigint)
LANGUAGE plpgsql AS $$
DECLARE
    v_number  bigint;
    v_balance bigint;
BEGIN
    UPDATE accounts SET balance = balance + p_amount, entries = entries + 1
        WHERE id = p_account RETURNING entries, balance INTO STRICT v_number, v_balance;
    INSERT INTO entries VALUES (p_account, v_number, p_bank, p_reference, p_amount, v_balance);
END $$;

CREATE PROCEDURE settle(p_bank int, p_reference bigint, p_payer bigint, p_payee bigint, p_amount bigint)
LANGUAGE plpgsql AS $$
DECLARE
    v_first_gains bigint := CASE WHEN p_payee < p_payer THEN p_amount ELSE -p_amount END;
BEGIN
    INSERT INTO transfers VALUES (p_bank, p_reference, p_payer, p_payee, p_amount);
    CALL bench_app.book(least(p_payer, p_payee), p_bank, p_reference, v_first_gains);
    CALL bench_app.book(greatest(p_payer, p_payee), p_bank, p_reference, -v_first_gains);
END $$;

CREATE VIEW bench_app.checks (name, found, expected) AS
    SELECT 'logged changes',
        (SELECT count(*) FROM bench_app.audit_log WHERE user_name = session_user AND application = 'conclave bench'),
        (SELECT 3 * count(*) FROM transfers)
    UNION ALL SELECT 'logged transactions',
        (SELECT count(DISTINCT transaction_id) FROM bench_app.audit_log),
        (SELECT count(DISTINCT transaction_id) FROM bench_app.audit_log WHERE table_name = 'transfers')
    UNION ALL SELECT 'logged movements',
        (SELECT coalesce(sum(abs((new_row ->> 'balance')::bigint - (old_row ->> 'balance')::bigint)), 0) FROM bench_app.audit_log),
        (SELECT 2 * coalesce(sum(amount), 0) FROM transfers);
