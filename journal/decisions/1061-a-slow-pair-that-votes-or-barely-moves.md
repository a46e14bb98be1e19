# 1061. A slow pair that votes, or barely moves

[Off-loading](941-a-slow-pairs-pages-are-off-loaded.md) left three faults. The figures are the simulator's, with a log that holds ten seconds.

## Both disks vote

A log passes one failure group, and only one disk of a pair can go offline. So commits kept the pace of the other.

| option | |
|---|---|
| Go from five votes to three | A move copies files and checks logs, on the slow disks. It would also have to be undone. |
| A vote slot that takes no write at all | Marks and metadata would need a resync while their disk is online, which is a new state for the hardest code. |
| **A vote slot that takes all but logs** | Chosen. The record could already say it, and the logs go by vote slots alone and refill their own rings. So it can return in any record, with nothing to copy. |

A *suspended* vote slot counts when another is to be spared, and is online again in the record that takes that out. So no failure waits for it.
**It costs a copy:** each commit is on three disks, and not four. If two of those fail with the writer, the log's end waits for one of them. Marks still wait for the slow disks.

- The first rule went by the pair's queue alone. It came 16 s late for a lone writer, whose commits took 23 ms each. And a loader whose own link was full suspended a sound pair. Now the log's own writes must be late there.

## The pair barely moves

At 30 KB/s a commit waited 8.5 s. Every stamp queued behind megabytes of writes that nobody wanted any more. Each of these steps was needed:

| step | the longest wait |
|---|---|
| A write is withdrawn, by a new session that does not send it again. The old session is kept until the new connection stands, so a disk that is only far away loses nothing. | still 8.5 s |
| The members' probes of 10 KiB filled the link by themselves, and kept each other going. They are now short while a whole pair lags, and the trial of a slow disk begins with 16 KiB. | under 0.5 s; 1.5 s if one disk votes |
| A lagging vote disk was given up only if its path was found to work, which a full link never is. It now also goes if its heartbeats are late for every member. | under 0.5 s |

Pages are now pinned only until their write is withdrawn, and not until it lands. A claim gives up after 8.5 s, which is the period of the few long waits that 941 saw.

**Those are not all gone.** The audit's pair takes 1.5 s for each request. One strict run, on a busy machine, kept every promise, and its longest answers took 9.1 and 8.5 s, against 8.3 and 13.8 in an earlier run and a bound of 10.
The longest time without any payment was 0.7 s, against 14 in that run. Which pages the last ones waited for was not traced. Neither pair above has been tried on real processes.

## A file that is misread

Write-back deleted an off-load file whose copies both read as zeros, and with it the only copies of its pages. A test confirmed that. It now also rewrites each page that the data file lacks by its mark, and keeps the file if it cannot.
