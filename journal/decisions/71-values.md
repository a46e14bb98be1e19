# Values, decimals and their encodings

All of this was reasoned rather than measured, except where it says so.

**One integer variant.** `Value::Int` holds all three widths; the operator that the binder chose checks the range.
Widening is then free, and a `bigint` column compared with an `integer` literal uses the same key bytes with no cast
in between. `Value` is 24 bytes, and so is `Result<Value>`. Text of up to 15 bytes is inline; longer text is shared.

**Decimals are unbounded.** The first plan was a checked 128-bit coefficient. That is enough for money, but not for
PostgreSQL's answers: it divides to at least 16 significant digits, so multiplying two quotients already needs more
than 38 digits. Now a coefficient that fits 64 bits is inline, and any other is a big integer. PostgreSQL's choice
of scale for a quotient depends on its base-10,000 digits, so we compute those just to choose alike.

**Keys have variable-length integers.** An account number up to 16 million takes 4 bytes rather than 8 or 9, and
numbers up to 236 take one. Key bytes are paid for in every leaf, redo record and page transfer. Text is stored with 2
added to each byte, which UTF-8 has room for; it needs no escapes, and no key starts with 0x00 or 0xFF.

**Rows describe themselves.** A tag byte that holds small integers and short lengths costs no more than a null bitmap
and lengths would, and a row written before `ADD COLUMN` simply ends early.

**Overloads that we lack are listed.** Leaving out `ln(numeric)` would not refuse it: the argument would be cast to a
float, and the answer would silently have another type and other digits. Such overloads stay in the table, without a
body, and give 0A000 when chosen.

**Time zone rules are compiled in,** since a transaction may be run again on another host and must come out the same.
