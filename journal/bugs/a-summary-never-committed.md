# A summary of a busy table got 40001 every time

**Who found it.** An independent test of 0.6.0 at its limits.

**How it showed.** `DELETE FROM closings; INSERT INTO closings SELECT … FROM accounts`, beside 1,000 payments a second, failed in 8 tries of 8. So it did with `LOCK closings` first.

**Cause.** A bulk transaction that reads a busy table takes its place at its snapshot only if its locks keep readers out. Its first statement had locked the table against writers, and that counted as held. So the lock was never made stronger.

**The rule.** The run under table locks is the last.

**Fix.** `Executor::exclusion_needed` says whom the locks must keep out. Both places that ask whether a table is held enough, and the one that takes the lock, go by it.

**Test.** `bulk_transactions::under_locks::a_summary_of_a_busy_table_commits_whatever_has_locked_its_own_before`.
