# A silent hub goes early

**Problem.** A hub that was paused or cut off cost 2.1 s, nearly all of it the 2 s of silence after which any instance is evicted. The aim
is 1 s. [Journal 124](124-a-second-standby.md) gave up on that, because a pause of 1.7 s must evict nobody.

That rule is right for an instance whose silence holds up little. But while a busy hub is silent nothing gets done, and replacing it
takes a quarter of a second. Waiting 2 s in case it returns is then a bad bet.

| option (reasoned) | why not |
|---|---|
| A shorter timeout for all | Eight times the wrong evictions, and an ordinary instance has no standby. |
| Move the role and keep the member | Its pages cannot be taken until it is fenced. |
| Only if a standby is ready | Without one the 2 s and the recovery together miss the bound of 2.5 s. |
| Count it as slowness ([122](122-slow-rather-than-dead.md)) | Its rests double, so the fifth pause in ten minutes would keep the instance out for 16 s. |
| **The hub says in its heartbeats that it is *pivotal*, and then gets 0.6 s** | Chosen (847b46e). |

It is pivotal while it runs most of at least 500 commits a second. Three things keep load from evicting it:

- every other member must report it silent too, and must itself be hearing all the others and the vote disks;
- a judge that was held up for 0.3 s starts counting again, since a machine that froze wakes its processes at different times;
- after three such evictions in a minute the 2 s apply again.

A hub that runs in fits now goes at its first gap, before it has been found slow, and could have come straight back. So it waits 2 s at the door.

| longest wait of a survivor's client | earlier audits | now |
|---|---|---|
| the audit, 4 instances, at a load of 70: paused; cut off; limping | 2.1 s or more; 2.7; 2.6 | 0.98; 0.84; 0.92 |
| the same, as the fourth such fault in a minute | | 2.13 s |
| 5 instances at 20,000 a second, paused, at a load of 45; and of 90 with no standby ready | | 1.02 s; 1.88 s |

Each is one run. The price: a hub that freezes for between 0.6 and 0.9 s now costs a little more than it would have, and its own clients lose
their connections. `silent_hub_ms = 0` turns this off.

## What the next hub waits for

With 6 million past transfers in runs, on five instances of a busy machine, a kill cost 166 ms, and the next one 323. About 55 ms pass until
the dead process's sockets close, 25 to 40 go to sealing its log, and 35 to 55 to opening 60,000 pages. The first guesses were all wrong:
**filters, manifests and trimmed leaves do not show.** The standby is an origin too, so it has the first two, and findings come with the work.

One run took 806 ms, and 190 of them went to reading logs although the standby was ready. Those were the *survivors'* logs, with 92 MB
that the load had left there. No standby follows them, and no checkpoint was due for minutes. A round now begins when logs that have
stopped growing hold 16 MiB.

In scenario 3 without a standby, 2.7 GB of redo were 1% too much for the survivors' memory, so all of it was read twice: 4.3 s and then
3.4 s more. A larger `redo_target` now brings the memory for it.

## Still a miss

`scripts/stalls.py` on five instances at 20,000 a second, with 3 million past transfers, at a load of 50 to 80. One run; the books verified
against the acknowledgements. The longest waits were 59 ms with no fault from the first second on, 450 and 404 ms for the two kills, 38 ms for
the rejoin, 108 ms for restarting all in turn, and 3.0 s for killing everything. But **a pause 6 s after those restarts cost 3.7 s.**
The restarts had used up the standbys, and the next had not yet copied 130,000 pages. Each change of membership had also cancelled the
checkpoint, so 650 MB of redo were read, most of it in dead logs. That was before [245](245-a-checkpoint-that-never-ended.md).

```sh
conclave-audit faults pause-hub,limping-hub,isolate-hub,mute --placement on-hub
HISTORY=20000000 scripts/stalls.py target/release/conclave
```
