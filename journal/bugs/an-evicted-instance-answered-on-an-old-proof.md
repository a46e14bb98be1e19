# An evicted instance answered on an old proof

**Found by** an independent record of clients under faults, on 0.4.1.

**How it showed.** An instance was suspended, with its monotonic clock, and evicted. On waking it gave an open `READ COMMITTED` transaction a balance that had been
overwritten, and granted a row lock that another session held. An instance that was only cut off told a session that it still had an advisory lock, which had gone to another.

**Cause.** Two shortcuts spared the vote disks. A proof of membership was used again for 50 ms, which is sound only for a transaction that can be placed before that proof;
for the rest the timer was the only guard. And an answer that rested on no new read needed no proof at all, although locks, cursors and a master's word end with the membership too.

**Fix.** Both are deleted. `Transaction::confirm`, which precedes whatever leaves, always asks the vote disks, and `Script::conclude` calls it for every request that commits no write.
Only a bare `ROLLBACK` is answered without, since it is true anywhere. Adding callers of `rely_on_membership`, as the find proposed, would have left the next one out.

**Cost.** One shared round trip to the vote disks for each request of an open transaction, and for `BEGIN`, `SET` and `SHOW`. A payment that is sent whole pays nothing. [The figures](../checks/what-the-fixes-of-0.5.0-cost.md).

**Test.** `evicted::no_kind_of_statement_is_answered` sends 17 kinds of statement at five levels to such an instance. The simulator can now suspend a process, and `ask_a_sleeper` does so.
