# `conclave check` passed tables with orphans

**How it showed.** By an independent review's reading, and on the tables that other bugs had left: the check looked neither at foreign
keys nor at generated columns, and skipped a table that was renamed meanwhile. The review also missed a search for pages that are
both in a tree and free.

**Cause.** They were never looked for, and each table was found again by its name.

**Fix.** While a table is read, the keys of each batch of rows are looked up in their parents, on the same snapshot, and generated
columns are computed again. Tables are found again by their oids.

**A failed attempt.** Reporting a tree's page that is on the stack of free pages made the trees' tests fail, and rightly. By the crate's
invariant 5 a page is free only if it says so itself, and lists may name too many: one that a ledger still names is used again after it
has been freed. A tree that leads to a page which does say so was reported already.

**Tests.** `check::orphans_and_wrong_generated_values_are_found_even_during_a_rename`, and `check::tests` in `conclave-tree`.

**Cost.** One look-up for each distinct key among 2,048 rows.
