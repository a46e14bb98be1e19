# Backups that share their files

**Problem.** A backup copied everything, every time, and started over once a redo ring had wrapped. It also knew nothing of runs, and a
compaction may delete a run a second after the backup's instant has listed it.

## Which runs, and how to get them in time

| option (reasoned; those in bold were built) | |
|---|---|
| Copy every file that exists. | Some are half written, and nothing says how long they will be. |
| Read the manifests before and after the instant, and take both. | A tree can be made, flushed and dropped in between, if the reader is paused. Only a clock would exclude that. |
| Find the manifests in the rebuilt pages. | Exact, but known only after reading everything back, when the runs are long gone. |
| Fix the instant first, and keep its runs until all are copied. | The first backup of 12 TB would hold half a day of compaction's garbage. |
| Copy listed runs until none is missing, and keep nothing. | It never ends if compaction writes faster than the backup reads. |
| **Read the manifests between the two equal readings of the logs' ends.** | Nothing was committed in between, so they are the instant's. It lengthens the hold by one read of cached pages. |
| **Copy ahead while each pass halves what is left; pin the rest.** | A pin is a lease of 15 s in each member's memory, and gives way when space is short. If a run goes all the same, the backup keeps what it has and takes a later instant. |

Runs are copied before the pages, so redo is followed only for minutes even if the runs take a day, and a wrapped ring costs only the pages.
A run's blocks carry checksums of their run and place, so they are stored as they are, in files named after the run and the first block. Those names
are the only record of progress: there is nothing to keep in step with them.

## Pages

The first version stored all pages each time, on the guess that they would be few. But a table that is updated in place, or is below the size of a
flush, is all pages. Now a backup inherits its predecessor's layers of images and adds those with newer versions; the restore already merged
by version. It still reads all pages, since nothing on disk says which have changed. The trap is a page that the database has *lost*: zeros are exported as
nothing, and the inherited image would pass for it. So a page that is missing or older than inherited makes the backup copy all anew, which then reports it.

Each backup has its own manifest, and a file is kept while any manifest needs it. So there is no chain to break, and any can be removed.

## Figures

At 7ed57e1, before pages were shared, with an unoptimised build on a very busy machine, so only the bytes mean anything. Three instances settled 3,000 payments a
second on two million of history: 231 MiB, of which 163 in runs.

| | already there |
|---|---|
| after a `kill -9` at 65 MiB | 50 MiB |
| the next backup, a second later | 163 MiB: every run |
| the next, 20 s later, after a compaction | 58 MiB |

The last line is the cost of leveling: **what compaction rewrites is new to a backup.** In a large tree that is mostly the upper levels, but random keys
rewrite the bottom in time, too. The second backup was restored into another shape after the first had been removed, and its books verified.
At rest, a second backup adds under 2% (`simulation/backups.rs`). Nothing above 250 MiB was tried.

A restored cluster continues the old one's incarnations, so every maker of a restored run counts as evicted, and the control node's sweep frees those
that cease to be listed. The simulation drops tables after a restore and demands that.

```sh
cargo test -p conclave-instance --test simulation backups::
conclave backup DIR --json    # resumed_bytes is what was there already
```
