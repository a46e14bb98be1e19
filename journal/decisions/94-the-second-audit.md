# The second audit

**Problem.** [The audit](90-the-audit.md) knew nothing of what had been built since. An independent review, which wrote none of
the system, listed the documents' claims afresh. These were unchecked:

| claim | now checked by |
|---|---|
| A drain, or a change of instances or disks, leaves no outcome unknown, and 57P01 means no effect | A new claim, in seventeen faults, most with a failure in the middle. 57P01 used to count as a lost connection, which excused anything. |
| A backup is one instant | It is restored in another shape and read whole. Each transaction's reads and writes place it before that instant or after it, and the two sets must respect real time. |
| A scrub mends every copy, and a swapped disk stops its server | A new claim, in three faults. |
| The third copy of the logs, the cold-start rule, and sidings | Five faults. With two disks late, any answer but a refusal fails the run. |
| Leases, the understudy, interactive transactions on the hub, and spilled old rows | Every round has a placement, and waits for it before each fault. Reports stay open for seconds. |
| Deletes, rows without a key, sequences, and building an index | Two more shapes of list, and one fault. The old load never deleted a row. |
| A blocked request is answered in 10 s | The audit had allowed 11. |

## Knowing that a path was taken

Status counters tell of leases and the understudy, but not of a sealing that read a siding, and they die with their process. Rather than
add a counter for each, a test build appends the names of its probes to a file. A fault that is aimed at a probe is repeated until it
is reached, every attempt is judged, and ten misses fail the run.

**Wrong guess: that taking a path is enough.** Four bugs were planted, and two passed the first version:

| planted | at first | after |
|---|---|---|
| a backup ends each log at its own time | **passed:** on one machine all are asked at almost the same moment | caught in both of two backups, with one link 40 ms slow |
| a move ignores racing writes | **passed:** presumably later writes had covered the loss by the last `check` | caught by a `check` straight after each move |
| a backup follows the logs too late | the backup itself failed | |
| an owner forgets its tenant's changes | an instance stopped on a broken invariant | |

## What it found

No wrong answer and no lost commit.

1. **`instances remove` called a drained instance running,** and gave up. The command learned of the departure from the disks, and then asked an
   instance that had yet to. It showed under heavy load, and a test with slow links now fails without the fix (2d4334c).
2. **SIGINT answered running payments with 57014,** "canceling statement due to user request", which no client retries. They now get 57P03,
   as do statements that outlast a drain (ad265a0).

One failure was the audit's own. A client that was idle through one drain read its 57P01 during the next, and the new claim blamed that one.
Only such a client's first request is now excused (4824e57).

## The last runs

[The guarantees](../../docs/guarantees.md) have the figures. At d9d0269 no claim was broken in 17.6 million requests, and the planted early
acknowledgement was caught. **One round did not finish.** With work spread over caches of 16 MiB and 128 busy clients, the steps of the round
that changes disks, each with its `check`, took 14 to 18 s at first and 100 s later, and the tenth `check` was stopped after six minutes. The cluster
was serving and taking checkpoints all the while. The same round ended with work leased or gathered. Whether the check was only slow, or never
would have ended, was not found out, and the audit puts no limit on a command's time.

At 6ffd581 all 74 faults ran once more under the same load, and every claim held over 6.4 million requests. To save time they ran in four
lanes, which halved that round, so this run says nothing about the slow `check`.
