# A turn bred a convoy

**How it showed.** `serial.sql` settled 21,000 to 33,000 a second [where other ledgers settled 200,000](../decisions/560-what-serialised-the-hub.md). With two or four instances that got all the processors they wanted it fell to 4,000.
Thousands of payments then waited for one row's real lock, and each commit cost four lost runs. No answer was wrong.

**Cause.** A payment that draws a serial key under a lock is *overtaken* if another has had that lock meanwhile, and after six times it takes real locks. One that keeps losing a busy row takes a turn.
But the check of locks counted a rival as a holder before the turn held it back. So the rivals overtook the very payment that they waited for. Its real lock lasted until its commit was durable,
and the crowd that had gathered behind it made the next loser.

**Fix.** Turns are checked before locks. `transaction/tests/simulation/turns.rs` fails without that.

**Wrong guess:** that the workers were too many for the two leaves which take all inserts. They do spend much time at those latches, so the hub was made to narrow beyond 40% of that.
Alone it changed nothing: 3,300 to 5,500 a second. With the fix it more than halves the conflicts, but shows no clear gain in the rate. It was not timed on the main job, so it is in the history and not in the product.

Four instances with disks in memory, 300,000 accounts and 3,000 connections, for 5 s from a sudden start. They ran in turn, ahead of other work on a busy machine, and the books verified.

| a second | first | second | third |
|---|---|---|---|
| before | 3,984 | 4,474 | 3,862 |
| turns before locks | 56,994 | 49,639 | 53,339 |
| and a narrower hub | 60,190 | 47,601 | 64,502 |

**Left.** A commit that lacks room in the log or a spare page is still counted before it comes again. Rising keys keep such a ledger far below the others.
