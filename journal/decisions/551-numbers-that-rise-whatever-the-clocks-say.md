# Numbers that rise whatever the clocks say

**The problem.** A new stream's positions began at the clock. So a copy with a slow clock began below its origin, and after `sites open` a stream that an archive kept simply went on from an earlier place.
A client's old position was then taken once the new feed had passed it. `txid_current()` lived in the members' memory alone.

## Positions

| option | against |
|---|---|
| Refuse a start beyond what this very slot has sent | With a slot that was made for it, Debezium starts at `pg_current_wal_lsn()`. Any position is good in every slot. |
| Refuse a start that is no commit's end | Debezium keeps the positions of rows. And payments have one length, so two histories have the same ends. |
| End the stream at `sites open` | That breaks the archive, and still rests on the clock. |
| A band of positions for each timeline | Two restores of one backup would get the same band. |
| **Chosen: a mark in the database, and a leap** | A copy's first slot begins 2⁴⁸ above the mark or the clock, whichever is higher. Signed positions last for some 20,000 changes of timeline. |

The leap is a new file of the spool, whose opening already had a position. A collector of 0.4.0 ignores the wish, and goes on as it always did.

No copy can know what began elsewhere after it parted, and a bare number that both histories have given cannot be told apart. For that they must begin within a slot's backlog of each other, about 2³⁹.
If the clock is behind the mark, a random step of up to 2⁴⁸ keeps copies apart. Otherwise a wrong clock must hit the other's start to about a second for each 4 GiB published.

## Identifiers

A stored ceiling stays up to a second ahead of them, and a member that may have missed some begins there. A longer lead would cost fewer commits, but a quick restart would then have to wait it out,
or put the commits' times ahead of the clocks, which [the stream's order](550-the-stream-in-the-order-of-time.md) cannot bear. Adding an offset to the identifiers alone would make those of 0.4.0 fall during a roll.
