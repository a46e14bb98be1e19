# 101. Answers that differed from PostgreSQL's

An audit listed eight. Each got cases in `compatibility/cases` that failed first (6bb3afb). Trying their neighbours found
more: `SET LOCAL default_transaction_read_only` changed the running transaction; `RELEASE` kept a mode that PostgreSQL
restores; and a default could lose its function, or another table's serial sequence, and a view its sequence.

Three needed a decision.

- **A loop with `FOR UPDATE`** whose body changes a row that it has yet to reach. PostgreSQL skips the row, unless it has
  read ahead past it, which depends on where the loop stands. There is no one answer to match. Refusing all such loops
  that write would refuse the usual one, which changes its current row. So the loop's query carries each locked row's key
  in hidden columns, and the loop fails with 0A000 on reaching a row that is no longer as it was read.
- **"Failing row contains".** PostgreSQL hides the values from a role that may not select them, but under
  `SECURITY DEFINER` it asks about the owner, and so shows them. A bank that may only call `settle` could read any
  balance from an overdraft. We differ on purpose: the detail goes when the error reaches a role without the grant,
  whether in a handler or at the client. The same holds for unique and foreign keys.
- **Passwords.** Anything that began like a verifier was stored as one, at any length. Now only a well-formed one is, and
  no password exceeds 1 KiB. All else that a role without grants can put in the catalog is of fixed size.

## The test that failed on a fresh clone

The report was that a comparison "drew" `right('_b_', -2147483648)`, and we expected an unseeded generator. That was
wrong: the comparisons have always used seed 1. We had copied an overflow of PostgreSQL 15.18, which returns the whole
text there, so a clone whose PostgreSQL has mended it would disagree. (We had no other version to confirm that with.) We
now return the empty text, as its manual says, and leave that one input out of the comparison.

The property tests were unseeded, though. They now take their seed from `.cargo/config.toml`, and `make sweep` draws
fresh ones for them and for the comparisons.
