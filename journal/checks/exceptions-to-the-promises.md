# Exceptions in the documents that contradict the customer

These were in the documents at 4faee0d. The customer has agreed to none of them. Each is a broken promise until it is mended.

| the documents excuse | against |
|---|---|
| G: "If all heartbeats are a second late, not even the dead are evicted." | P19, which is the brief's first failure word for word; P20, P29. **[Mended](../bugs/late-heartbeats-keep-a-dead-instance.md)** |
| G: the bounds "are benchmarks, not promises", so no bound is promised at all. | P29. **Mended**: they are promises, and `make audit` fails beyond them. The README lists those that are missed |
| G: service stalls while half or more of the instances are slow, or one link between them, or an instance's links to the disks. | P19, P29, P30. **[Mended](../bugs/one-slow-link-stalls-everyone.md)**, but for [two cases](../bugs/a-sick-instance-stayed-too-long.md) that the README lists |
| G: tasks of one instance wait for each other, "and nothing acts". | P20, P30 (deadlocked: 4 s). **[Mended](../bugs/tasks-that-wait-for-each-other.md)** where a thread or the log is blocked. The rest is a known issue |
| G: an instance falls silent in a change of schema, and "all work waits for its eviction". | P21, P29 (only the dead node's data may be blocked). **[Mended for payments](../bugs/a-silent-change-of-schema.md)**; the rest is a known issue. The wait keeps to P30 |
| G: the hub's queues for `FOR UPDATE` wait while it is paused; a long statement gets 8.5 s for each failure. | P32. **[Mended](../bugs/a-blocked-request-is-answered-late.md)**. The queues wait only for the hub's eviction, within P30 (`bounds.rs`) |
| G: no service if disks of two groups are missing at a cold start; of one, if there are only two; or one is lost, its mirror restarts and a third is catching up. | P3, P16 (the side with the vote majority serves). **Stays,** since P2 and P4 [need it](../bugs/waits-that-safety-needs.md); two known issues |
| G: if a disk restarts while its mirror is down, every instance rejoins and clients lose their connections. | P18 (healthy nodes are evicted). **Stays,** since P10 [needs it](../bugs/waits-that-safety-needs.md); a known issue |
| G: a vote disk that returns as an old copy may vote, if it and the unreachable ones are a majority. | P4, P2. **[Mended](../bugs/old-vote-disk-loses-commits.md):** it is a wait |
| G: a disk that returns from a copy under 2 s old, or is swapped for one that lacks 0.1 s, is taken for current. | P4; P5 (no promise depends on a clock). **Mended** for [logs](../bugs/only-copy-of-a-log-goes-back.md) and [pages](../bugs/a-lost-write-of-the-only-copy.md): the write is found elsewhere, or it is an error |
| G: all copies going back in time, or a dead log's last block turning to garbage, are lost without an error. | P2, P6. Garbage [is an error](../bugs/garbage-ends-a-log-in-silence.md) now. If every disk goes back, no disk is left that could tell |
| G: plain files have no checksums, so rot is served, and `check --repair` may keep the wrong copy. | P2, P3 (one corrupted disk), P6. **[Mended](../bugs/plain-write-spreads-rot.md)** |
| G: without direct I/O, a failed write-back loses acknowledged data. | P1. **[Mended](../bugs/serves-without-direct-io.md):** such a file is refused |
| G: a `DELETE` of more pages than half a cache is refused on full disks; `check` may not end under heavy writes, and above 2 TiB looks for leaks in a part only. | P28, P46, P34 (12 TB). **Mended** for [the end of `check`](../bugs/a-report-chases-a-growing-table.md) and [its search for leaks](../bugs/check-searches-one-stretch.md). The `DELETE` is [mended in part](../bugs/large-delete-on-full-disks.md); the rest is a known issue |
| OPS: a filter that passes its checksum but disagrees with its rows "can admit a duplicate". | P13. **[Mended](../bugs/bad-filter-admits-a-duplicate.md)** |
| SQL: an open cursor is read to its end before its transaction changes anything; a change inside `WITH` is complete before the rest runs; a holder of `FOR UPDATE` can be overtaken. | P50, wherever the answer differs with no error. **Mended** for [cursors](../bugs/cursors-gave-stale-rows.md), [`WITH`](../bugs/a-change-in-with-ran-ahead.md) and [`FOR UPDATE`](../bugs/for-update-shows-an-old-row.md), whose holder gets 40001 if it is overtaken |
| SQL: deadlocks among advisory locks are not detected. | P32. **Mended:** 40P01 within 2 s (`waits::a_deadlock_of_any_locks_ends_one_transaction_within_two_seconds`). |
| SEC: many roles together can leave another almost no memory; a flood from a member's address can keep it out; a change whose instance dies may be missing from the audit log. | P66, P68; none is in the brief. **Mended,** all three: [memory](../bugs/many-roles-leave-another-no-memory.md), [the flood](../bugs/a-flood-keeps-a-member-out.md), [the log](../bugs/a-change-is-missing-from-the-audit-log.md). |
