DROP INDEX cards_kind;
