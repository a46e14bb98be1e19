# A crowd that is held back does not rest

**Problem.** A role's crowd gets half of the threads. If those share one processor, another client keeps [far less than half](../bugs/a-crowd-passed-the-gate.md) of its answers, since each waits for a slice of the crowd's.

**Tried:** a place in the gate stays empty after each slice, for a multiple of that slice's time. One instance with two threads was bound to one processor of a busy machine.
200 connections of a role sent 100 KB each, and another client asked `SELECT 1`. Twice each:

| rest | the other's answers, as a share of those alone | a role's report, with nobody beside it |
|---|---|---|
| none | 16%; 23% | 0.5 s |
| 3 times | 50%; 91% | 3.5 s |
| 15 times | 61%; 69% | 7.9 s |

**Not kept.** It works, but every long statement of any role is held back in the same way, and would take seven times as long. Resting only on a starved machine would do that to honest reports
whenever the machine is busy. Others are slowed fivefold and not stopped, and `CONNECTION LIMIT` remains. So does the known issue.
