# More threads on the hub, and the collapse that they found

The hub had 8 threads on a machine of 32 cores, so more looked like a free gain. For quiet rows it is.
Closed loop, transfers/s, a quiet machine, one run of 3 s unless two are shown:

| threads | even | customers | banks |
|---|---|---|---|
| 8 | 157,000 | 176,000 | 111,000 |
| 12 | 221,000 | 224,000 | **479** |
| 16 | 194,000; 184,000 | **1,618; 1,107** | **597; 280** |

**The collapse.** Each commit then cost three to seven runs, and 1.2 ms or more of the hub. The cause was
reasoned from the code. A transaction took a turn after six conflicts. Whoever waits for a turn has already
read, so it loses when the turn ends; after six of those it takes a turn itself, and thousands end up
waking one another. Journal 60 had foreseen this, and thought six enough. More threads only make the first
turn likelier, so eight were not safe either.

Since c721e38 a loss that follows a wait for a turn does not count, and a turn takes 128 reads made in vain
(sixteen runs of a payment). No later run collapsed.

**Twelve or eight.** With that mended, twelve became the default (cd2aea3), on the guess that *banks* would
now follow the other cases. It did not. Within p99 25 ms it reached 52,500, 28,750 and 57,500 on twelve
threads, and 116,000 on eight, on the same machine. Why it falls so far is not known: that run was not
profiled. Twelve gave *even* 172,500 and *customers* 180,000.

Busy accounts are what this system is for, so the default is eight again. For the same reason an instance
with more cores runs forwarded work on eight workers at most, which is reasoned, not measured. The next
thing to try is to keep transactions that share a busy row from running at the same time at all, by
dealing them to one worker. Then the other workers could be many.

(Entry 84 found the cause, and the default is twelve again.)
