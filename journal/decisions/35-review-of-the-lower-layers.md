# An independent review of disk, cluster, storage and redo

The four layers were read against their invariants by someone who had written none of them. Each
suspicion became a simulator test, which failed before the fix (0aacc18) and is kept.

## What was wrong

| | fault | effect | now | test |
|---|---|---|---|---|
| 1 | Two mirrors restart together, one rolled back by less than a stamp | stale pages and lost updates; also an acknowledged plain write lost, which journal 31 thought safe | every member resigns, and a cold start replays all logs | pages `no_page_is_stale_after_both…`, storage `a_plain_write_is_not_acknowledged…` |
| 2 | A disk is voted offline while a member raises a stamp, and returns old | the record lacked the stamp, the member had forgotten its writes, and the disk came online stale | the member checks the stamp that the disk returns with | `a_disk_that_left_while_a_stamp…` |
| 3 | A device is overwritten with old or blank contents under its running server | stale reads, and the next stamp gave the old contents a current header for good | the server watches its own header, and stops | `a_disk_whose_contents_are_replaced…`, disk `contents_that_are_replaced…` |
| 4 | The last redo block rots on every copy | a shorter log, in silence | an error | `even_the_last_block_is_missed…` |
| 5 | The last metadata record loses its header on every copy | the change undone, in silence | an empty frame follows each change, so it is an error | `so_is_the_very_last_record` |
| 6 | The last copy of some data is full for a moment | the write waited for an epoch that never came | it is tried again each second | `a_write_to_the_last_copy…` |
| 7 | A disk is late at a cold start, or dies just after an eviction | a pass over all its data | only what was written is compared | `a_disk_that_is_late…`, `a_disk_that_dies_just_after…` |

With real processes (3 instances, 4 disks, 8 MiB caches, six clients counting up rows), copying one
disk's file, killing the disk servers 0.4 s later and putting the copy back lost updates at the first
try, and `check` failed. After the fixes nine such swaps in a row lost none: with the instances up or
down, by rename, by overwriting in place, by truncating and by deleting. Commits were flowing again
within four seconds of `up`.

## Two mirrors that restart together

Neither header says which of the two lacks the last seconds. Only the last option was built.

1. Compare what the members wrote since the last stamp. Storage cannot tell which copy is right, and
   under load that is gigabytes to read before anyone may go on.
2. Have each disk write a counter after every batch, and members remember it. That is exact, but adds a
   write to every flush, and still needs option 4 when a member dies too.
3. Raise a stamp before a page may leave the cache. That puts four rounds to all disks on eviction.
4. *Chosen.* Treat it as a power cut of everything. A cold start was already right: a log is cut only
   after a stamp, a redo block is taken from any copy that has it, and every logged page is rewritten.

The price is that clients lose their connections and instances their caches, in a failure that had
stopped service anyway. Founders now also wait a moment for members that have only just gone.

## A device replaced under its server

The first fix read the header before each store. A seed then replaced the contents between that read
and the write, which gave them a current header after all. Now, while one copy of the header is
written, the other is the witness, and a write that turns out to have hit other contents is undone.

## Writing ahead of a ring's first lap

A busy log now writes zeros up to 8 MiB ahead of itself, 1 MiB at a time, on the first lap only. An idle
one writes none. `cargo run -p conclave-redo --example commit -- NODES 1000 rate:N`, with and without
`NO_ZEROS_AHEAD=1`; medians of eight alternating runs, on a machine **at load 80 to 120**, where single
runs differed tenfold. The direction is believable; the sizes are not.

| | hole: p50 / p99, ms | zeros ahead: p50 / p99, ms |
|---|---|---|
| 1 log, 60,000 records a second | 2.6 / 20 | 2.0 / 14 |
| 8 logs, 40,000 in all | 5.2 / 31 | 3.7 / 28 |

## What is still not promised

- A disk rolled back by less than a stamp (now 2 s), whose mirror is also dead or over 2 s late, is
  believed, and what it lacks is lost. Only the mirror knew better. Waiting for the mirror would mean
  that no cluster with a dead disk could start.
- Contents replaced under a running server are read for up to 0.1 s. If they are less than a stamp old,
  their header is current and the server never notices; `check` finds the mirrors unequal.
- The last redo block is still lost in silence if every copy turns to zeros, to an earlier lap, or to the
  same unlabelled garbage. In return, a device that tears a 4 KiB block on every copy now gives an error.
- A disk that is already offline or resyncing when a member leaves, or that goes down with it, is still
  compared in full. Its mirror could remember what was written, in some megabytes. But nobody can list
  an evicted node's stray writes, and we chose not to rest on every file's owner overwriting them.
- A resync copies its source as it is. Rot there replaces a good block of the returning disk.

## Looked at, and found sound (by reading)

Ballots with restarted voters; `confirm`; the order of revoking, draining and acknowledging a fence;
resent and late writes; quarantine; takeover; sealing; stamps before cuts. On a real file, durable writes
use `RWF_DSYNC`, zeroing and flushing end in `fdatasync`, and a new file is synced with its directory;
no power was cut to prove it. Every machine losing power twice in any order passed 250 seeds, and one old,
late disk among random restarts 150. Some fifty wrong commands, and garbage on every port, each got the
right exit code and harmed nothing.
