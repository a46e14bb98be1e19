-- A general ledger. A journal has a serial key, and takes any number of lines as JSON. A trigger posts
-- each line, and a deferred one checks at the commit that the journal balances.

CREATE SCHEMA bench_app;

CREATE TABLE bench_app.periods (
    id      int PRIMARY KEY,
    starts  date NOT NULL,
    ends    date NOT NULL,
    is_open boolean NOT NULL
);
INSERT INTO bench_app.periods
    SELECT year, make_date(year, 1, 1), make_date(year, 12, 31), year >= 2020 FROM generate_series(2015, 2100) year;

CREATE TABLE accounts (
    id      bigint PRIMARY KEY,
    balance bigint NOT NULL CHECK (balance >= 0),
    entries bigint NOT NULL DEFAULT 0,
    code    text NOT NULL UNIQUE
);

CREATE TABLE transfers (
    journal   bigserial PRIMARY KEY,
    bank      int NOT NULL,
    reference bigint NOT NULL,
    payer     bigint NOT NULL,
    payee     bigint NOT NULL,
    amount    bigint NOT NULL CHECK (amount > 0),
    period    int NOT NULL REFERENCES bench_app.periods,
    posted_by text NOT NULL DEFAULT current_user,
    UNIQUE (bank, reference)
);

CREATE TABLE entries (
    journal   bigint NOT NULL REFERENCES transfers,
    line      int NOT NULL,
    account   bigint NOT NULL,
    number    bigint NOT NULL,
    bank      int NOT NULL,
    reference bigint NOT NULL,
    amount    bigint NOT NULL,
    balance   bigint NOT NULL,
    PRIMARY KEY (journal, line),
    UNIQUE (account, number)
);

CREATE TABLE bench_app.period_totals (
    account bigint NOT NULL,
    period  int NOT NULL,
    debits  bigint NOT NULL,
    credits bigint NOT NULL,
    PRIMARY KEY (account, period)
);

CREATE PROCEDURE open_accounts(p_count bigint) LANGUAGE sql AS $$
    INSERT INTO accounts (id, balance, code) SELECT n, 1000000000000, '2100-' || n FROM generate_series(1, p_count) n;
$$;

CREATE FUNCTION bench_app.post_line() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    UPDATE accounts SET balance = balance + NEW.amount, entries = entries + 1
        WHERE id = NEW.account RETURNING entries, balance INTO STRICT NEW.number, NEW.balance;
    INSERT INTO bench_app.period_totals AS t
        SELECT NEW.account, period, greatest(-NEW.amount, 0), greatest(NEW.amount, 0) FROM transfers WHERE journal = NEW.journal
        ON CONFLICT (account, period) DO UPDATE SET debits = t.debits + excluded.debits, credits = t.credits + excluded.credits;
    RETURN NEW;
END $$;
CREATE TRIGGER post_line BEFORE INSERT ON entries FOR EACH ROW EXECUTE FUNCTION bench_app.post_line();

CREATE FUNCTION bench_app.require_balance() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT sum(amount) FROM entries WHERE journal = NEW.journal) IS DISTINCT FROM 0 THEN
        RAISE EXCEPTION 'journal % does not balance', NEW.journal;
    END IF;
    RETURN NULL;
END $$;
CREATE CONSTRAINT TRIGGER balanced AFTER INSERT ON transfers DEFERRABLE INITIALLY DEFERRED
    FOR EACH ROW EXECUTE FUNCTION bench_app.require_balance();

CREATE PROCEDURE bench_app.post_lines(p_journal transfers, p_lines jsonb) LANGUAGE plpgsql AS $$
DECLARE
    v_line   record;
    v_number int := 0;
BEGIN
    FOR v_line IN
        SELECT a.id, l.amount FROM jsonb_to_recordset(p_lines) AS l (code text, amount bigint)
        JOIN accounts a ON a.code = l.code ORDER BY a.id
    LOOP
        v_number := v_number + 1;
        INSERT INTO entries (journal, line, account, bank, reference, amount)
            VALUES (p_journal.journal, v_number, v_line.id, p_journal.bank, p_journal.reference, v_line.amount);
    END LOOP;
END $$;

CREATE PROCEDURE settle(p_bank int, p_reference bigint, p_payer bigint, p_payee bigint, p_amount bigint)
LANGUAGE plpgsql AS $$
DECLARE
    v_journal transfers;
BEGIN
    INSERT INTO transfers (bank, reference, payer, payee, amount, period)
        SELECT p_bank, p_reference, p_payer, p_payee, p_amount, id FROM bench_app.periods
        WHERE id = extract(year FROM current_date)::int AND is_open RETURNING * INTO STRICT v_journal;
    CALL bench_app.post_lines(v_journal, jsonb_build_array(
        jsonb_build_object('code', '2100-' || p_payer, 'amount', -p_amount),
        jsonb_build_object('code', '2100-' || p_payee, 'amount', p_amount)));
END $$;

CREATE VIEW bench_app.checks (name, found, expected) AS
    SELECT 'debits, weighted by account',
        (SELECT coalesce(sum(account * debits), 0) FROM bench_app.period_totals),
        (SELECT coalesce(sum(payer * amount), 0) FROM transfers)
    UNION ALL SELECT 'credits, weighted by account',
        (SELECT coalesce(sum(account * credits), 0) FROM bench_app.period_totals),
        (SELECT coalesce(sum(payee * amount), 0) FROM transfers)
    UNION ALL SELECT 'journals of the lines',
        (SELECT coalesce(sum(journal), 0) FROM entries),
        (SELECT 2 * coalesce(sum(journal), 0) FROM transfers);
