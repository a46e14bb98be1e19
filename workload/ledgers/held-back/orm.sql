-- The statements of an object-relational mapper. Every table has a serial key and timestamps, and every
-- foreign key an index. A payment is saved as pending and then changed, and an account's version is checked.

CREATE SCHEMA bench_app;

CREATE TABLE accounts (
    id           bigserial PRIMARY KEY,
    balance      bigint NOT NULL CHECK (balance >= 0),
    entries      bigint NOT NULL DEFAULT 0,
    lock_version int NOT NULL DEFAULT 0,
    created_at   timestamp NOT NULL DEFAULT localtimestamp,
    updated_at   timestamp NOT NULL DEFAULT localtimestamp
);

CREATE TABLE transfers (
    id         bigserial PRIMARY KEY,
    bank       int NOT NULL,
    reference  bigint NOT NULL,
    payer      bigint NOT NULL REFERENCES accounts DEFERRABLE INITIALLY DEFERRED,
    payee      bigint NOT NULL REFERENCES accounts DEFERRABLE INITIALLY DEFERRED,
    amount     bigint NOT NULL CHECK (amount > 0),
    status     varchar(20) NOT NULL,
    metadata   jsonb NOT NULL DEFAULT '{}',
    created_at timestamp NOT NULL,
    updated_at timestamp NOT NULL,
    UNIQUE (bank, reference)
);
CREATE INDEX ON transfers (payer);
CREATE INDEX ON transfers (payee);
CREATE INDEX ON transfers (status);

CREATE TABLE entries (
    id          bigserial PRIMARY KEY,
    transfer_id bigint NOT NULL REFERENCES transfers DEFERRABLE INITIALLY DEFERRED,
    account     bigint NOT NULL,
    number      bigint NOT NULL,
    bank        int NOT NULL,
    reference   bigint NOT NULL,
    amount      bigint NOT NULL,
    balance     bigint NOT NULL,
    UNIQUE (account, number)
);
CREATE INDEX ON entries (transfer_id);

CREATE TABLE bench_app.transitions (
    id          bigserial PRIMARY KEY,
    transfer_id bigint NOT NULL REFERENCES transfers,
    to_state    varchar(20) NOT NULL,
    created_at  timestamp NOT NULL
);
CREATE INDEX ON bench_app.transitions (transfer_id);

CREATE PROCEDURE open_accounts(p_count bigint) LANGUAGE sql AS $$
    INSERT INTO accounts (id, balance) SELECT n, 1000000000000 FROM generate_series(1, p_count) n;
$$;

CREATE PROCEDURE bench_app.save(p_account accounts, p_transfer transfers, p_gain bigint) LANGUAGE plpgsql AS $$
DECLARE
    v_rows int;
BEGIN
    UPDATE accounts SET balance = p_account.balance + p_gain, entries = p_account.entries + 1,
            lock_version = p_account.lock_version + 1, updated_at = localtimestamp
        WHERE id = p_account.id AND lock_version = p_account.lock_version;
    GET DIAGNOSTICS v_rows = ROW_COUNT;
    IF v_rows <> 1 THEN
        RAISE serialization_failure USING MESSAGE = 'stale object';
    END IF;
    INSERT INTO entries (transfer_id, account, number, bank, reference, amount, balance) VALUES
        (p_transfer.id, p_account.id, p_account.entries + 1, p_transfer.bank, p_transfer.reference, p_gain, p_account.balance + p_gain);
END $$;

CREATE PROCEDURE settle(p_bank int, p_reference bigint, p_payer bigint, p_payee bigint, p_amount bigint)
LANGUAGE plpgsql AS $$
DECLARE
    v_transfer transfers;
    v_low      accounts;
    v_high     accounts;
BEGIN
    IF EXISTS (SELECT 1 FROM transfers WHERE bank = p_bank AND reference = p_reference LIMIT 1) THEN
        RAISE unique_violation USING MESSAGE = 'reference has already been taken';
    END IF;
    INSERT INTO transfers (bank, reference, payer, payee, amount, status, created_at, updated_at)
        VALUES (p_bank, p_reference, p_payer, p_payee, p_amount, 'pending', localtimestamp, localtimestamp) RETURNING * INTO v_transfer;
    SELECT * INTO STRICT v_low FROM accounts WHERE id = least(p_payer, p_payee) LIMIT 1 FOR UPDATE;
    SELECT * INTO STRICT v_high FROM accounts WHERE id = greatest(p_payer, p_payee) LIMIT 1 FOR UPDATE;
    CALL bench_app.save(v_low, v_transfer, CASE WHEN v_low.id = p_payer THEN -p_amount ELSE p_amount END);
    CALL bench_app.save(v_high, v_transfer, CASE WHEN v_high.id = p_payer THEN -p_amount ELSE p_amount END);
    UPDATE transfers SET status = 'booked', updated_at = localtimestamp WHERE id = v_transfer.id;
    INSERT INTO bench_app.transitions (transfer_id, to_state, created_at) VALUES (v_transfer.id, 'booked', localtimestamp);
END $$;

CREATE VIEW bench_app.checks (name, found, expected) AS
    SELECT 'pending transfers',
        (SELECT count(*) FROM transfers WHERE status = 'pending'),
        0
    UNION ALL SELECT 'transitions',
        (SELECT coalesce(sum(transfer_id), 0) FROM bench_app.transitions),
        (SELECT coalesce(sum(id), 0) FROM transfers)
    UNION ALL SELECT 'versions',
        (SELECT sum(lock_version) FROM accounts),
        (SELECT count(*) FROM entries);
