# A payment over delayed links

**Problem.** Between machines a payment should take three round trips, one write and little else.

`scripts/distance.py` delays every packet. With round trips of 3 ms and 2,000 a second, release 0.3.0 spent 12.1 ms inside the cluster, in one run on a saturated machine.
Of that, 2.9 seemed to be on the processor, which was [a fault of the stopwatch](../bugs/the-log-passed-for-the-processor.md). A second run took twice as long, so such a machine cannot settle the question.
In the simulator a commit over that round trip, with a write of 0.5 ms, takes 4.3.

**BBR** is the default of our test machines. Every ten seconds it may allow only four packets in flight for 200 ms, which is 2% of the time and so would set the p99.
One connection sent 12 KiB every 1.5 ms over the delayed link for 24 s, three times, on the same machine:

| ms | p50 | p99 | p99.9 |
|---|---|---|---|
| BBR | 3.6; 3.5; 3.5 | 13.0; 12.6; 14.5 | 19; 18; **158** |
| CUBIC | 3.5; 3.5; 3.5 | 12.5; 12.5; 9.0 | 16; 17; 13 |

**Wrong guess:** that its pacing would raise the median. The stall showed in one run of three. Our sockets now avoid BBR, as that costs nothing. **It has not been confirmed on separate machines.**
