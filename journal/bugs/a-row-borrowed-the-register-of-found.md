# A row borrowed the register of FOUND

**Found by** an independent test of plain SQL.

**How it showed.** In a lowered routine `SELECT FOUND INTO x` gave that statement's own `FOUND`. A payment without funds was credited and not debited.

**Cause.** A statement's row may be in variables' own registers. Whoever wrote a variable afterwards had to copy it first; `INTO` did, and the setting of `FOUND` did not.

**Fix.** The loan ends with the statement: every such value is copied there, whatever is written next (invariant L4). No writer has anything to remember.

**Test.** `written::lowering`, and `lowering::a_lowered_statement_does_what_a_plain_one_does`, which now draws `FOUND` wherever it draws a variable.

**Cost.** One copy for each bare variable that a statement with `INTO` selects or returns.
