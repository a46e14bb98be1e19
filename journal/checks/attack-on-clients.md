# An independent attack as a bank, as a role with no grants and as a stranger

About 170 written requests went to real processes, each with a timeout or a cancel, while the instance's memory was watched. They were chosen by reading
the parser, the routines, the session, the wire, the catalog's functions, the holds and the advisory locks.

| what | found |
|---|---|
| the parser: inner texts, quadratic scans, wide numbers, copies | [minutes, and gigabytes](../bugs/parsing-and-wide-expressions-outlast-a-cancel.md) |
| wide expressions and instructions in loops | the same |
| steps that read nothing, and many transactions in one batch | [a thread kept for over 15 s](../bugs/a-batch-of-settings-keeps-its-thread.md) |
| what a query, a cursor or a session keeps | [eight things without a charge](../bugs/many-roles-leave-another-no-memory.md) |
| what all roles share: gates, budgets, the survey of sessions | [large messages](../bugs/a-role-stops-all-large-messages.md); the wait for a survey saw no cancel, and counted as a failure |
| strangers: lobbies, refusals, expired certificates | [a flood](../bugs/a-flood-keeps-a-member-out.md), [expiry](../bugs/an-expired-certificate-stops-the-cluster.md) |
| waits | [a lock that was never released](../bugs/a-lock-outlives-a-loss-of-contact.md), by the simulator |
| depth: records, arrays and JSON nested by loops, `EXECUTE` within itself | only `_pg_expandarray`; no crash |
| 24 statements that would narrow someone's rights in PostgreSQL, such as `security_invoker`, `VALID UNTIL` and default privileges | each is refused, none ignored |
| verifiers in the catalog, `EXPLAIN`, `SET ROLE`, signals, temporary tables | nothing |
| types of stored values | read only; nothing |

docs/security.md was read against the code. It was wrong about parsing, about large messages, about the time for a handshake, and about who reads the authority's key.

After the fixes, 18 sessions of a bank sent six of the worst for 25 s, to three instances that took payments on a saturated machine. Nobody was evicted. Payments fell to
three tenths, and once paused for 1.6 s; whether the machine or the bank caused that pause was not found out.

Not tried: exhaustion of descriptors, and a role that keeps a snapshot open for hours.

Work is counted where someone has thought of it. The likeliest further hole is another loop whose turn is far longer than it counts for.

## A second review, of the fixes

| attack | found |
|---|---|
| deletes on full disks, over eight seeds | [a headroom that was used up for good](../bugs/deletes-use-up-the-headroom.md) |
| many roles; the handshake; an instance that is not serving | [connections and spill](../bugs/many-roles-take-all-connections.md), [the nonce](../bugs/a-handshake-has-half-a-nonce.md), unwatched parsing |
| the new limits | 512 settings also kept built-in ones out. 131,072 statements bind only where they average under eight tokens |
| a trigger's routine of 60,000 lines, stopped at six points of its compiling; every cache that stopped work can reach, by reading | nothing is kept |
| a pursuit beside merges, reused pages and the writer's death (`a_pursuit_misses_no_row…`) | no wrong answer in 30 seeds, but in two [`check` never ended](../bugs/a-report-chases-a-growing-table.md) |
| 220,000 mutants of the compatibility cases, of which a tenth were accepted; 25 probes as a role | no crash, no XX000, no right exceeded |

**Left, by reading.** A role's large text is planned while it has its turn at parsing, so one with very many costly statements can delay other roles' large messages.
