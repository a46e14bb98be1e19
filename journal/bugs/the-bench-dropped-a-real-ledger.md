# The bench dropped a real ledger

**Found by** an independent test of the commands. A cluster was benchmarked, the three tables were dropped, and a real `accounts` was made. The next `conclave bench` dropped it, and exited with 0.

**Cause.** The table `bench_ledger` was the licence to drop, and nothing tied it to the tables. Some bundled ledgers also replaced tables, types and functions with everyday names, such as `currencies`.

**Fix.** Each table that the bench makes gets a comment, which goes with it. Nothing is dropped unless all that exist have it. The ledgers' other objects begin with `bench_`.
An earlier release's ledger has no comments, and must be dropped by hand.

An independent test of the fix found that a refused load dropped the mark, and that no load could follow that of `wallets.sql`, whose table of turnover referred to `accounts`. Both are mended, the second by taking out that key.

**Test.** `nor_one_that_has_replaced_its_own`, in `bench.rs`.
