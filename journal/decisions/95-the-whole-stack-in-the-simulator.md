# The whole stack in the simulator

Each layer had its own simulated faults, but nothing had run SQL clients over all of them at once. This test was written by someone who
wrote none of the layers. It is `crates/instance/tests/simulation`; `make test` runs 32 seeds and those that once failed, and
`make simulate` 20,000.

## What a seed does

It draws 1 to 8 instances, 3 to 6 disks and some forty sizes and timeouts. Clients speak PostgreSQL's protocol to the real listeners.
Three episodes of faults follow, each of up to three at once; then everything is healed, every instance must take a payment, and
`check` must be sound. A seed costs 1.2 to 1.7 s of CPU (32-core machine, busy with other work).

| clients | oracle |
|---|---|
| payments in every form, resent after "unknown"; point reads; reports | Entries are numbered, so the final books order each account's writers, and every answer names a place in that order. With real time this makes a graph, which must have no cycle. Answers of transactions that were rolled back count too. |
| tables that are loaded, thinned, indexed, altered and dropped | Each change notes its number in the same transaction, so a reader knows the exact contents that it must find. |
| rows moved between key ranges, under a limit for each range | No row is missing or doubled, and no range is over its limit: merges, and phantoms. |
| indexes, columns and bulk loads on the ledger itself | The books, and `check`, which also runs during the faults. |
| a plain file that shrinks and grows under all instances' writes | Blocks name their file, and a checker under the disks knows each extent's owner. |

**Keeping it cheap.** A steady load that made faults hit work in flight would cost many seconds a seed (reasoned). So clients dawdle, and
rush for 20 to 150 ms before each fault. Some faults wait in ambush at a probe, or at a change of membership.

## What it found

No seed has shown a wrong answer or a lost commit within the faults that are promised. The first version (c909ad3) ran 500 seeds clean
once the first hang below was gone. Nearly all the rest needed the second, which added faults of all devices together.

| seeds | fault in the system | cure |
|---|---|---|
| 90, 95 | A read error on every copy was passed to the client as corruption. Reading that path showed worse: during recovery **the page was condemned for good**, although the error passed and its redo was there. | The read is repeated. A lost page is given up only once every copy has been seen. |
| 7444, 9153 | A dead writer's turn at a plain file waited behind a live writer, who then died too. One task ends dead turns, and it was waiting. Every later resync hung, so the group never regained its second copy. | It takes only turns that have come. |
| 227, 363, 389 | A read error while an instance joined made it exit. | It waits. |
| 189, 319 | An answer held back for a snapshot hung for ever if the instance was evicted meanwhile. | Eviction releases it. |
| 15, 21 | A request in flight at an eviction hung. Replays were clean after e8ea995, which was found independently and wakes forwarded requests. | |
| 1088 and 20 more | A read-only query through an index failed with 54000 if it touched more leaves than half the cache. Only scans moved to a snapshot. | Any reader that outgrows the cache or its memory does. |

The rarest showed in 2 seeds of 9,600 (da88a10). With all of them mended, seeds 0 to 19,999 ran clean (dd7b7a7).
A seed's course changes with any change of the code, so the first, second and last of these also have a test of their own.

## Where the test was wrong

- **470, 566: acknowledged commits were lost.** Everything lost power, one disk came back as it had been a moment earlier, and its mirror
  was so late that the cluster started without it. Only the mirror knows of writes since the last stamp, and to wait for it would break the
  promise to serve with one disk dead. That is two failure groups lost, but **it is silent**, and nothing short of a stamp for each commit
  would make it loud. The test now starts the other disks first if the copy is younger than a stamp, and in any order if it is older.
- **29:** it corrupted a disk whose mirror was about to go offline for having been slow. It now waits for slow operations to end.
- **9789:** a truncation zeroed the end of a block's signature, which then named another file. The name is now repeated.
- **1619 and 24 more:** when no device can read, a plain file's read may fail, and `check` may say so.

## Can it fail?

Seven planted bugs are each caught by a test: no fence, acknowledging before the flush, shipping or writing a page before its redo, no
membership check on reads, no quarantine, and cutting the log early. At a8821a2 the missing membership check needed 168 seeds, which was
too much like luck. With a fault made for it (an instance wakes from a pause to a request for a row that it has cached) it needed 12.

Seven more were made by hand, and given about 100 s of one thread each. Five were caught: no check of scanned ranges, no old rows for
snapshots, ignoring a dead hub's log, answering before what was read is durable, and writing to a held table. **Two were not:** not holding
answers back while a snapshot opens, and asking for old rows once instead of twice. Making members hear of a snapshot late did not catch
them in a further 270 s each. Both need two commits on different instances within one round of messages.

## What it does not reach

A run prints the probes that no seed reached. In 300 seeds those were a page with no sound copy (which it must not bring about), a verdict
without the latest stamp, a node that restarts 64 times between two checkpoints, and a session's last resort after an eviction.
Clients are never cut off, and there is no TLS. Races between threads cannot show; a reading of the pages, tree and transaction crates
for them found none.

## A second sweep, of 20,000 new seeds (636dbde)

Two failed, and both were faults of the system.

- **23932: one corrupted disk left a page unreadable for good.** One copy was zeros and the other damaged, and
  zeros were believed only if every copy had them. But that is how a page looks that was never written, or only to
  the disk that then rotted. Zeros now count; a page that did have contents then shows as a gap in its redo, or as
  damage to its tree. The unit test of that rule changed with it.
- **23973: an instance exited while rejoining.** It was paused while it waited for its last life to free a port,
  and took the pause for its whole patience. It now counts only its own rests.
