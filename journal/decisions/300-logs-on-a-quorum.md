# Logs on a quorum of the vote disks

## The problem

Recovery believed one disk that said "nothing was written here". Notes, receipts and labels each covered some histories, and each fix left a narrower
bug. An independent review then found one that needs no restart: one disk drops the last commit, its mirror rots, the third copy is away, and the log is sealed
short in 8 seeds of 8. With two copies no rule can help: "A dropped it and B is blank" looks just like "it was never written and B is blank".

## The choice

Every log has a copy on each vote disk. There is one rule for acknowledging, and sealing is its mirror image: a log may end only if that rule could not have been
met by the disks that cannot tell, together with any one failure group. Both are in `redo/src/quorum.rs`, without I/O. Its tests try one against the other for every
set of disks that were online, have the block, have changed, or lie. They give the model's numbers:

| vote disks by failure group | fewest groups with a fault that shows that can stop sealing | can one liar be silent |
|---|---|---|
| 1, 1, 1, 1, 1 | 3 | no |
| 2, 1, 1, 1 or 2, 2, 1 or 3, 1, 1 | 2 | no |
| 1, 1, 1 | 2 | no |

Hedge logs, notes, receipts, the lone copy and set-aside blocks all went. Durable receipts had kept half of the rate of small commits, and notes an eighth.

## What the model had left out

- **A seat that moves may have been in any group.** Judging it by its new group can end a log wrongly. So once a seat has moved, sealing asks less of the write that may have counted: no span of groups.
- **Five seats may become three.** A block that had four of five would then be judged by "three of three". So each block says how many seats there were.
- **A move leaves a blank copy,** so three in a row would blank a live log. Storage moves one seat at a time, each after every writer has refilled the last.
- **Zones count only for acknowledging.** Sealing ignores them, which is the careful side.

## Options

| question | not taken | taken |
|---|---|---|
| Where is the directory? | A file that resyncs copy. That makes only 496 bytes atomic, and a directory has up to 3,800. | In the ring, twice, judged by the same function as a log's end. The control node writes it again when the seats change. |
| How does a returned disk get fillers? | Writing them blindly. That destroys redo which was cut, and which backups still read. | For one lap the writer reads ahead, and fills only what cannot deny. |
| When is a lagging disk given up? | As soon as its queue is full. In a small ring that is four blocks. | After 2 s, or 0.5 s if its queue is full. Both are counted in looks, so that a paused writer blames nobody. |

## Wrong guesses

- The directory first counted a seat only if one of its two blocks was whole. The simulation that draws from the budget stopped within the budget in its first 60 seeds: a liar had dropped some sectors of both. Any sound sector denies a later version.
- "Restarts are free" does not hold for one disk that restarts between a writer's last block and the sealing. Its seat has changed, so it counts as a fault that shows. A restart of everything is free.
- The model starts every disk with a filler. But one that was away in a ring's first lap has zeros there. On three seats, kills and restarts alone then left a log that only the operator
  could seal, in one seed of some 400. Filling whole rings when they are made would write 20 GiB for each. Instead each seat keeps its *reach*, which denies every block that it was never ready for. That is one more write for each megabyte of a first lap.
