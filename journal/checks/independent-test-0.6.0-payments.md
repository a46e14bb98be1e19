# An independent review of lent sessions and of routing by what has run

It used real processes, on a busy machine, with PostgreSQL 15 as the judge. No loss, no value of another session and no unchecked right was found.

| what was tried | result |
|---|---|
| Sixteen sessions of four roles, on four instances, sent drawn scripts: payments that note users, settings and identifiers; `SET`, `SET LOCAL`, `RESET`, `DISCARD`, `SET ROLE`, orders of dates, savepoints and errors; singly, in pipelines and in open blocks. Each answer, notice and stored row was compared. | Of about 37,000 answers, only the first two kinds below differed. `synchronous_commit` and `extra_float_digits`, which always show one value, were not varied. |
| The same while three hubs were killed, and while two were paused for 5 s. A session was judged until it was closed or refused. | None of 48,000 answers differed (P5, P112). None of 17,000 identifiers repeated or fell (P199). The books agreed. |
| Among those, payments whose hot table no prediction sees, after a notice, a setting or a lock | Nothing happened twice (P72). |
| Updates of 5,000 to 60,000 rows through an instance other than the hub, beside payments and sums, with timeouts, cancels and a pause of the hub | Each took effect once or not at all, and every sum was right. Without the pause no payment waited for over 60 ms. |
| A local `lock_timeout` against a held row; `REVOKE`, `ALTER ROLE` and `SET ROLE` between pipelines; 150 short sessions in a row | All held (P60, P65). |
| 3,700 drawn statements with small joins, changes in `WITH`, limits and builders of `jsonb`, also in routines | Only the `oid` below differed. |

After the fixes, the scripts ran again beside a hub's death, now with changes of `client_min_messages`, and none of 21,000 answers differed. Clients that draw under row locks also went from one instance to the next,
three of which were then killed or paused. None of 39,000 entries was lost, doubled or out of order (P85). Both were run by the author of those fixes.

A line that was added to the record of the scripts made their checker fail. Not tried: level 5, a switchover, and tenants with several homes.

## Found

- A notice went by the `client_min_messages` that its request ended with. That is mended, from level 6 on, for sessions that can be lent.
- A block that fails tells its client of the earlier `application_name` at its `ROLLBACK`. PostgreSQL does so with the error. That is left.
- A timeout of 50 ms let an update of 110 ms succeed, since a hub hears of it up to 0.2 s late. Such updates had run at their origins before. The guarantees now say so.
- An `oid` in JSON, and a parameter named `a..b`, are older, and are now known issues.

## Changed tests

These changes moved one count of declines into a helper, and shared two other helpers. No test is less strict.
