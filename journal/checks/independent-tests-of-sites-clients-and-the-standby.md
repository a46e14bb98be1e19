# Independent tests of 0.6.0: sites, clients and the standby

Three tests of about 40 minutes each ran the released program as separate processes, on shared cores. None had seen the developers' notes. **None lost an acknowledged commit.**

| part | what was run | finds |
|---|---|---|
| The record, on three sites | 274,000 requests through 52 faults of sites and 75 of processes, with a jumping clock; about 60 lasting cuts. The judge caught all six planted mistakes. | A cut of the storage link stopped both sites. Two short cuts, or a late move of a vote, let `status` promise too much. A lossy link stops payments. Two faults of the time of day. |
| Cursors, locks, sequences and connectors | 3,000 interleavings against PostgreSQL 15; 47 faults under 500 locks and 600 cursors; Debezium, a subscriber and PgBouncer. No fault was planted in these checkers. | A closing under a row lock missed earlier entries. A reserved block of numbers was given twice. An imported snapshot ends with its exporter's instance. Five small faults. |
| The standby, backups and the archive | 55 switchovers under pipelines, 150 comparisons, and restores with kills. | `promote` without its flag made two primaries. A refused `create` ruined the standby. A narrow link stopped it. `follow` hid its troubles. Wrong advice after an interrupted `create`. Three small faults. |

**What they did not judge.** Of the 230 promises that had no verdict, ten gained one. Late heartbeats, `sites open`, subscribers after PostgreSQL 15, and damaged disks under a standby were not tried.

**Leads that nobody has followed.**

- Pipelined calls got 08007 in planned switchovers, where the manual names only 57P03.
- A backup under a prefix with a backslash exited with 0 on one store, which then did not list it.
- The lengths of lives that decide a crash loop's rest are measured by different machines' wall clocks.
- `Route::by_names` keeps a list of volumes for every backup. A month of archive was not tried.
