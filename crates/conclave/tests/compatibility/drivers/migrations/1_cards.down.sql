DROP TABLE cards;
DROP TYPE card_kind;
