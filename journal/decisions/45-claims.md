# Keeping pages for a transaction: ages, patience and cohorts

**Problem.** A transaction needs five or six pages at one instant. If it keeps those it has, two
transactions deadlock; if it keeps none, both may chase each other for ever.

**The rule.** A claim keeps pages from younger claims and yields them to older ones, so the oldest always
finishes. The directory serves the oldest request first, and passes the age of a new, older waiter on to
whoever is holding things up. A claim that has all its pages waits for nobody, so it may have a short
turn even against an older one. A wave that takes more than 40 ms lets go of everything, since it is
probably waiting for a failed member, and tries again with twice the patience.

**That was correct and slow.** With 3,000 connections on *banks* and no hub, the whole system settled
about 250 transfers a second, and at times none for seconds. Three things were changed. All figures are
from a 32-core machine busy with other work (load 55 to 100), single runs. "Pages" is
`traffic --busy-pages 10 --pages 1000 --rate 40000`; "SQL" is `conclave bench --case banks` with
forwarding off.

| | commit | pages: commits/s | SQL: transfers/s |
|---|---|---|---|
| First version (SQL at 40,000 offered, with a hub that failed to form) | 64dd8f2 | 2,300 | 0 to 400 |
| Doubled patience no longer applies between waves; a page's claims kept in order, not in a list | 6591cda | 1,500 to 3,700 | 570 |
| Cohorts | 86acd9d | 12,000 to 28,000 after two or three seconds | 1,800 |
| Cohorts, and patience that starts at twice the recent wait | not kept | 21,000 to 35,000 | 1,400 |

The second row's causes were found by reading, not by profile: a claim that had once waited long could
hold a page that long while it waited for something else, and each claim that came or went cost a pass
over all the others on the page.

**Cohorts** were the real gain. "Serve every waiter at each visit" did almost nothing, because the waiters
lacked their *other* pages: about ten pages moved for each commit, in strict order of age. Now claims that
begin on one instance within a window rank together, so one instance gathers the working set and serves
hundreds. The window is half the recent wait, so it is nil without a queue and grows with one. A fixed
bucket of ages would have let low-numbered nodes starve the others under light contention (reasoned).

The last row moved a third as many pages but committed no more, and would keep pages longer during a
failure. Moving busy pages remains some thirty times slower than forwarding; this is the floor for the
moments before a hub forms, and for work that cannot be forwarded.
