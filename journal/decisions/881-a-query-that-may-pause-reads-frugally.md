# A query that may pause reads frugally

**The problem.** A worker's scan holds about 4 MiB at full pace, and a paused cursor kept that for each worker, uncharged.

| option | verdict |
|---|---|
| Only charge it. | With 8 workers a role could have six exports or reports at a time. |
| Drop what was read ahead at each pause. | The workers' scans lie deep in joins, on other tasks. Each must be found and wound back, and a loop of small fetches would read most rows twice. Not built. |
| **Under a row limit, do not read ahead.** | Chosen. There is nothing to drop. |

Under a row limit a scan is *frugal*: its batches start at one leaf and end at 128 KiB, the next is read only when it is needed, and each is charged at its size. Workers' messages start at 4 KiB, and only one may wait.
Workers that feed a sort, an aggregate or a hash table cannot be paused, and keep their pace. They are charged 4 MiB each, and become frugal when less than half of their role's share would stay free. So the charge refuses no report that ran before, unless that share is all but used up.

**Figures.** 300 paused cursors take 167 MiB; 253 took 1,740. Times on 400,000 rows in ms, five runs each, with 16 threads. They are of test builds on an overloaded machine, and were not alternated, so they show only that there is no large change for whole scans.

| | before | after |
|---|---|---|
| `count(s)` | 200 to 293 | 191 to 243 |
| `MOVE ALL` | 353 to 642 | 410 to 504 |
| `MOVE 5000`, to the end | 391 to 626 | 619 to 940 |

**The cost** is in the last row: an export in parts waits for each batch.
