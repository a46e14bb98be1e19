# A newcomer and the manual

An independent review used 0.6.0 (95bbc2c1) from the manual and `--help` alone, and only then read the code.
Its "hosts" were six names for loopback addresses on one busy machine, with TLS, 3 instances, 6 disks and 2 vote-only disks. The units' commands were run by hand, as the user `conclave`, after `deploy/install.sh`. No speed was judged.

It made roles and a ledger of its own, paid interactively and by `CALL`, caused a 40001, changed the cache by a rolling restart, killed the hub and replaced a dead vote disk under load,
backed up and archived, and brought 4,511 deleted rows back by runbook 6. `scrub` and `check` then found nothing. It did not grow a table into runs, so the cache's sizing was read and not tried.
It did not compare the load with a record of the clients' answers. Sites, standbys, the feed, imports and upgrades were only read.

## A bug

**An ordinary role's call of a `SECURITY DEFINER` routine never takes the fast path unless it is forwarded.** That is the role which security.md recommends.
`top` showed `FAST PATH` equal to `FORWARDED`, and `slow path: on_trial`. Neither cause in the manual applied. The first guesses, `gen_random_uuid()` and `nextval`, were wrong.

| caller, with a third of the clients on the hub | routine | fast path |
|---|---|---|
| ordinary role | `SECURITY DEFINER` | 67% |
| ordinary role | plain | 100% |
| administrator | either | 100% |

`Holding::excuse_call` asks for `Executor::identity`, which notes that the session was needed. `Session::end_trial` then begins the trials again. The answers are right, and the cost was not measured.

## Where the reader was stuck or misled

| what happened | the manual now |
|---|---|
| The second instance could not listen. An address with a host name binds all interfaces, which no page said. | says so, and how to bind one |
| Runbook 6 failed with "server does not support SSL". The real cluster's `conclave env` had left `PGSSLMODE=verify-full` in the shell, and the temporary cluster had no TLS. | gives it `--tls on`, which was tried |
| `instances add` and `secrets renew` failed with `--dir /etc/conclave`, as the manual advised, for lack of `authority.key`. "Copy the directory to the host" would have put that key there. | has "Where to run commands" |
| A replacement disk has a new port, and needs its device linked. | says so in runbook 2 |
| The reader copied `redo_target = "2GiB"` from two examples. Any value turns off the early checkpoints of a log without a warm spare. | warns, and has other examples |
| A plain `SELECT` spent 90% of the time in `row queue`. `EXPLAIN VERBOSE CALL` is a syntax error. | links to intents; says what to explain |
| `top`'s columns, the wait `other`, "mirror set", "stamp", "node number" and a log that "stays held" were undefined. | defines or replaces them |
| The bank's role had no statement that makes `settle` a `SECURITY DEFINER`. The cache's table needed arithmetic. | has both |

## Passages checked against the code

These had been expanded from terse text without such a check.

| passage | finding |
|---|---|
| Cursors that lock rows | The row on unlocked tables was garbled. Changes by a dead instance or in bulk count for returned rows too. |
| Loops in routines | Side effects and `currval` also make a loop fetch as it goes. A volatile routine does so only if it uses tables or the session. |
| Limits on ordinary roles | The privileges were unnamed. An inserter does pause if somebody waited. A blocked routine loses its allowance. The pause has a limit. |
| A role's share | Right, but a riddle. An "equal part" is by all roles that exist. |
| Sick instances | The rests were right, and other evictions count half. The bounds in seconds were compared only with the rules' timeouts. |
| Why payments queue | Ten statements end speculation, and queue only after a conflict. |
| Hostile callers | All work of a role is held back, and all such roles share the half. A member's first message proves nothing: it only keeps its place. The fifty handshakes are for all strangers together. The figures for large messages and for bugs were not checked. |
| `redo_target`, `slow_instance_ms` | "24 MiB" was no threshold: the early checkpoint begins at 16 MiB for each other instance. A slow link needs only twice the limit if the disks show the slow end. |
| Clock steps | Right, except that a slew of over 12.5% is all steps. |
