-- An acquirer's fees. The payee's category has a rule for each party that earns from a payment. A loop
-- writes a line for each, and the merchant's volume this month decides on a rebate.

CREATE SCHEMA bench_app;

CREATE TABLE bench_app.fee_rules (
    category int NOT NULL,
    party    text NOT NULL,
    percent  numeric(6, 4) NOT NULL,
    minimum  bigint NOT NULL,
    PRIMARY KEY (category, party)
);
INSERT INTO bench_app.fee_rules
    SELECT category, party, percent, minimum
    FROM generate_series(0, 19) category, (VALUES ('issuer', 0.2, 1), ('scheme', 0.02, 1), ('acquirer', 0.5, 5)) r (party, percent, minimum);

CREATE TABLE accounts (
    id      bigint PRIMARY KEY,
    balance bigint NOT NULL CHECK (balance >= 0),
    entries bigint NOT NULL DEFAULT 0
);

CREATE TABLE bench_app.merchants (
    account  bigint PRIMARY KEY REFERENCES accounts,
    category int NOT NULL,
    contract jsonb NOT NULL
);

CREATE TABLE bench_app.volumes (
    merchant bigint NOT NULL REFERENCES bench_app.merchants,
    month    text NOT NULL,
    turnover bigint NOT NULL,
    PRIMARY KEY (merchant, month)
);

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

CREATE TABLE bench_app.fee_lines (
    id        bigserial PRIMARY KEY,
    bank      int NOT NULL,
    reference bigint NOT NULL,
    merchant  bigint NOT NULL,
    party     text NOT NULL,
    fee       bigint NOT NULL,
    FOREIGN KEY (bank, reference) REFERENCES transfers
);
CREATE INDEX ON bench_app.fee_lines (merchant, id);

CREATE PROCEDURE open_accounts(p_count bigint) LANGUAGE sql AS $$
    INSERT INTO accounts (id, balance) SELECT n, 1000000000000 FROM generate_series(1, p_count) n;
    INSERT INTO bench_app.merchants SELECT id, id % 20, '{"rebate": {"from": 5000000, "percent": 20}}' FROM accounts;
$$;

CREATE FUNCTION bench_app.move(p_account bigint, p_bank int, p_reference bigint, p_amount bigint) RETURNS void LANGUAGE sql AS $$
    UPDATE accounts SET balance = balance + p_amount, entries = entries + 1 WHERE id = p_account;
    INSERT INTO entries SELECT id, entries, p_bank, p_reference, p_amount, balance FROM accounts WHERE id = p_account;
$$;

CREATE PROCEDURE settle(p_bank int, p_reference bigint, p_payer bigint, p_payee bigint, p_amount bigint)
LANGUAGE plpgsql AS $$
DECLARE
    v_merchant bench_app.merchants;
    v_rule     bench_app.fee_rules;
    v_turnover bigint;
    v_fee      bigint;
BEGIN
    INSERT INTO transfers VALUES (p_bank, p_reference, p_payer, p_payee, p_amount);
    IF p_payer < p_payee THEN
        PERFORM bench_app.move(p_payer, p_bank, p_reference, -p_amount);
    END IF;
    PERFORM bench_app.move(p_payee, p_bank, p_reference, p_amount);
    IF p_payer > p_payee THEN
        PERFORM bench_app.move(p_payer, p_bank, p_reference, -p_amount);
    END IF;
    SELECT * INTO v_merchant FROM bench_app.merchants WHERE account = p_payee;
    IF FOUND THEN
        INSERT INTO bench_app.volumes AS v VALUES (p_payee, to_char(now(), 'YYYY-MM'), p_amount)
            ON CONFLICT (merchant, month) DO UPDATE SET turnover = v.turnover + excluded.turnover RETURNING turnover INTO v_turnover;
        FOR v_rule IN SELECT * FROM bench_app.fee_rules WHERE category = v_merchant.category LOOP
            v_fee := greatest(v_rule.minimum, round(p_amount * v_rule.percent / 100));
            IF v_rule.party = 'acquirer' AND v_turnover >= (v_merchant.contract #>> '{rebate,from}')::bigint THEN
                v_fee := v_fee - v_fee * (v_merchant.contract #>> '{rebate,percent}')::int / 100;
            END IF;
            INSERT INTO bench_app.fee_lines (bank, reference, merchant, party, fee) VALUES (p_bank, p_reference, p_payee, v_rule.party, v_fee);
        END LOOP;
    END IF;
END $$;

CREATE VIEW bench_app.checks (name, found, expected) AS
    SELECT 'fee lines',
        (SELECT count(*) FROM bench_app.fee_lines),
        (SELECT 3 * count(*) FROM transfers)
    UNION ALL SELECT 'interchange',
        (SELECT coalesce(sum(fee), 0) FROM bench_app.fee_lines WHERE party = 'issuer'),
        (SELECT coalesce(sum(greatest(1, round(amount * 0.002))), 0) FROM transfers)
    UNION ALL SELECT 'turnover, weighted by merchant',
        (SELECT coalesce(sum(merchant * turnover), 0) FROM bench_app.volumes),
        (SELECT coalesce(sum(payee * amount), 0) FROM transfers);
