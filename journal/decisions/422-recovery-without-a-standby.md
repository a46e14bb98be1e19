# Recovery beside busy logs, and without a standby

**Problem.** A hub without a standby cost 1.8 to 2.9 s, its heir's death a second later 2.5 to 6 s, and 27,000 pages once took 4.2 s to rebuild. The aim is 0.5 s.
With several busy logs no standby would ever have been used, since all the living ones had to be read too.

## The roofline

For 1 GiB of redo, about 15 million changes, and seven survivors. It is arithmetic, but for the rows marked *profile*, which are scaled from 259 MB on a saturated machine.

| step | processor, core-seconds | links of 600 MB/s |
|---|---|---|
| evict, reconfigure, seal, find the outcomes | | 0.05 s of round trips in the simulator |
| read 0.7 GB, verify, unpack | 3 | 0.24 s, from five vote disks |
| sort by partition, send, index (*profile*) | 1.5 | 0.17 s |
| the kernel zeroing fresh memory for that (*profile*) | 2.5 | |
| rebuild, for each 100,000 pages (*profile*) | 4 | 0.2 s to read both copies |
| gather those at the heir | 2, on it alone | 0.7 s |

So 0.5 s needs the read to have happened before, and is out of reach without a standby once the traffic wants more than some 50,000 pages within it, as 200,000 payments a second do.
**One standby stays for each busy home.** The second stays as it was: on one machine it is dropped above 70,000 a second.

## What was changed, and what each gained

| change | gain |
|---|---|
| Past images stand for living logs | They are not read at all, unless a member has passed on over 8,192 unwritten pages since its cut. |
| A log without a standby is read ahead, a share by each member | The second row of the table, for the first death and the next. It costs one read of that log, and up to 192 MiB each. |
| Marks are read once for each sheet | Two requests for a run of lost pages, not seven. A page that was never written took seven more by itself, and now none. |
| Marks decide whether a standby copy is current | The rule that followed checkpoint rounds is gone, and a second standby is ready at once. |
| A reader's patience grows with what it awaits, and it spreads over the seats | Reasoned only: 16 MB in flight take 27 ms on such a link, and after 30 ms it asked all five disks for the same. |
| A standby reads its next chunk while it absorbs one, and stays ready through a hiccup | Reasoned only: at 500,000 a second it was unready once 0.1 s behind. |
| Disks that fall silent with a busy hub go offline with it | In the simulator such a machine cost 2.0 s, as the hub's fence waited for them, and now under 1 s. |

Single runs at a load of 70 to 100 on 32 cores, so the times say little. Six instances, 259 MB of redo, 41,000 lost pages, no standby, 4,000 a second: the longest wait was 11.1 s with 521504a8
and 3.1 s with the first four changes together. The disk servers took 3.2 and 1.8 core-seconds. The pages opened after 1.7 s in both, so reading ahead showed no gain there. The hub and a second later its heir, with standbys: 0.38 s.
An uncached hub with 458 MB: **1.4 s**, of which 0.86 s until the pages opened.
None of it has run on a quiet machine, on separate ones, or at the new rates.

## What was not built

| option (reasoned) | why not |
|---|---|
| A living member says how far back it has passed pages on | With 1% of payments crossing, that is its whole log. |
| The receiver of a dirty page logs an image | 4 KiB of redo for each move, and it may die before that is durable. |
| Send the changes to their future lock masters ahead too | It would take two more rows off the path. But a recovery would then rest on what others promise to keep, and a second death would need the whole log again. |
| A cover for each of several logs that died together | A page may be in two standbys. Such logs are read whole. Deaths in turn each have their standby. |

**A trap.** Without living logs the old rule for standby copies gives a stale page: another member changes the page, writes it and drops it, and no gap shows. Hence the marks.

**A wrong guess.** Parsing was expected to dominate the opening. It was a fifth, and fresh memory was two fifths, as [entry 47](47-recovery.md) had found.
