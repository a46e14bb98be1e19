# The scenarios on separate machines

**Problem.** Scenario 1 failed on real machines because one machine made all the load, and because its faults were made by hand when
asked for ([69](69-saturation-on-real-machines.md)). The other two could not leave one machine at all: the second holds up five instances
for 1.5 s around a truncation, and reads the devices.

| option (reasoned) | why not |
|---|---|
| An agent on each machine, which the judge commands | A remote shell by another name, and one more thing to secure. |
| Signal through a table of the database | It fails with the thing under test, just when it is needed. |
| Ask an operator for each fault | Too slow for scenario 2, and the time of the fault is not known. |
| **A timetable by the wall clock** | Chosen. Each machine runs its own process as a child, and harms it when its time comes. |

The judge trusts none of it: it waits for each eviction, new incarnation or held-up write, and objects if there is none. The delayed
instances of scenario 2 reach the disks through the same relays as on one machine, so no privilege is needed. Stray writes are looked for
through the file that took the space, whose reads compare both copies.

**The bench** could not say what the table of failures asks. Its longest wait included the failed instance's own clients, and its merged
p99 was the worst machine's. Each quarter of a second now keeps the longest wait by instance, and the count over the limit; both add up
exactly. A tick that came late used to drop its transfers from the timeline, and with them perhaps the longest wait. The results also
hold each run's acknowledgements, in run lengths, so that the books can be checked against all machines afterwards.

The commands are in [guarantees.md](../../docs/guarantees.md#running-the-checks) and [bench.md](../../docs/bench.md).
