# An open job outgrew its narrow lock every time

**Who found it.** An independent test of [narrow locks](../decisions/1431-a-retry-locks-keys.md), before any release had them.

**How it showed.** An interactive transaction changed a row of a busy table, summed the ledger, and then posted an entry or deleted that row. It got 40001 however often it was sent. 0.6.0 had stopped all payments, and committed it.

**The cause.** The later write needs a replay, and the sum has changed by then. Nothing says at the first request what the later ones will write.

**The fix.** The instance remembers the role and the table when such a transaction fails. The next open bulk transaction of that role locks that table whole, as in 0.6.0. So a client that retries gets through, and the jobs that fit their lock still stop nobody.
Locking whole tables for all open transactions was the other option. It would have brought the stall back for all of them.

**What is left.** The second attempt stops the table's writers. Another job of the same role may take its turn, and the memory is that of one instance.

**Test.** `an_open_job_that_outgrows_its_lock_commits_when_it_is_sent_again`.

## The same test's other finds

| how it showed | cause | what was done |
|---|---|---|
| A whole request with `ON CONFLICT DO NOTHING` lost every run, while others inserted some of its keys. | Each run locked only the gaps, which those inserts pass. | After two runs that are lost so, the next locks whole tables (`an_insert_whose_keys_others_keep_taking_commits`). |
| `SKIP LOCKED` before a long query waited 5.8 s for another worker's row, and a bystander 5 s behind it. 0.6.0 took 0.2 s. | Closing a table is `EXCLUSIVE`, which waits for present holders too. | Open, with a test. Closing stays, since a wrong total was worse. It should bar only new lockers. |

Its leads, which nobody has followed: at level 6 the slowest batch that draws took 6.5 to 9.3 s, against 2.6 s on 0.6.0; an interactive job that inserts children after its query got 40001 in four runs of six; and `await_access_for` looks only at the first of others' locks on a table, so a narrow one may hide a shared one.
