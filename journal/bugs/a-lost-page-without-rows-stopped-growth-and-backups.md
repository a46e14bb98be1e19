# A lost page without rows stopped growth and backups

**Found by** an independent test of the disks.

**How it showed.** A list of free pages rotted on both copies, and every insert got XX001 for good. After a table with a lost leaf had been dropped, no later drop freed space. In both cases no backup ever succeeded again.

**Cause.** Nothing could write a lost page anew, and a backup needs every page.

**Fix.** A lost page that holds no rows gets an empty trunk as its next version. The pool does that by itself for its lists. Freeing a tree ends a level at a lost node. `check --repair` replaces other lost pages once every tree
has been walked whole, and frees what has leaked: free pages, and nodes of trees that are no longer registered.

**Cost.** One more look at the instance's ledger for each batch of new pages. A backup that copied the page before it was lost, and still runs when it is used again, fails its verification.

**Tests.** `all_is_whole_again_once_the_tree_of_a_lost_page_is_dropped` (tree), for every page in turn. It calls the new repair, so only the independent scripts were seen to fail.
