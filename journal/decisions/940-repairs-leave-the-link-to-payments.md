# 940. Repairs leave the heir's link to the payments

**The problem.** With round trips of 2 ms and links of 80 MB/s, a kill without a ready standby cost 1.6 to 2.0 s, and a restart 4 to 5 s. Traces showed a full link, and no timer.
The sweep kept 300 ms of reads ahead of every miss. A new life read five copies of its node's logs at full speed. Each lost page came from both mirrors. A seal read 6 to 11 MB.

**What was done.**

| change | how | by itself, in the prototype |
|---|---|---|
| the sweep yields | Its window is what it has finished in the least round trip and 4 ms. An idle link stays full, so no stage's budget was loosened. Beside misses it shrinks to 16 pages. | kill 1,690 to 999 ms; restart 4,057 to 2,950 |
| one copy of a lost page | Hedged, if the marks name writes. A copy that is not the marked write sends the page to the usual path. | kill 1,690 to 1,242 |
| the refill rests | Pieces of 64 blocks, and an eighth of the time; a quarter where it repairs. It hurries if a block has under three copies, or a vote's move or `check` waits. It reads one other copy, not all. | restart 4,057 to 2,520 |
| the seal reads heads | A disk sends the 24 bytes of each sector that hold its label. Only the last 16 blocks, and all that a head claims beyond a hole, are read whole. | 45 ms less |

Those four figures are single runs of the trial patch, which differs in detail. The changes were not timed one by one again.

**All together.** The longest wait of a survivor's client, in ms, at a fifth of the main job, old and new in turn on 8 cores of a busy machine. The hub was the control node, and the books held each time.
The first new run had only this entry's changes, and the others also those of [942](942-a-shorter-failover.md). The kill is at its target of 1 s, and not safely under it.

| | before | after |
|---|---|---|
| a kill without a standby | 1,908; 1,667; 1,761 | 1,099; 1,043; 881 |
| a restart of everything | 4,400; 4,562; 4,104 | 2,301; 1,968; 2,065 |

**What failed.**

- One copy for *every* read failed three tests, which require that a read mends a bad mirror. It would also gain little: a miss reads five copies of its mark, so seven blocks would become six. Only lost pages, which are written again anyway, read one copy.
- A blank copy with a blank mark is not enough. The other mirror may have a copy that is set aside, which shows that the page was written. A test found that.
- Narrowing the seal's search to 32 blocks, as the trial did, would miss a durable block beyond a hole. Heads cannot be verified, but a block whose heads claim nothing can neither be the wanted one nor a later one, so the search is as wide as before.
- The first test of the refill timed commits, and passed with the bug: the simulator's links queue each flow fairly. It now times a recovery's read.
- A schedule that the change shifted showed a load that answered "unavailable" half a second after the missing disk had returned. It now reads again.

**The limit** for the kill is some 300 ms: 100 MB of redo through three links, and a disk read for each first miss. Reading and sorting the log is now most of the wait, so [a standby that is always ready](942-a-shorter-failover.md) is the way on.
