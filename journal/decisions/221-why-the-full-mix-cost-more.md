# Why the full mix cost more

**Problem.** Against bd4fd95 the full mix cost the hub 147 µs a transfer instead of 112, and the disks moved 18 to 36% more bytes in every case.
[Journal 129](129-the-scorecard.md) suspected the reads or the drift.

**The hub's time was the report.** It is "always running", and had become parallel ([106](106-long-queries.md)): it summed ten million accounts up to
twice a second, and the hub lent it every page each time. The scorecard divides all the hub's time by the transfers.

| single runs of 5 to 12 s on quiet 32-core machines | hub µs | the other seven | p99 ms |
|---|---|---|---|
| the report on half of the threads | 129 to 148 | 164 to 202 | 111 to 213 |
| on one thread while forwarded work waits (dabd98e) | 107; 109 | 145; 150 | 80; 82 |
| no report at all | 90 | 103 | 54 |

In three runs of 10 s in turn, one thread still cost 113 µs (112 to 116) against bd4fd95's 109 (108 to 110), with p99 136 against 129 ms. So since ee885fd
the workers also rest between their turns while the hub is overloaded. **The price is that a report then gets about a quarter of one thread.**
The result is in [223](223-the-whole-scorecard.md).

**The bytes are the second standby and the flushes,** and they stay. Each standby reads the whole log: 435 bytes for each transfer with two, 232 with one. Each
also begins with the 274 MB that loading has left there, which weighs much in a run of 10 s (2.7 KB against 1.9). A flush writes 83 bytes a transfer, twice, and
afterwards an account's last entries may have to be read from a run. The second standby is what bounds the next hub's death ([124](124-a-second-standby.md)).

| not taken | why |
|---|---|
| No flush until the cache is nearly full | It would hide the flushes from a run of 60 s, and leave every longer one with three times the leaves to checkpoint. Reasoned. |
| Write the log every 2 ms | It halved the I/Os and saved 135 bytes, but p99 at 40,000 rose from 8.2 to 9.9 ms. One run each. |

**Why a transfer costs twice as much here.** It comes with a read, which costs the hub about half as much as the transfer: its own eighth of the clients, decoding, and a
whole SQL statement. An origin already reads the runs for it, but only the hub has the leaves that may override them. Having the hub return rows for the origin to
run the statement on would move about 10 µs a read, by the profile, and add to the total. That was not built.

**25 ms in threefold bursts is out of reach on this machine.** A burst is 250,000 requests a second. Even without the report, all processes together
want 29.5 of the 32 processors for it, and the time goes to the hub's queue.

```sh
scripts/cost.py DIR --case customers --rate 40000 --full-mix --bursts 3 --drift 50000 [--no-report]
```
