# One state machine for running a transaction again

## The problem

The speed of open transactions is largely a matter of how often they run again, and the next changes all alter that. But no one place decided it.

- `Retry` had ten cases. Fifteen sites raised `Again`, which did not say why. Several first set a flag in `Strategy`, and that was the real message. Four of the ten cases were no retries at all.
- Measures were chosen in `Script::run`, `Script::needs_draft`, `Script::relieve`, `Work::retry_statements` and `large/draft.rs`, between waits, so only a running cluster could test them.
- There were seven ways to start again: `start_over`, `begin_again`, `begin_again_after`, `begin_again_on_snapshot`, `restart`, `rewind` and `retry_statements`. `READ COMMITTED` had a loop of its own.
- A hub turned a `Stop` into a reply in two places, and an origin judged that reply in two.
- One counter, of conflicts, was all that the metrics knew.

## The design

See ARCHITECTURE.md. A site returns a `RetryCause`; `retry::next` chooses; `Work::begin_attempt` starts. `Strategy` has private fields in `retry/policy.rs`.
What attempts *observe* (that the transaction writes, is dear, has asked for `READ ONLY`) was mixed into `Strategy`, and is now `History`.
`Barred`, `Locked`, `Queued` and `Declined` are a `Detour`: one place catches each, and no policy is asked.

## Options

| option | outcome |
|---|---|
| The policy in `session`, as first sketched | `execute` reads `Strategy` in its inner loops, so the type must be there or below. Its fields could then not be private to the function that changes them. The policy is in `execute`, and the waits are in `session`. |
| One call of `next` for each retry | A serial queue takes time and brings priority, and the old code looked again after it. So `next` is asked again after that wait, with the new facts. |
| Gathering all facts for every cause | Two of them leave marks: the trees to spare, and the time since which a migration has been losing. So `Contention` is gathered only when a conflict has the whole transaction run again, as before. |
| `LongRead`, `WriteOnSnapshot` and `TableLock` as retries by the transaction's own doing, which they are | They were raised as `Conflict`, and so count as defeats and bring the next measure nearer. Changing that changes behaviour, so they have names of their own and the old treatment (`RetryCause::is_conflict`). It is a one-line trial now. |
| Moving `Transaction::escalate` into the policy | The catalog's loader, holds and the feed's slots restart their own transactions through it, with no `Work`. It stays, and the policy decides only whether it is called (`Loss::Defeat`). |
| One counter of lost attempts | The request's (`Spending`), the transaction's and the bulk transaction's are reset at different moments. Merging them changes when a transaction gives up, so it was left. So were the two meanings of "starving". |
| A crate that derives the list of variants and their names | A new dependency of `plan` would cost every crate above it its recorded profile. A macro of ten lines lists them, and a test holds the labels to the manual. |
| The counts in `status` and `top` | Their messages are positional, and would need a new level. They are in `/metrics` only. |

## How it was checked

The simulator is deterministic, so "no change of behaviour" can be tested as such. Some of the session's simulations were run with seed 1 on the old and the new program,
and the lists of probes that they reached, each with its simulated microsecond and its process, were compared.
Of 150 that cover replays, `READ COMMITTED`, remote sessions, chains, locks, cursors and full disks, 146 gave the same list, with 246,000 probes in all.
The new program also had [the fix of a first query's catalog](../bugs/a-first-query-missed-a-new-table.md), which adds a round trip after an early `LOCK` or `SAVEPOINT`, and for an unknown name.
The four that differ use `LOCK`. So do six of the eight that differed in a further, unfinished pass; the other two begin with a `SAVEPOINT`, or change the schema under an open transaction. They were not run without that fix.

Two differences are known from reading: a transaction counts as no longer in doubt from the moment that any retry is chosen, and not only after a conflict;
and a `READ ONLY` transaction that exceeds its signals is replayed whole.

The path of a whole payment has the same allocations. It no longer computes three facts for a retry before it knows that it has succeeded, or passes through the wrapper for `READ COMMITTED`,
and it tests two flags for a snapshot where it tested one. Its instructions were not counted, which takes a release build.
