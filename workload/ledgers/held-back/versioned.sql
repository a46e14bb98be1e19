-- Every former version of an account is kept by a trigger, with who changed it and why. The procedure
-- passes the reason to the trigger in a setting.

CREATE SCHEMA bench_app;

CREATE TABLE accounts (
    id         bigint PRIMARY KEY,
    balance    bigint NOT NULL CHECK (balance >= 0),
    entries    bigint NOT NULL DEFAULT 0,
    valid_from timestamptz NOT NULL DEFAULT now(),
    changed_by text NOT NULL DEFAULT current_user
);

CREATE TABLE bench_app.account_history (
    account    bigint NOT NULL,
    version    bigint NOT NULL,
    balance    bigint NOT NULL,
    valid_from timestamptz NOT NULL,
    valid_to   timestamptz NOT NULL,
    ended_by   text NOT NULL,
    reason     text,
    PRIMARY KEY (account, version)
);
CREATE INDEX ON bench_app.account_history (account, valid_to);

CREATE TABLE transfers (
    bank      int NOT NULL,
    reference bigint NOT NULL,
    payer     bigint NOT NULL,
    payee     bigint NOT NULL,
    amount    bigint NOT NULL CHECK (amount > 0),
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

CREATE FUNCTION bench_app.keep_version() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.valid_from := clock_timestamp();
    NEW.changed_by := current_user;
    INSERT INTO bench_app.account_history
        VALUES (OLD.id, OLD.entries, OLD.balance, OLD.valid_from, NEW.valid_from, session_user, current_setting('audit.reason', true));
    RETURN NEW;
END $$;
CREATE TRIGGER keep_version BEFORE UPDATE ON accounts
    FOR EACH ROW WHEN (OLD.balance IS DISTINCT FROM NEW.balance) EXECUTE FUNCTION bench_app.keep_version();

CREATE PROCEDURE open_accounts(p_count bigint) LANGUAGE sql AS $$
    INSERT INTO accounts (id, balance) SELECT n, 1000000000000 FROM generate_series(1, p_count) n;
$$;

CREATE PROCEDURE bench_app.book(p_account bigint, p_transfer transfers) LANGUAGE plpgsql AS $$
DECLARE
    v_entry entries;
BEGIN
    v_entry.account := p_account;
    v_entry.bank := p_transfer.bank;
    v_entry.reference := p_transfer.reference;
    v_entry.amount := CASE WHEN p_account = p_transfer.payer THEN -p_transfer.amount ELSE p_transfer.amount END;
    UPDATE accounts SET balance = balance + v_entry.amount, entries = entries + 1
        WHERE id = p_account RETURNING entries, balance INTO STRICT v_entry.number, v_entry.balance;
    INSERT INTO entries SELECT v_entry.*;
END $$;

CREATE PROCEDURE settle(p_bank int, p_reference bigint, p_payer bigint, p_payee bigint, p_amount bigint)
LANGUAGE plpgsql AS $$
DECLARE
    v_transfer transfers;
BEGIN
    PERFORM set_config('audit.reason', format('payment %s/%s', p_bank, p_reference), true);
    INSERT INTO transfers VALUES (p_bank, p_reference, p_payer, p_payee, p_amount) RETURNING * INTO v_transfer;
    CALL bench_app.book(least(p_payer, p_payee), v_transfer);
    CALL bench_app.book(greatest(p_payer, p_payee), v_transfer);
END $$;

CREATE VIEW bench_app.checks (name, found, expected) AS
    SELECT 'versions',
        (SELECT count(*) FROM bench_app.account_history WHERE ended_by = session_user),
        (SELECT count(*) FROM entries)
    UNION ALL SELECT 'former balances',
        (SELECT coalesce(sum(balance), 0) FROM bench_app.account_history),
        (SELECT coalesce(sum(balance - amount), 0) FROM entries)
    UNION ALL SELECT 'references in reasons',
        (SELECT coalesce(sum(split_part(reason, '/', 2)::bigint), 0) FROM bench_app.account_history),
        (SELECT coalesce(sum(reference), 0) FROM entries);
