# An independent review of `conclave import`

Of 6cb2fa11, with PostgreSQL 15 and real processes on one busy machine. Its promises are P560 to P568.

## Found and fixed

| what happened | cause | now | test |
|---|---|---|---|
| Neither side took writes for as long as a transaction in Conclave held up the switch. The manual says 4 s. | The deadline was looked at only between requests, and a request could wait for six hours. | Each request of the switch waits for 4 s. After a failed `COMMIT` a claim settles the outcome at once, and the writers go on before the pause between tries. | `a_switch_that_the_cluster_holds_up_lets_the_writers_go_on` |
| With its instance paused and evicted, it applied nothing and said nothing, while the source's WAL grew. | TCP does not notice a paused process. | An instance that is silent for 5 s must answer a new login. It goes on elsewhere after about 25 s. | `it_leaves_an_instance_that_has_fallen_silent` |
| The wrong row of a keyless table was deleted: `'a'` for `'a  '`, in a `bpchar`. The comparison saw it, but would not have after its last run. | A cast to text drops those blanks. | Rows are matched as they are printed. | `keyless_rows_that_differ_only_in_blanks_or_sign_are_told_apart` |

The first form of the first test passed before the fix, since the wait ended by itself in the end. It now also asks why the writers went on.

## What held

- **The record.** Three writers paid through triggers, cascading changes of keys, long values, keyless rows and `TRUNCATE`. Meanwhile the command was killed in the copy, while following and at the switch,
  and paused beside a second copy; the hub was killed, and the source crashed twice. In every run psql's dumps of both sides were equal, and each acknowledged payment was there once. A payment planted in the record was missed.
- The switch's `COMMIT` was let through at about the moment of its timeout, at thirteen delays. Each time the sides were equal and only Conclave took writes. 200 tables with 400 foreign keys switched in 1.8 s.
- SCRAM over TLS as an owner who is no superuser; a wrong password and a wrong host name; a clean restart of the source; transactions that were open or prepared at the switch.
- A LATIN1 database with its own time zone, date, interval, float and `bytea` styles; keys of `NaN`, `-0` and intervals; a descending, cached sequence.
- Refused before the copy: deferrable keys, `EXCLUDE`, materialized views. Stopped with an error: an array with bounds, a key that is too long, bytes that are not UTF-8, a column rewritten by `ALTER … USING`.

The commit altered no test. It gave the test's PostgreSQL an optional port, which is as strict as before.

## Left as it is

The manual now says the first four.

- The source's `nextval` still answers after the switch.
- An owner's `DISABLE TRIGGER` gets past the fence.
- A certificate that is its own authority is refused, though libpq takes it.
- One value that Conclave refuses, while following, costs the whole import.
- A switch that is held up tries again after 0.1 s at first, and after 6.4 s at last, so the writers are stopped for much of that time.
- Read, and not tried: a cluster restored from a backup of before the switch would open the fence if the command were run against it. `--abandon` needs the cluster, so without it the slot must be dropped by hand.
