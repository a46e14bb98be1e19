# An independent review of `pg_xact_status`, audit lines and the last wrong answers

All ran on real processes, on one busy machine.

## What held

| tried | result |
|---|---|
| 22,511 shown transactions and 30,678 questions through 13 faults: kills, long and short pauses, cuts, a stop of everything. They had savepoints, pipelines and large work, and 927 clients never heard of their commit. | Every answer agreed with the rows. A fault that was planted in the record was seen. No commit happened to be barred by an asker: only the simulator shows that. |
| Over 60 shapes of transaction, each sent in seven ways, through the hub and past it | No false answer, and no live transaction was aborted by a question. |
| `conclave restore` of a backup that was taken under load | All 777 that it has are "committed". The 199 that it lacks are "aborted" or null. |
| A roll from 0.5.0, with transactions open across `finalize` | 55000 before it, and true answers or null after it. |
| A feed that began before the first outcome; `conclave check` | Both are sound. |
| 38 statements, most with a secret in a password, a default, a label or a body, also failing and within routines | The log has none. Line breaks in names are escaped. |
| Oids in JSON in about 15 further places, and 7 statements prepared before `RENAME VALUE` | PostgreSQL's answer, or 0A000. |

**The cost,** of an update and an insert from 16 clients, in three short runs beside the program of before:

| | commits | |
|---|---|---|
| The identifier is only stored | 1 | No change shows within the noise, which was 20% or more. |
| Shown, and sent whole | 1 | Likewise. |
| Shown, statement by statement | 2 | 22 to 26% fewer a second than when it is only stored, and 1.1 to 1.5 ms longer. |

## What was found

| | |
|---|---|
| **An identifier that was selected with `ORDER BY`, `DISTINCT` or `GROUP BY`, or through `FROM`, `WITH` or a cursor, left no outcome,** against P1140. Its status was null. | The binder follows it from slot to slot. A cursor still leaves none, and the manual says so. |
| **`to_regclass('2026')` was not null although no such table existed,** and likewise its relatives. | Digits are a name there. |
| **`pg_stat_bgwriter` showed zeros,** which postgres_exporter gave out as counts. `pg_stat_replication` said `streaming` also of a reader that was far behind. | Both are null. The exporter needs `--no-collector.bgwriter`, and its test gives that. |
| Audit lines did not say whose setting was changed, that a routine became `SECURITY DEFINER`, or which columns or memberships were granted. | They do. |
| `regclass('1'::text)`, the flags `qn`, a routine's repeated option and a cast of a null record were accepted. | They get PostgreSQL's errors. |
| On full disks 30 of 83 deletes got 53100 once they had selected their identifier, and none of 1,000 that had not. | A known issue. |
| `make audit` never asked for outcomes. | It does, but for rounds with an upgrade, a switchover, full disks or jumping clocks. No such round has yet run to its end: two were cut short on an overloaded machine. |

## The changed tests

- `an_outcome_is_final_and_true_whatever_fails`: its workload was changed after seed 4 failed, before it landed. That failure was of its count of payments, not of an answer, and the slow payments behind large work are a known issue.
  The count, seeds and faults stayed. **But it is weaker in one point:** large work no longer touches the busy row, so it seldom runs again while it is asked about. So the first workload is back beside it,
  as `an_outcome_is_final_and_true_when_large_work_has_the_busy_row`, with the same seeds and checks of answers, but no least count.
- `feed/order.rs` no longer demands 0A000 of `txid_status`, which now works. The rest is as strict.
- The two known issues that became plain tests have more cases than before.
- [The entry on clocks](changed-tests-0.6.0-clocks.md) is right: the deleted test was expected to fail, and its code is gone. The new unit test pins only the formula.
