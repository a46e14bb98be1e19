# 1230. Only pages that leave just after they came count as a fight

## The problem

On separate machines, 4 instances settled only 75,000 payments a second for 32 unrelated ledgers ([the run](../checks/sixteen-against-four.md)). The hub's log showed why.
Every 7 s it gave a few ledgers to instance 1, and 4.6 s later took them back "as their pages keep moving": 14 times in 100 s. Each time those ledgers had to rest at the hub, which ended with 18 of the 32.

Nobody fought over those pages. The planner took the lesser of a home's pages in and its pages out for a fight, since "in a move pages go only one way". But a page moves only when its new home needs it,
and with uneven traffic the rarely used accounts take a minute to leave. Instance 1 had probably loaded accounts, and later held those of the ledgers that it had just lost. They left while the new ledgers' pages came.
So one false fight supplied the pages for the next. A quick machine drains them within the [four seconds of grace](1100-the-hub-is-never-blamed-for-a-fight.md), which may be why one machine had not shown it.

## The options

| option | |
|---|---|
| A longer grace | The drain has no bound, and a real fight would last that much longer. |
| Excuse as many pages as the home had cached when it lost work | It would miss the pages of a load, and excuse a real fight for minutes with a large cache. |
| Count by table | The cache does not know a page's table, and the members' reports would need a new format. |
| **Count a page that leaves only if it came within the last one or two seconds** | Built. It takes four bytes in each page's lock, and no message changes. |

A real fight over so many pages that each stays for over two seconds is no longer noticed. Busy pages go to and fro within milliseconds.

With the change the same run settled 153,000 a second, once. An independent review saw a real fight, by `REPEATABLE READ` blocks, noticed within 8 s both before and after.
