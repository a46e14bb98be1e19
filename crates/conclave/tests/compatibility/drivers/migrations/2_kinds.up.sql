-- no-transaction
CREATE INDEX CONCURRENTLY cards_kind ON cards (kind);
