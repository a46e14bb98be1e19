# An independent review of the new SQL, deferred inserts, clocks and ports

Real processes on one busy machine, beside PostgreSQL 15. Under load, the hub was killed twice and paused once, and a disk was killed. The checkers of those two records each saw a planted fault, and both records were made again after the fixes.

## Found and mended

| what | cause | now |
|---|---|---|
| **A wrong answer:** `RETURN NEXT r` in a `SETOF text` gave `(a)`, where PostgreSQL gives `a`. The manual said that PostgreSQL rejects it. | It does so only if the row has not just one field, of that type. | 0A000 |
| `ALTER ROLE … SET defer_inserts` was stored at level 5. Release 0.5.0 refuses every login that has a default which it does not know (read in its code). | Settings had no gate. It is the only new one. | 55000 |
| A hub that had handed its role on still took logins at the hub's port, which cost only speed. Seed 509 of that port's test showed it. | The role was looked up once in a beat. | At each login |
| A field of a record that was assigned a null row was null. | | 55000, as in PostgreSQL |
| `0 = xmax` and `xmax::text = 0` were answered, and a routine's variable `xmax` was passed over. | The test was matched by its shape alone. | 0A000; the variable counts, as before |

**Left:** after `RENAME VALUE` a prepared statement or an open cursor can show another label than in PostgreSQL; the manual now says so. PostgreSQL rejects `"bit"(5)`, the flags `qn` and a repeated option
of `ALTER FUNCTION`, and `RETURN NEXT` of a record with a null row; we do what they say. The array type of a name of 63 bytes has a name of 64, which no comparison finds, by key or by scan.

## What held

| promise | tried |
|---|---|
| Regular expressions answer as PostgreSQL does, or are refused. | 112,683 generated queries of 10 or 12 texts: groups, greed, classes, flags, Unicode, `SIMILAR TO`. 7,719 were refused, and none differed. |
| So does the other new SQL. | About 320 written cases, and 279 with parameters in text and binary. Only the above differ, and a few codes of errors and texts in the catalog. |
| A look-up in the catalog omits no row. | 8,874, for every value of every keyed column, beside a scan. |
| `NULLS NOT DISTINCT` admits one row, `xmax = 0` is true once, and `RENAME VALUE` loses no write. | 50,132 commits on contested null keys, and 51 renames beside 4,455 inserts, under the faults. Also index builds and large work. |
| Dumps and the feed have them. | A dump loads into both. PostgreSQL's subscription stays equal through a rename and a deferred insert. |
| With `defer_inserts` the books are right, and what was shown is what commits. | 15,719 payments of six shapes on five accounts, under the faults: sums, running balances, gapless numbers, a trigger's rows, and each client's outcome. |
| It is serializable at its commit. | 27 transactions beside 8 rivals each. All 154 that committed gave PostgreSQL's answers and rows for the rival going first. The others got 40001. |
| Only a listed proxy is believed. | Both versions of the header, in pieces, missing, doubled, short, and from just outside the range. |
| A cancel request works at any port, and ends only its own statement. One instance answers at the hub's port. | All six ports, through a proxy with TLS; the hub's port also after a kill. |
| The certificate has just the given names. | Also after `secrets renew`. |
| The tighter bound on steps refuses no moment of right clocks. | 40 s with three pauses: no step was reported, and three restores were exact. |

**Not tried:** the program of 0.5.0 itself, and a slew of real clocks. Slews, and the feed's position for large work, passed their simulated tests with ten new seeds.

## Changed tests

- [Those of the lifted refusals](changed-tests-0.6.0-blockers.md) are as strict or stricter: a line that is compared fails on 0A000 too.
- [Those of decision 970](changed-tests-0.6.0-clocks.md#with-decision-970) are as strict. The test of a fast slew still fixes each period exactly. The price is real and in the manual: the edges of a slew of 0.5% to 5% are now refused.
- `commands.rs` expects port 7000 for the second instance, which is right, since that is the first on its host. But the test could no longer tell an instance's port from the cluster's first. It now also asks for the third instance, at 7001.
