DROP TABLE IF EXISTS audit_texts, audit_wide, audit_ranged, audit_indexed, audit_keyless, audit_moving,
    audit_shifting, audit_accounts, audit_transfers, audit_entries, audit_ballast;

CREATE TABLE audit_texts (list bigint PRIMARY KEY, items text NOT NULL, padding text);
CREATE TABLE audit_wide (list bigint PRIMARY KEY, items text NOT NULL);

-- No constraint guards `place`: only the isolation of the range keeps two items from sharing one.
CREATE TABLE audit_ranged (list bigint, item bigint, place bigint NOT NULL, PRIMARY KEY (list, item));
CREATE TABLE audit_indexed (list bigint NOT NULL, item bigint PRIMARY KEY, place bigint NOT NULL);
CREATE INDEX audit_indexed_list ON audit_indexed (list);

-- A number that was drawn twice would earn an error that no client expects.
CREATE TABLE audit_keyless (list bigint NOT NULL, item bigint, place bigint, number bigserial UNIQUE);
CREATE INDEX audit_keyless_list ON audit_keyless (list);

CREATE TABLE audit_moving (list bigint, last bigint, items text NOT NULL, PRIMARY KEY (list, last));
CREATE OR REPLACE FUNCTION audit_move(p_list bigint, p_last bigint, p_item text)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    v_items text;
BEGIN
    DELETE FROM audit_moving WHERE list = p_list RETURNING items INTO v_items;
    INSERT INTO audit_moving VALUES (p_list, p_last, coalesce(v_items, '') || p_item);
    RETURN p_last;
END $$;

CREATE OR REPLACE FUNCTION audit_read_and_append(p_read bigint, p_append bigint, p_item text)
RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    v_items text;
BEGIN
    SELECT items INTO v_items FROM audit_texts WHERE list = p_read;
    UPDATE audit_texts SET items = items || p_item WHERE list = p_append;
    IF NOT FOUND THEN
        INSERT INTO audit_texts (list, items) VALUES (p_append, p_item)
            ON CONFLICT (list) DO UPDATE SET items = audit_texts.items || excluded.items;
    END IF;
    RETURN v_items;
END $$;

-- Both are replaced again and again, always together.
CREATE TABLE audit_shifting (generation bigint);
INSERT INTO audit_shifting VALUES (0);
CREATE OR REPLACE FUNCTION audit_generation() RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN RETURN 0; END $$;

-- For filling logs and disks.
CREATE TABLE audit_ballast (id bigint PRIMARY KEY, version bigint NOT NULL, padding text NOT NULL);

-- The ledger of workload/, under names that leave room for `conclave bench` beside it.
CREATE TABLE audit_accounts (
    id      bigint PRIMARY KEY,
    holder  text   NOT NULL,
    balance bigint NOT NULL CHECK (balance >= 0),
    entries bigint NOT NULL
);
CREATE TABLE audit_transfers (
    bank bigint, reference bigint, payer bigint, payee bigint, amount bigint,
    PRIMARY KEY (bank, reference)
);
CREATE TABLE audit_entries (
    account bigint, number bigint, bank bigint, reference bigint, amount bigint, balance bigint,
    PRIMARY KEY (account, number)
);

CREATE OR REPLACE PROCEDURE audit_post(p_account bigint, p_bank bigint, p_reference bigint, p_amount bigint)
LANGUAGE plpgsql AS $$
DECLARE
    v_number  bigint;
    v_balance bigint;
BEGIN
    UPDATE audit_accounts SET balance = balance + p_amount, entries = entries + 1
        WHERE id = p_account RETURNING entries, balance INTO v_number, v_balance;
    INSERT INTO audit_entries VALUES (p_account, v_number, p_bank, p_reference, p_amount, v_balance);
END $$;

CREATE OR REPLACE PROCEDURE audit_settle(p_bank bigint, p_reference bigint, p_payer bigint, p_payee bigint, p_amount bigint)
LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO audit_transfers VALUES (p_bank, p_reference, p_payer, p_payee, p_amount);
    IF p_payer < p_payee THEN
        CALL audit_post(p_payer, p_bank, p_reference, -p_amount);
        CALL audit_post(p_payee, p_bank, p_reference, p_amount);
    ELSE
        CALL audit_post(p_payee, p_bank, p_reference, p_amount);
        CALL audit_post(p_payer, p_bank, p_reference, -p_amount);
    END IF;
END $$;
