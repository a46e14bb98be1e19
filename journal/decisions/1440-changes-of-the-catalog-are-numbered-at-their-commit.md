# 1440. Changes of the catalog are numbered at their commit

**The problem.** Each change wrote the next schema version as it was made. So any two transactions with DDL conflicted, and an open one lost at each of its requests.
A hundred sessions with temporary tables lost 30 attempts for each commit, and the slowest percent took over 30 s.

## The options

| option | outcome |
|---|---|
| A line for the losers | Tried earlier: 9 to 17 lost attempts for each commit, and waits of 6 to 29 s. |
| Make all DDL a bulk transaction | Not built. That needs a snapshot and table locks, which are themselves two changes of the catalog. And its lookups are a list that each accessor must remember. |
| **Let DDL rest on the premise that other transactions have, and number it last** | Chosen. A lookup without a topic of its own counts as a listing, so whatever is forgotten costs a conflict, and never a hole. |

Four things had to follow.

1. **Finer lookups.** Dependents, comments and publications got topics. `DROP ROLE`, `DROP SCHEMA` and the like went through all objects; they now make a *search*, whose predicate is kept and run again on the later catalog.
   Whatever its statement has looked up, a stored object also rests on its own names and on all that it names (`note_footing`).
2. **Identifiers.** The next one was the last plus one, so any two new objects clashed.

   | option | why not |
   |---|---|
   | Renumber at the commit, as bulk transactions did | It worked only for tables, and not once a client had seen one. |
   | A stripe for each member | It wastes a factor of up to 64, and members disagree on the stripes while the view changes. |
   | A counter in a row of its own | It needs level 7, and earlier releases would go on counting in the version's row. |
   | **Blocks, reserved by raising the last identifier in the version's row** | Chosen. It has no new format, and earlier releases count above the block. |

   A block is given up when another instance commits a greater identifier, since catalog queries and the order of foreign keys take a greater one for a later one.
   The bulk transactions' gaps, defeats and renumbering are gone.
3. **Turns.** All commits still write one row. Each instance has a line, and the heads of busy lines take a lock, or the hub's own would always win. A commit that loses the race only takes the next number.
4. **Fewer versions.** A turn takes a flush of the log and a load of the catalog: 16 to 35 ms on a machine where a payment took 7 ms. That was the wrong guess: without conflicts, a hundred sessions that create and drop a table still
   waited 3 to 7 s for each cycle, at 15 to 30 cycles a second. Numbering them at the hub would be quicker, but a thousand versions a second would have every payment run again.
   So a transaction that leaves the catalog as it was (`ON COMMIT DROP`) writes nothing there, and the waiting changes of temporary objects commit as one.

## Measured

Three instances of a test build on a shared, busy machine, beside 2,000 payments a second. Single runs.

| load | 0.6.0 | turns alone | with changes that commit together |
|---|---|---|---|
| 100 sessions of one Python program, `ON COMMIT DROP`, 25 s | about 500 done, p99 over 30 s | 3,938 done, p99 3.9 s | |
| 99 sessions of pgbench, the same | | 1,340 a second | 1,520 a second, 65 ms each |
| 99 sessions of pgbench that create, fill and drop a table in three transactions | | 14 and 30 a second, 3 to 7 s each | 138 a second, 0.7 s each |
| 24 sessions that load and index lasting tables | 57P03, up to 30 s | 227 done, up to 4.3 s | |

Beside the pgbench runs the payments' median went from 6 ms to between 9 and 13 ms, and the longest took 0.08 s.
One run with turns alone, under a profiler, got 57P03 and 08007 for waiting 10 s in the line. A wait in a line that moves no longer counts as blocked.

## What it costs

- An instance's first new object takes one more commit, and so does one that follows another instance's.
- Identifiers have gaps: up to 32 for each change of instance. A rollback gives none back.
  At 1,500 a second, tables with `ON COMMIT DROP` would use up all of them in a day, so an instance gives theirs to temporary objects again, after 262,144 others. Temporary tables that outlive their transaction still use them up.
- Lasting DDL still commits one transaction at a time, in the whole cluster.
- A role's DDL is still held to 50 transactions a second, on purpose.
