# An independent review of crowds, and of masters that move

The review read 964033a5, 5607140c, 1bc96e4c and 2ae85204, and tested real processes of 964033a5 on one machine.
It found no loss, wrong answer, crash or hang, and changed nothing.

| promise | what was tried | result |
|---|---|---|
| A confirmed call is there once, and a failed one not at all. | 240 clients on 4 rows, some with pipelines, timeouts or cancels. The rows were held again and again, and the hub was killed and then paused (`crowd.py heavy`). | None of 958,098 entries was lost, doubled or out of order. |
| A crowd loses no permit and starves nobody. | The same, with up to 1.3 runs thrown away for each call. | All 240 clients got answers in every phase. The rate came back after each hold. No single call took over 0.3 s, but around the pause. |
| Draws are unique and in order, also under a lock, and locks exclude. | 16 clients went from instance to instance. One was killed or paused while they were on it, or just after they had left (`crowd.py move`, and with `stay`). | 295,561 draws, 176,993 entries and 10,262 holds of a row or an advisory key had no fault. |
| `(a, b) IN (subquery)` answers as PostgreSQL does. | 2,636 random statements with nulls, duplicates, mixed types, descending and partial indexes, changes and locks (`listed.py`). 970 went by key. | None differed. 598 got 0A000, each with `= ALL` or `<> ANY` of rows. |
| A cursor that locks passes over no row for its new key. | The earlier review's `cursor-shapes.py` and `cursors.py`. | No row was missed. |
| Intents cause no deadlock or hang. Asking for a position fails no reader. | Its `probes.py`, whose output was read, and `position-after-a-read-gets-40001.py`. | They held. |

The checker of `crowd.py` noticed an entry that was taken out of its record. Earlier runs, on builds with only some of these changes, had no fault either.

## Seen, and not followed up

- While another instance was paused, a statement with a timeout of 0.1 s took 0.68 s. A call that a failed hub may have committed does wait so, but it was not shown to be one.
- A woken worker is no rival for `has_rival_of`, so another role's chains do not end early for it. By the code, each can keep its permit for 50 ms rather than 2 ms.

## Not tested

Level 5, cuts, several roles or homes, and gaps in sequences. The program counts neither permits nor moves of masters, so that these were reached is inferred from the load and the count of conflicts.

## The changed tests

These were read, not run. Each is at least as strict as before.

- 6b1cbac7 only adds four tests. 5133f6b2 adds one, and otherwise only formats.
- 2ae85204 adds two tests and two planted bugs, and moves the start at level 5 without changing it. `few_fail_that_read_a_busy_row_and_then_update_it` gets a third query and nine seeds for six.
  Each older query still has three seeds, though partly other ones, and the limits are the same.
