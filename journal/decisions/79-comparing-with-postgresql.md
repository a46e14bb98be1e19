# Comparing with PostgreSQL

**How.** One small client sends the same bytes to a cluster and to PostgreSQL 15, and compares every message that comes
back: column names and types, rows in text and in binary, tags, SQLSTATEs and transaction states. Files of expected
output were the alternative; they would hold only what we thought of. There are three sources of cases: written
scripts; every operator, function and cast with every combination of types; and generated queries and changes over
small indexed tables.

**What it found,** in the order of how much it mattered:

1. **A wrong answer from the planner** (mended in feeea36). A single row is in every order, and a join keeps its first
   input's order. Each is true, but together they dropped the sort from `… JOIN entries … WHERE id = 1 ORDER BY amount`,
   and the same reasoning streamed groups and took the first row for `max`. It is an everyday query, yet some 65,000
   generated statements had passed before one showed it, because the generator seldom fixed a whole key and also
   ordered by the other table alone. We had wrongly taken those passes for coverage. The generator now fixes a key in a
   third of its queries, and the written cases have five of that shape.
2. `CHECK (sum(a) > 0)` was accepted, a bad date literal in an untaken branch went unnoticed, and `SET ROLE` took any name.
3. A named statement went on running after its result's columns had changed, though JDBC keeps their first description.
4. Floats: Rust and PostgreSQL both print the shortest digits that read back, but differ when those lie exactly between
   two floats. It showed in 5 of 360,000 cases.
5. A dozen SQLSTATEs and notices.

**The last runs,** on a busy 32-core machine: 265,773 expressions the same and 7,945 refused (`CONCLAVE_SEED=7
CONCLAVE_ROUNDS=6`), and after the planner's mend 141,397 statements the same and none refused (seeds 11 to 15, 7
rounds). None differed. Four forms are excused by name, and `docs/sql.md` says why.

**Damaged input.** The property tests were run with `PROPTEST_CASES` raised: 10 million mutated statements for the
lexer, lifter and parser, 10 million messages, and 10 million damaged encodings for the decoders of values, keys, rows and
`COPY`. None caused a panic. The mutations are random, and not guided by coverage.
