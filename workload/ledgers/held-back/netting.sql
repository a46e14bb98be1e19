-- A clearing house with cycles. A payment locks the open cycle and its members' rows for sharing, so
-- that neither changes under it, and adds to the cycle's positions and to its sender's totals.

CREATE SCHEMA bench_app;

CREATE TABLE bench_app.cycles (
    id        serial PRIMARY KEY,
    state     text NOT NULL,
    opened_at timestamptz NOT NULL DEFAULT now()
);
CREATE UNIQUE INDEX ON bench_app.cycles (state) WHERE state = 'open';
INSERT INTO bench_app.cycles (state) SELECT 'settled' FROM generate_series(1, 50);
INSERT INTO bench_app.cycles (state) VALUES ('open');

CREATE TABLE bench_app.members (
    id           bigint PRIMARY KEY,
    debit_cap    bigint NOT NULL,
    is_suspended boolean NOT NULL DEFAULT false
);

CREATE TABLE accounts (
    id      bigint PRIMARY KEY REFERENCES bench_app.members,
    balance bigint NOT NULL CHECK (balance >= 0),
    entries bigint NOT NULL DEFAULT 0
);

CREATE TABLE transfers (
    bank      int NOT NULL,
    reference bigint NOT NULL,
    payer     bigint NOT NULL,
    payee     bigint NOT NULL,
    amount    bigint NOT NULL CHECK (amount > 0),
    cycle     int NOT NULL REFERENCES bench_app.cycles,
    PRIMARY KEY (bank, reference)
);
CREATE INDEX ON transfers (cycle, payee);

CREATE TABLE entries (
    account   bigint NOT NULL,
    number    bigint NOT NULL,
    bank      int NOT NULL,
    reference bigint NOT NULL,
    amount    bigint NOT NULL,
    balance   bigint NOT NULL,
    PRIMARY KEY (account, number)
);

CREATE TABLE bench_app.positions (
    cycle    int NOT NULL,
    member   bigint NOT NULL,
    sent     bigint NOT NULL,
    received bigint NOT NULL,
    net      bigint GENERATED ALWAYS AS (received - sent) STORED,
    PRIMARY KEY (cycle, member)
);

CREATE TABLE bench_app.sender_totals (
    cycle       int NOT NULL,
    bank        int NOT NULL,
    items       bigint NOT NULL,
    control_sum numeric NOT NULL,
    PRIMARY KEY (cycle, bank)
);

CREATE PROCEDURE open_accounts(p_count bigint) LANGUAGE sql AS $$
    INSERT INTO bench_app.members (id, debit_cap) SELECT n, 800000000000 FROM generate_series(1, p_count) n;
    INSERT INTO accounts (id, balance) SELECT id, 1000000000000 FROM bench_app.members;
$$;

CREATE PROCEDURE settle(p_bank int, p_reference bigint, p_payer bigint, p_payee bigint, p_amount bigint)
LANGUAGE plpgsql AS $$
DECLARE
    v_cycle int;
    v_cap   bigint;
    v_net   bigint;
    v_leg   record;
BEGIN
    SELECT id INTO STRICT v_cycle FROM bench_app.cycles WHERE state = 'open' FOR SHARE;
    SELECT debit_cap INTO STRICT v_cap FROM bench_app.members WHERE id = p_payer AND NOT is_suspended FOR SHARE;
    INSERT INTO transfers VALUES (p_bank, p_reference, p_payer, p_payee, p_amount, v_cycle);
    WITH changed AS (
        INSERT INTO bench_app.positions AS p (cycle, member, sent, received)
        SELECT v_cycle, * FROM (VALUES (p_payer, p_amount, 0), (p_payee, 0, p_amount)) l ORDER BY 2
        ON CONFLICT (cycle, member) DO UPDATE SET sent = p.sent + excluded.sent, received = p.received + excluded.received
        RETURNING member, net
    )
    SELECT net INTO v_net FROM changed WHERE member = p_payer;
    IF v_net < -v_cap THEN
        RAISE check_violation USING MESSAGE = 'the net debit cap is reached';
    END IF;
    FOR v_leg IN
        UPDATE accounts SET balance = balance + CASE id WHEN p_payer THEN -p_amount ELSE p_amount END, entries = entries + 1
        WHERE id IN (p_payer, p_payee) RETURNING *
    LOOP
        INSERT INTO entries VALUES (v_leg.id, v_leg.entries, p_bank, p_reference,
                                    CASE v_leg.id WHEN p_payer THEN -p_amount ELSE p_amount END, v_leg.balance);
    END LOOP;
    INSERT INTO bench_app.sender_totals AS t VALUES (v_cycle, p_bank, 1, p_amount)
        ON CONFLICT (cycle, bank) DO UPDATE SET items = t.items + 1, control_sum = t.control_sum + excluded.control_sum;
END $$;

CREATE VIEW bench_app.checks (name, found, expected) AS
    SELECT 'positions that differ from balances',
        (SELECT count(*) FROM accounts a LEFT JOIN bench_app.positions p ON p.member = a.id WHERE a.balance <> 1000000000000 + coalesce(p.net, 0)),
        0
    UNION ALL SELECT 'items',
        (SELECT coalesce(sum(items), 0) FROM bench_app.sender_totals),
        (SELECT count(*) FROM transfers)
    UNION ALL SELECT 'control sums, weighted by sender',
        (SELECT coalesce(sum((bank + 1) * control_sum), 0) FROM bench_app.sender_totals),
        (SELECT coalesce(sum((bank + 1) * amount), 0) FROM transfers);
