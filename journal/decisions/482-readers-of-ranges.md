# A reader for each range of keys

**Problem.** All members kept the same filters and blocks, and the hub read every row behind a second index.

| option (reasoned) | verdict |
|---|---|
| The hub deals out ranges | A new message, and state to hand over. Each member can work out the same from the manifests and the memories that the hub already reports. |
| Many slices, by rendezvous hashing | A death moves a seventh of the keys, and not a third. But runs of upper levels span many slices, and everybody would keep their filters. |
| Filters kept by segment | Finer, but a tree whose filters do not fit has hundreds of runs. |
| A mode in which all look-ups go to readers | A hop for every payment, even where the filters fit. |
| One range each, and foreign filters at a thousandth of their worth | Chosen. Memory that is left still settles most keys, and only the rest are asked. |

The origin follows an index entry to its row, in a second wave. The row has another reader than the entry anyway, and no message changes.
A key that is asked for twice is read locally, unless filters are lacking, so that one busy row does not keep one member busy.

Single runs. The earlier figures are of 20d960c.

| | before | now |
|---|---|---|
| reads on the hub for a look-up by a second key | 0.82 | 0.00 |
| reads to prove two random keys new, as with 64 GiB for 140 billion rows | 1.71 | 0.22, and then 0.18 |
| operations a transfer, a billion accounts in runs, as with 25 GiB | 1.22 | 0.07 after two minutes |

The second row is 19 million rows and 8 MiB of memory on 8 instances. It had **three layers, where the earlier run had five.**

**Left.** A change of readers shifts all borders, and filters are read again. The newest keys of a tree that grows at its end have one reader. A silent reader costs its callers 30 ms until the hub misses it.
