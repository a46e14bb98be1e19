# `conclave check` passed tables with orphans

**How it showed.** By an independent review's reading, and on the tables that other bugs had left: the check looked neither at foreign
keys nor at generated columns, nor for a page that is both in a tree and free. It skipped a table that was renamed meanwhile.

**Cause.** They were never looked for, and each table was found again by its name.

**Fix.** While a table is read, the keys of each batch of rows are looked up in their parents, on the same snapshot, and generated
columns are computed again. Tables are found again by their oids. A page that is on the stack of free pages is reported
if it is an unchanged node before and after it is seen there.

**Tests.** `check::orphans_and_wrong_generated_values_are_found_even_during_a_rename`, and `check::tests` in `conclave-tree`.

**Cost.** One look-up for each distinct key among 2,048 rows, and another bit for each page, 64 MiB at most.
