# 1420. A payment that crosses runs at its busiest leaf

## The problem

A thousand uneven tenants were three times slower on eight homes than on one hub, with only 5% crossing ([the table](../checks/many-tenants.md)). The planner counts crossing payments and moved pages, and both were well within its limits.
But the cost of a move is not its bytes. It is the time for which a leaf is away, times how many want it. Payees are as uneven as payers, so the busiest leaf is also the one that is fetched most.

## The options

| option | |
|---|---|
| Lower the limit on crossing | No share is right: it depends on the busiest leaf and on the logs. [1421](1421-spreading-must-pay-and-come-to-rest.md) measures instead. |
| Send all that cross to one member | A leaf would have two users instead of eight, but both sides' leaves would move. Not tried. |
| Origins count their own keys | A rising key is never seen twice, although its leaf may be a tenant's busiest. By arithmetic that would double that leaf's moves. |
| Origins count pages | The last leaf of a row of appends is another page after each split. |
| Lend rows | A payment would lie in two logs. |
| **Homes count their writes by leaf, and tell all members of the busiest** | Built. A leaf is known by its high fence, which the last leaf keeps through its splits. |

A transaction whose written rows have several homes runs where those leaves weigh most. Each weighs its writes a second, and 50 more, so among quiet leaves the count still decides.
The busiest leaf then never moves, and any other only for a busier one. No answer rests on it, and members may disagree.

[1100](1100-the-hub-is-never-blamed-for-a-fight.md) had put this aside, since the leaves that move would be only "a third as busy". That was the mean. The queue forms at the worst one.

## Measured

Eight instances, one run each, on a busy machine.

| | ms for pages, for each request | p99, ms |
|---|---|---|
| before | 33 to 62 | 883 |
| a leaf weighs 300 beside its writes (a slower spell, with 2,000 connections and half the wallets) | 57 to 139 | 900 to 2,300, and one payment got 57P03 |
| it weighs 10 | 6 to 11 | 201 |

**The wrong guess** was that only leaves with hundreds of writes a second matter. With slow logs far quieter ones jam, and a jam that has formed lasts. So the weight is low, and a lone hub counts its leaves before its first move.
The 50 is by arithmetic: in a pipeline a call for another home costs two more round trips, which a leaf of about 100 writes a second repays.

On [sixteen machines](../checks/many-tenants.md#on-separate-machines), with 1421 and longer chains, a chain's wait for pages fell from 54 ms to 23, and the rate rose from 191,000 to 265,000. The three were not measured apart there.

## The cost

One commit in 31 looks up its leaves in a table, under its latches, while any table is hot. With several homes an origin looks up all of a call's written rows, and no longer stops at a majority.
Each home sends each member up to 128 leaves four times a second. It needs level 7.
