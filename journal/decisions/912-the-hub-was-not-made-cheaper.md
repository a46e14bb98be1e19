# The hub was not made cheaper

**The targets** were 300,000 single calls a second, 500,000 in pipelines, and 100,000 in batches of 100. **None is met.**

An idle 32-core machine, 8 instances and 24 disks, without LTO or a profile, for 4 or 5 s, in turn and with the books verified. *customers* has 3 million accounts.
The processors waited for the host for 74, 24 and 2 s with the old program, and 84, 33 and 14 with the new, so the first round says little.

| thousands a second (the hub's µs) | 2ce8a417 | with [lent sessions](910-lending-a-session.md), and the trial below |
|---|---|---|
| single calls, 3,000 connections | 145 (45); 241 (35); 242 (36) | 176 (40); 193 (38); 226 (37) |
| 64 pipelines of 200 | 241 (31); 240 (31); 291 (29) | 230 (32); 285 (29); 268 (29) |
| the same with disks in memory, once | | 470 (26) |
| batches of 100, *banks* | 82; 79; 83 | 74; 75; 78 |

**Pipelines wait for the device.** Each run on it stood still for 0.8 to 1.2 s. In memory the longest stall was 7 ms.

**The profile is flat.** On 8 cores in pipelines, of the hub's time: the kernel's switches and yields about 11%, packing the log 5%, copies 4%, look-ups in leaves 7%, applying 5%, waits for latches 3%, finding leaves 4%. No function has more than 6%.

**The roofline.** A payment has taken a hub of three threads 10.7 µs, and a prototype 2. The busiest account of *customers* allows 780,000 a second at 10.7 µs. With ten workers each payment takes 26, and the 15 more are probably lines that move between processors' caches, since the instructions are the same.
Batches run one at a time, for about 9.5 µs a call: 105,000 at most.

**Tried, and dropped.** The head of the serial queue stands in line behind ordinary tasks at each pause and each change of hands, so it was made urgent. Batches settled 74,000 to 78,000 with that, 83,000 without (once),
and 67,000 if no thread was woken for the next (once).
