-- Accounts have random keys, and are addressed by IBAN. The directory is searched without regard to
-- case, and an IBAN whose holder has switched banks is followed to the new one.

CREATE SCHEMA bench_app;

CREATE TABLE accounts (
    key     uuid PRIMARY KEY DEFAULT gen_random_uuid(),
    id      bigint NOT NULL UNIQUE,
    balance bigint NOT NULL CHECK (balance >= 0),
    entries bigint NOT NULL DEFAULT 0
);

CREATE TABLE bench_app.directory (
    iban     text PRIMARY KEY,
    account  uuid REFERENCES accounts,
    moved_to text REFERENCES bench_app.directory,
    CHECK ((account IS NULL) <> (moved_to IS NULL))
);
CREATE UNIQUE INDEX ON bench_app.directory (lower(iban));

CREATE TABLE transfers (
    key       uuid PRIMARY KEY DEFAULT gen_random_uuid(),
    bank      int NOT NULL,
    reference bigint NOT NULL,
    payer     bigint NOT NULL,
    payee     bigint NOT NULL,
    amount    bigint NOT NULL CHECK (amount > 0),
    UNIQUE (bank, reference)
);

CREATE TABLE entries (
    transfer_key uuid NOT NULL REFERENCES transfers,
    account_key  uuid NOT NULL REFERENCES accounts,
    account      bigint NOT NULL,
    number       bigint NOT NULL,
    bank         int NOT NULL,
    reference    bigint NOT NULL,
    amount       bigint NOT NULL,
    balance      bigint NOT NULL,
    PRIMARY KEY (transfer_key, account_key),
    UNIQUE (account, number)
);

CREATE TABLE bench_app.redirections (
    transfer_key uuid NOT NULL REFERENCES transfers ON DELETE CASCADE,
    old_iban     text NOT NULL,
    PRIMARY KEY (transfer_key, old_iban)
);

CREATE PROCEDURE open_accounts(p_count bigint) LANGUAGE sql AS $$
    INSERT INTO accounts (id, balance) SELECT n, 1000000000000 FROM generate_series(1, p_count) n;
    INSERT INTO bench_app.directory (iban, account)
        SELECT CASE WHEN id % 8 = 0 THEN 'NL02NEWB' ELSE 'NL91OLDB' END || lpad(id::text, 10, '0'), key FROM accounts;
    INSERT INTO bench_app.directory (iban, moved_to)
        SELECT 'NL91OLDB' || lpad(id::text, 10, '0'), 'NL02NEWB' || lpad(id::text, 10, '0') FROM accounts WHERE id % 8 = 0;
$$;

CREATE FUNCTION bench_app.find_account(p_iban text, p_transfer uuid) RETURNS uuid LANGUAGE plpgsql AS $$
DECLARE
    v_listed bench_app.directory;
BEGIN
    SELECT * INTO v_listed FROM bench_app.directory WHERE lower(iban) = lower(replace(p_iban, ' ', ''));
    IF NOT FOUND THEN
        RAISE EXCEPTION 'unknown IBAN %', p_iban;
    END IF;
    WHILE v_listed.moved_to IS NOT NULL LOOP
        INSERT INTO bench_app.redirections VALUES (p_transfer, v_listed.iban);
        SELECT * INTO STRICT v_listed FROM bench_app.directory WHERE iban = v_listed.moved_to;
    END LOOP;
    RETURN v_listed.account;
END $$;

CREATE PROCEDURE settle(p_bank int, p_reference bigint, p_payer bigint, p_payee bigint, p_amount bigint)
LANGUAGE plpgsql AS $$
DECLARE
    v_transfer uuid;
    v_from     uuid;
    v_to       uuid;
BEGIN
    INSERT INTO transfers (bank, reference, payer, payee, amount)
        VALUES (p_bank, p_reference, p_payer, p_payee, p_amount) RETURNING key INTO v_transfer;
    v_from := bench_app.find_account('nl91 oldb ' || lpad(p_payer::text, 10, '0'), v_transfer);
    v_to := bench_app.find_account('NL91 OLDB ' || lpad(p_payee::text, 10, '0'), v_transfer);
    PERFORM FROM accounts WHERE key = ANY (ARRAY[v_from, v_to]) ORDER BY key FOR NO KEY UPDATE;
    WITH posted AS (
        UPDATE accounts a SET balance = a.balance + l.gain, entries = a.entries + 1
        FROM (VALUES (v_from, -p_amount), (v_to, p_amount)) l (key, gain) WHERE a.key = l.key
        RETURNING a.key, a.id, a.entries, l.gain, a.balance
    )
    INSERT INTO entries SELECT v_transfer, key, id, entries, p_bank, p_reference, gain, balance FROM posted;
END $$;

CREATE VIEW bench_app.checks (name, found, expected) AS
    SELECT 'redirections',
        (SELECT count(*) FROM bench_app.redirections),
        (SELECT count(*) FROM entries WHERE account % 8 = 0)
    UNION ALL SELECT 'entries under a wrong key',
        (SELECT count(*) FROM entries e JOIN accounts a ON a.key = e.account_key WHERE a.id <> e.account),
        0;
