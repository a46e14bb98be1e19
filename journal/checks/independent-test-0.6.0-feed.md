# An independent test of the feed, slots and time for 0.6.0

All ran on real processes, on one busy machine. Clocks were slewed by a preloaded library that leaves the raw clock alone, as NTP does.

**Found and mended:** [a restore to a time was wrong or refused while NTP slewed a whole cluster](../bugs/a-slewed-machine-misdates-a-restore.md). Afterwards 15 of 15 restores were exact, at 4%, −4% and 8.3%.
The tick in which a slew begins or ends is a known issue.

| what was tried | result |
|---|---|
| Three clients' overlapping totals (also open, rolled back, with `TRUNCATE` or `ALTER`) beside payments, through kills, pauses and cold starts. Two readers reconnected all the time, from their own positions and from their slots', and ten slots were made meanwhile. | Each total followed just its entries, and all slots agreed on positions. `pg_current_wal_lsn()` was past each acknowledged commit. PostgreSQL's subscriber and Debezium ended with all rows, and `pg_recvlogical` with the last. |
| The same through a roll from 0.5.0 and its finalization | The same, with totals judged from the finalization on. |
| A restore to a moment in a gap, a switchover in one, a promotion in one | The feed's functions and a new slot worked within 2 s. |
| A gap that outlasts its hold, beside a subscriber with a timeout of 10 s | The subscriber went on after a minute, with no error. |
| Seven kinds of large work in a gap, each beside nine changes of schema or publication | Three slots gave the right tables. In most pairs the open transaction got 40001, or the change waited. |
| Debezium's copy ended by its own death, an instance's, or a cold start, with deletes meanwhile, and once beside an idle slot | Its consumer ended with the table. |
| One host 30 s ahead and slewed by 8%, with commits in turn through both instances | All in order, every time right, and `status` named both clocks. |
| Twelve scripts of earlier reviews | Ten pass. Two stop at Debezium's login, as the changelog says, and pass once its role has `READ COMMITTED`. |

**Not tried on real processes:** disks that are put back, cuts of the network, and a standby under a slew.
