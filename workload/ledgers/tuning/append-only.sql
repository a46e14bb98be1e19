-- Nothing is ever updated. An account's row is only locked, and its balance is that of its last entry.

CREATE SCHEMA bench_app;

CREATE TABLE bench_app.wallets (
    id              bigint PRIMARY KEY,
    opening         bigint NOT NULL,
    overdraft_limit bigint NOT NULL DEFAULT 0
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

CREATE TABLE entries (
    account   bigint NOT NULL REFERENCES bench_app.wallets,
    number    bigint NOT NULL,
    bank      int NOT NULL,
    reference bigint NOT NULL,
    amount    bigint NOT NULL,
    balance   bigint NOT NULL,
    PRIMARY KEY (account, number)
);

CREATE VIEW accounts AS
    SELECT w.id, coalesce(e.balance, w.opening) AS balance, coalesce(e.number, 0) AS entries
    FROM bench_app.wallets w
    LEFT JOIN LATERAL (SELECT number, balance FROM entries WHERE account = w.id ORDER BY number DESC LIMIT 1) e ON true;

CREATE FUNCTION bench_app.forbid() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    RAISE EXCEPTION '% is append-only', TG_TABLE_NAME;
END $$;
CREATE TRIGGER append_only BEFORE UPDATE OR DELETE ON entries FOR EACH ROW EXECUTE FUNCTION bench_app.forbid();

CREATE PROCEDURE open_accounts(p_count bigint) LANGUAGE sql AS $$
    INSERT INTO bench_app.wallets (id, opening) SELECT n, 1000000000000 FROM generate_series(1, p_count) n;
$$;

CREATE PROCEDURE settle(p_bank int, p_reference bigint, p_payer bigint, p_payee bigint, p_amount bigint)
LANGUAGE plpgsql AS $$
DECLARE
    v_wallet  bench_app.wallets;
    v_gain    bigint;
    v_number  bigint;
    v_balance bigint;
BEGIN
    PERFORM 1 FROM transfers WHERE bank = p_bank AND reference = p_reference;
    IF FOUND THEN
        RAISE unique_violation;
    END IF;
    FOR v_wallet IN SELECT * FROM bench_app.wallets WHERE id IN (p_payer, p_payee) ORDER BY id FOR UPDATE LOOP
        v_gain := CASE WHEN v_wallet.id = p_payer THEN -p_amount ELSE p_amount END;
        SELECT number, balance INTO v_number, v_balance FROM entries WHERE account = v_wallet.id ORDER BY number DESC LIMIT 1;
        IF NOT FOUND THEN
            v_number := 0;
            v_balance := v_wallet.opening;
        END IF;
        IF v_balance + v_gain < -v_wallet.overdraft_limit THEN
            RAISE check_violation USING MESSAGE = 'insufficient funds';
        END IF;
        INSERT INTO entries VALUES (v_wallet.id, v_number + 1, p_bank, p_reference, v_gain, v_balance + v_gain);
    END LOOP;
    INSERT INTO transfers VALUES (p_bank, p_reference, p_payer, p_payee, p_amount);
END $$;

CREATE VIEW bench_app.checks (name, found, expected) AS
    SELECT 'changed wallets',
        (SELECT count(*) FROM bench_app.wallets WHERE opening <> 1000000000000 OR overdraft_limit <> 0),
        0;
