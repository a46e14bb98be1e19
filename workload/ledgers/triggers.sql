-- A payment is one insert. One trigger makes its entries, and another posts each to its account.

CREATE TABLE accounts (
    id      bigint PRIMARY KEY,
    balance bigint NOT NULL CHECK (balance >= 0),
    entries bigint NOT NULL DEFAULT 0
);

CREATE TABLE transfers (
    bank      int         NOT NULL,
    reference bigint      NOT NULL,
    payer     bigint      NOT NULL,
    payee     bigint      NOT NULL,
    amount    bigint      NOT NULL CHECK (amount > 0),
    booked_at timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (bank, reference)
);

CREATE TABLE entries (
    account   bigint NOT NULL,
    number    bigint NOT NULL,
    bank      int    NOT NULL,
    reference bigint NOT NULL,
    amount    bigint NOT NULL,
    balance   bigint NOT NULL,
    PRIMARY KEY (account, number)
);

CREATE PROCEDURE open_accounts(p_count bigint) LANGUAGE sql AS $$
    INSERT INTO accounts SELECT n, 1000000000000 FROM generate_series(1, p_count) n
$$;

CREATE OR REPLACE FUNCTION bench_post_entry() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    UPDATE accounts SET balance = balance + NEW.amount, entries = entries + 1
        WHERE id = NEW.account RETURNING entries, balance INTO STRICT NEW.number, NEW.balance;
    RETURN NEW;
END $$;
CREATE TRIGGER post_entry BEFORE INSERT ON entries FOR EACH ROW EXECUTE FUNCTION bench_post_entry();

CREATE OR REPLACE FUNCTION bench_add_entries() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO entries (account, bank, reference, amount) VALUES
        (NEW.payer, NEW.bank, NEW.reference, -NEW.amount),
        (NEW.payee, NEW.bank, NEW.reference, NEW.amount);
    RETURN NULL;
END $$;
CREATE TRIGGER add_entries AFTER INSERT ON transfers FOR EACH ROW EXECUTE FUNCTION bench_add_entries();

CREATE PROCEDURE settle(p_bank int, p_reference bigint, p_payer bigint, p_payee bigint, p_amount bigint)
LANGUAGE sql AS $$
    INSERT INTO transfers VALUES (p_bank, p_reference, p_payer, p_payee, p_amount)
$$;
