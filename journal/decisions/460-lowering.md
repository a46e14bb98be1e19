# Lowering short statements

**Problem.** In 0.3.0 the stage `sql` took 27,800 of a transfer's 87,800 instructions, and up to 93,000 on the other ledgers. Little of it was the work itself. Each call made a frame,
each statement a cursor and a dozen nested futures, and each row asked the catalog anew about triggers, foreign keys, rights and holds.

**Options.**

| | why or why not |
|---|---|
| More shortcuts in the interpreter | Decision 380 went that way. What remained was spread over the layers themselves. |
| A second engine with typed registers, as in the prototype (6,200) | It would state each rule of SQL again, and cover only the types that we thought of. |
| Machine code | The same, with `unsafe` and a compiler among the dependencies. |
| **Flat steps over `Value`s, which call the plain way's functions** | Chosen. A step says only *when*. An instruction without steps goes to the interpreter, so a routine is never slow as a whole for one statement. |

The price of the choice is that a row's write still costs about 1,100 instructions, and a part of an expression on text or decimals 100 to 150.

**Counts** of the stage `sql` for one payment. They include two predictions, and the encoding of the request. **Only the first column is of a build with LTO,** which saves instructions and moves others to the stage `session`.

| | 0.3.0 | lowered | with cheaper values, locks, draws and fallbacks |
|---|---|---|---|
| transfer | 27,800 | 19,700 | 20,000 |
| functions | 35,800 | 20,200 | 20,300 |
| with | 34,300 | 19,100 | 19,500 |
| triggers | 51,500 | 17,700 | 18,100 |
| wide | 46,400 | 37,400 | 32,600 |
| keys | 55,400 | 47,500 | 41,700 |
| uuid | 68,900 | 56,900 | 46,900 |
| legs | 75,800 | 57,400 | 51,400 |
| text | 93,300 | 72,400 | 66,400 |
| serial, whose share of second runs varies | 67,600 | 69,000 | 60,000 to 64,000 |
| wallets (229,400 in 20d960c) | 175,600 | 152,100 | 120,500 |
| five statements | 24,800 | 32,200 | 32,900 |
| a point read | 3,900 | 6,000 | 6,500 |
| ten recent entries, not lowered | 13,800 | 17,400 | 19,200 |

The last three show no gain. Without LTO, decision 380 counted 32,000 for the transfer and 8,600 for the point read. Nothing was timed, and no misses of caches were counted.

**A ledger that nothing was tuned to.** `wallets.sql` was written after the lowering, and gained only 13% from it. Six of its instructions were interpreted, and each paid about 6,000 for a copy of all variables, rows among them.
They now get only those that they use (`Program::reads`). So its last column is no longer an untuned figure. Scans of ranges, aggregates and `FOREACH` still have no steps.

**Wrong guesses.**
- Joining copies into one step saved 100 instructions of a transfer, where 800 were expected. A copy costs 22 for its bounds and tags, and its dispatch only 10.
- Splitting the evaluator into small functions saved about a tenth of it. Its cost is in moving values of 24 bytes through `Result`s.
- `Text::from` copies byte by byte. That was 4,400 instructions of the wide ledger.

**Checks.** `simulation/lowering.rs` draws routines, triggers and statements, and compares answers, errors, notices, locks and contents with and without lowering. It notices two planted bugs.
Before the first landing it found that a look-up's filter was left out, and that the `WHEN` of a `BEFORE` trigger was ignored.
It cannot see time: an older test found that an inlined `SECURITY DEFINER` call had lost its excuse from the limits on blocking.

**Not lowered:** interactive transactions, drafts, snapshots, a client's scans of ranges, `EXECUTE`, and whatever changes the schema or a setting.
