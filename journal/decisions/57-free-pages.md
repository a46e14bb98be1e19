# Free pages: the page is the truth, the lists are hints

**Problem.** Splits need free pages without waiting, on eight instances at once, and a crash must
neither leak a page nor give one out twice.

**Options** (reasoned, none but the last was built).

1. A bitmap or counter changed in each split's record. Exact, but every split on an instance then
   latches one more page, out of page order, and logs one more change.
2. A list of single free pages for each node. It fills: one commit may need 25,000 pages at once.
3. *Chosen.* A node's ledger lists whole batches, and does not say which of their pages are used. A
   page is free if it says so itself, which is checked under its exclusive lock when it is taken.

With 3, a list may name too many pages without harm, so nothing has to be exact after a crash: the
node's next incarnation reads its ledger's few hundred pages and keeps the free ones. The price is that
freeing must rewrite each page, so destroying a tree reads, logs and writes all of it, in the background.

A tree's id is its root page with the version that page had while free. Versions never restart, so ids
never repeat, and no counter is shared.

**Not done.** Files never shrink. A node that never returns keeps up to 768 pages in its ledger. Merges
that were pending in a dead instance are forgotten, which leaves empty leaves in place until their
neighbours shrink or their range is written again.
