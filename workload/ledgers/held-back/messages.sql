-- A payment arrives as a message in JSON. The inbox refuses a repeat by its identifier, and keys are
-- taken from the message. Each party gets an advice in its outbox, numbered without gaps.

CREATE SCHEMA bench_app;

CREATE TABLE accounts (
    id      bigint PRIMARY KEY,
    balance bigint NOT NULL CHECK (balance >= 0),
    entries bigint NOT NULL DEFAULT 0
);

CREATE TABLE transfers (
    bank       int NOT NULL,
    reference  bigint NOT NULL,
    payer      bigint NOT NULL,
    payee      bigint NOT NULL,
    amount     bigint NOT NULL CHECK (amount > 0),
    end_to_end text NOT NULL,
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

CREATE TABLE bench_app.inbox (
    message_id  text PRIMARY KEY,
    body        jsonb NOT NULL,
    source      text NOT NULL DEFAULT current_setting('application_name'),
    received_at timestamptz NOT NULL DEFAULT now()
);

CREATE TABLE bench_app.mailboxes (
    account     bigint PRIMARY KEY,
    last_number bigint NOT NULL
);

CREATE TABLE bench_app.outbox (
    recipient    bigint NOT NULL,
    number       bigint NOT NULL,
    body         json NOT NULL,
    is_delivered boolean NOT NULL DEFAULT false,
    PRIMARY KEY (recipient, number)
);

CREATE PROCEDURE open_accounts(p_count bigint) LANGUAGE sql AS $$
    INSERT INTO accounts (id, balance) SELECT n, 1000000000000 FROM generate_series(1, p_count) n;
$$;

CREATE FUNCTION bench_app.advise() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    WITH numbered AS (
        INSERT INTO bench_app.mailboxes AS m VALUES (NEW.account, 1)
        ON CONFLICT (account) DO UPDATE SET last_number = m.last_number + 1 RETURNING last_number
    )
    INSERT INTO bench_app.outbox (recipient, number, body) SELECT NEW.account, last_number, row_to_json(NEW) FROM numbered;
    RETURN NULL;
END $$;
CREATE TRIGGER advise AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION bench_app.advise();

CREATE FUNCTION bench_app.receive(p_message jsonb) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    v_bank      int := (p_message -> 'header' ->> 'sender')::int;
    v_reference bigint := (p_message -> 'header' ->> 'number')::bigint;
    v_debtor    bigint := (p_message ->> 'debtor')::bigint;
    v_creditor  bigint := (p_message ->> 'creditor')::bigint;
    v_amount    bigint := (p_message ->> 'amount')::numeric * 100;
    v_account   accounts;
    v_gain      bigint;
BEGIN
    INSERT INTO bench_app.inbox (message_id, body) VALUES (v_bank || ':' || v_reference, p_message) ON CONFLICT DO NOTHING;
    IF NOT FOUND THEN
        RETURN 'DUPL';
    END IF;
    INSERT INTO transfers VALUES (v_bank, v_reference, v_debtor, v_creditor, v_amount, p_message ->> 'endToEnd');
    FOR i IN 1..2 LOOP
        v_gain := CASE WHEN (i = 1) = (v_debtor < v_creditor) THEN -v_amount ELSE v_amount END;
        UPDATE accounts SET balance = balance + v_gain, entries = entries + 1
            WHERE id = CASE WHEN v_gain < 0 THEN v_debtor ELSE v_creditor END RETURNING * INTO STRICT v_account;
        INSERT INTO entries VALUES (v_account.id, v_account.entries, v_bank, v_reference, v_gain, v_account.balance);
    END LOOP;
    RETURN 'ACSC';
END $$;

CREATE PROCEDURE settle(p_bank int, p_reference bigint, p_payer bigint, p_payee bigint, p_amount bigint)
LANGUAGE plpgsql AS $$
DECLARE
    v_message jsonb := jsonb_build_object(
        'header', jsonb_build_object('sender', p_bank, 'number', p_reference), 'endToEnd', md5(p_reference::text),
        'debtor', p_payer, 'creditor', p_payee, 'amount', p_amount * 0.01, 'currency', 'EUR');
BEGIN
    IF bench_app.receive(v_message) = 'DUPL' THEN
        RAISE unique_violation USING MESSAGE = 'this message has been received';
    END IF;
END $$;

CREATE VIEW bench_app.checks (name, found, expected) AS
    SELECT 'messages',
        (SELECT count(*) FROM bench_app.inbox WHERE source = 'conclave bench'),
        (SELECT count(*) FROM transfers)
    UNION ALL SELECT 'numbers given',
        (SELECT coalesce(sum(last_number), 0) FROM bench_app.mailboxes),
        (SELECT count(*) FROM entries)
    UNION ALL SELECT 'advices',
        (SELECT count(*) FROM bench_app.outbox WHERE number = (body ->> 'number')::bigint),
        (SELECT count(*) FROM entries);
