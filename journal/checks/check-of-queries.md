# Random SQL against PostgreSQL 15

Each program ran for 15 minutes on fresh seeds, with nothing avoided, on a saturated machine. All but the second run of changes came before
[the fixes that they led to](../bugs/triggers-missed-and-orphans-kept.md). `conclave check` passed after those that compare with PostgreSQL.

| what | seeds from | compared | differences |
|---|---|---|---|
| queries | 7100000; 7150000 on 70,000 rows | 227,000 answers | none. On the large tables 15 of ours timed out, and 7 of PostgreSQL's |
| changes | 7200000; 7250000 on 2,500 rows | 106,000 statements | a missed trigger and an orphan, both mended |
| changes, again | 7600000 | 126,000 statements | a `DEFAULT NULL`, mended. 17 more got 23503 only here; those that were read fit a trigger that calls a cascade off |
| values | 7300000 | 1,470,000 calls | one answer: an epoch in the year 294276, which PostgreSQL rounds. The month "sept" was rejected, and is mended. The other errors of one side only that were read are overflows and malformed input |
| pairs of large transactions | 7500000 | 306 pairs | none lacks a serial order |

**The errors of one side only** were replayed, for the first 1,148 seeds of the second run of changes.

| error | how many | why |
|---|---|---|
| 23503 only here | 16 | PostgreSQL is left with an orphan; in one, only until the block's own rollback |
| | 1 | Two foreign keys of one row act in another order. PostgreSQL makes a key anew when a column's type changes, which puts it last; here the order stays |
| 23503 only there | 10 | There is no orphan here |
| 23505 on either side | 37 | An update shifts a unique key. PostgreSQL gives our outcome once it meets the rows in another order |
