# One quiet row and a long query stopped all payments

**Found by** an independent test of 0.6.0 at its limits.

**How it showed.** A transaction updated an account that nobody else used, and checked the ledger. Every payment waited for 7 to 19 s.

**Cause.** Its first run lost to the payments, and the next locked all accounts for that one row.

**Fix.** It locks the keys that it writes, from level 7 on ([1431](../decisions/1431-a-retry-locks-keys.md), which also has the cost).

On real processes, beside a query of 2 s, the longest payment now took 0.05 s.

**Tests.** `bulk_transactions::narrow_locks`, with the planted bugs `RetriesLockWholeTables`, `LockedKeysAreIgnored` and `NewKeysGoUnchecked`.
