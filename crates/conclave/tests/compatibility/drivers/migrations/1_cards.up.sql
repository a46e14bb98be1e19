CREATE TYPE card_kind AS ENUM ('debit', 'credit');
CREATE TABLE cards (id bigserial PRIMARY KEY, kind card_kind NOT NULL DEFAULT 'debit', limits int[]);
