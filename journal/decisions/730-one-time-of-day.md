# One time of day

**The problem.** [Stamps](651-stamps.md) made a right instance follow a fast one, or else let the clock run back under a lock. No bound between the two was right. Backups and the archive had rules of their own.

| option | against |
|---|---|
| A smaller bound on stamps | It trades the one bug for the other. |
| Wait for the own clock to pass a stamp | Beside a fast instance that keeps stamping, each reading would wait for the whole skew. |
| The steady time, less the lead that ticks measure | It leaps when a fast clock joins, and without a reader there are no ticks. |
| **Chosen: each member compares all clocks, and goes by the middle one** | The wrong instance gives way, and not the right ones. Stamps only cover the error of measuring. |

A member keeps that time on its monotonic clock, so a step of its own changes nothing. That is also how two members know which of them has stepped.
A suspend looks like a step, but there the monotonic clock is the wrong one. So once the two have moved against each other, transactions, readings and commits wait for a comparison, which also brings the steady time into step.

A round trip only bounds the other's clock, and a member changes its time only as far as that rules it out. So on one machine, however loaded, nothing is ever corrected.

**A wrong guess.** The first version took it that a comparison always ends. The simulator showed a session waiting for ever, since its instance had been evicted during the suspend, and the timekeeper with it.
An independent test also showed a wrong clock taking over as soon as the right one restarted. A member now keeps to the agreed time for a minute, and for as long as any clock bears it out.

**What no design can do.** Two clocks that have differed since the start look the same whichever is right. Going by one would keep the order under a lock, and half the time put a wrong date into every row. Each keeps to its own.
Of two that drift apart, both follow one, and the other's log says so only when it next steps or joins.

**A newcomer beside one other** follows that, although its own clock may be the right one. The other rule was built too: each of two keeps its own clock unless they agree to within 2 ms.
This is the error that the right instance showed, on real processes with one clock 0.8 s off:

| the wrong clock | follow the other: idle | under a lock | each its own: idle | under a lock |
|---|---|---|---|---|
| is the first's, and fast | 0.8 s | 0.8 s | 0 | 0.8 s |
| is the first's, and slow | 0.8 s | 0.8 s | 0 | 0 |
| is the newcomer's, and fast | 0 | 0 | 0 | 0.8 s |

The last two rows look the same to both instances. Stamps keep the order under a lock only by showing the faster clock, so the other rule moves the fault to a history that is now right, and there the wrong instance also shows its own time.
Two machines that differ by a few milliseconds would also never count as agreed, so that neither could overrule a later step of the other. It was undone.

**Cost,** not measured. A transaction reads the clocks three more times, and its commit twice more while the stream has a reader. Each member calls each other every 2 s. After a step, work waits for a round trip, and at most 1 s.
