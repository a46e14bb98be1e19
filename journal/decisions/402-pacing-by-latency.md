# Pacing a log by how long its writes take

## The problem

On machines 2 to 4 ms apart, "redo flush" took 12.6 ms at only 2,000 payments a second. A round trip and a write are about 4.

## The search

The first guess was TCP: BBR's pacing, or slow start. With every packet delayed by 1.5 ms on one machine, under BBR, a whole payment took 12.7 ms at the median, of which three round trips are 9. So delay alone does not do it.
(At 40,000 a second that test fell far behind with the old program and the new. Its relay has one thread and was probably the limit.)

The figure itself was the clue. A log began a write every millisecond, with up to **twelve** in flight. If a device or a path takes a little over a millisecond for each, the window fills with nearly empty writes, and each commit waits for all twelve.
The next guess had been to widen that window.

| simulated, 3 ms round trip, 2,000 commits a second: median wait, ms | every millisecond | a third of a write's time apart |
|---|---|---|
| a device that takes 0.5 ms for each write | 4.1 | 4.2 |
| 1.1 ms | **12.7** | 5.1 |
| 2 ms | 25.2 | 6.7 |

That matches, but it has not been confirmed on separate machines.

## The choice

While writes are in flight, the next waits for a third of the time that they take, unless it is full or somebody hurries it. The estimate falls at once and rises slowly.

Logs also share 20,000 writes a second of each device. With five vote disks on one machine, eight busy logs each write every 2 ms.
Its test showed that the rule for a few waiting clients mistook a steady load for them, whenever a timer beat the next append. It now also needs a lull.

Links of forwarded work share 28,000 batches a second. Only a batch that leaves beside three unanswered ones counts, as timers have a grain of a millisecond, and a conversation would pay that in full.
With eight instances it gained nothing that shows: a closed loop of single calls settled 213,000 and 228,000 a second with it, and 217,000 and 218,000 without. Larger clusters, for which it is meant, were not tried.
