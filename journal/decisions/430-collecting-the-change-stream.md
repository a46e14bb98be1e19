# Collecting the change stream

**The problem.** Each instance has its own log. An archive, a feed and a standby all need one order in which every prefix is a state that the
database could have had, at no cost to a commit, and without ever making a commit wait.

## The order

- *Sort each tick's commits by position.* Its memory grows with the tick, and after an outage a tick is a whole ring.
- *Stop commits for an instant at each tick,* as a backup does. That is a stall five times a second.
- **Chosen: three rounds of calls fix a boundary, and the logs are merged by their next records.** Positions need not rise along a log, but a commit that rests on
  another log has a greater position than all of that log up to there. Nothing was added to a commit's path for this.

## The time

- *Stop at the first commit that is later than the goal.* One fast clock would then cut off commits that were acknowledged before it.
- **Chosen: a commit's time rides on the readings that instances exchange anyway,** so it never falls along a conflict, and the collector keeps it within its tick.
  Answers of sequences carried no reading, so a restore could have had a row whose number its sequence had yet to give. They do now.
- **Wrong twice.** A tick first took the lower median of the members' clocks. With two members, one clock that went back broke the archive. Breaking only if all
  had gone back then left the archive's time standing still for a day, on 2 of 12 seeds. Now a clock that has gone back by over a minute has no say.
- `--to-time latest` first meant the last closed time, which left out commits that the archive had. It now means all whole segments.

## Never waiting

The design had the collector hold the logs' cuts, and let go near a full ring. But redo that has been cut can be read until it is overwritten, which is just as
long. So there is no hold, and nothing in `redo` or the checkpoints knows of the stream.

Large work is only named in a segment, and readers fetch its rows as slices. Copying it into the spool would have held up the collector for as long as a load
takes, and so lost redo. The price is that the control node is asked before any run is deleted.

## Measured

On the shared machine, at a load average of 60 to 85 on 32 cores, with a build without LTO, so only ratios and sizes mean much.

| | |
|---|---|
| 893,356 payments at 14,176 a second | 87 MiB of archive, or 102 bytes each; `status` showed under 2 s of lag six times; the archiver used 0.7 s of processor |
| pipelined payments, 5 s each, archive off, on, off, on | 4,309, 4,266, 5,800, 4,912 a second: too noisy to show the cost |

Nothing has been run at 200,000 a second.
