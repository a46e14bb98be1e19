# A drain did not end

**How it showed.** In the audit, beside the trades, an instance whose clients had all gone was still handing over its pages after 90 s. In a later run with
nothing but drains, 6 of 17 took from 6 to 22 s, a debugger's pauses included.

**Cause.** A drain ends once the instance has owned no page at two looks 50 ms apart, and nothing kept its own tasks from fetching pages back. A debugger was attached
to five drains that had lasted 3 s: 18 of 20 fetches came from `reclaim_trees`, which was freeing dropped tables one after another, and needs the page of free space
for each. The 90 s drain itself was not caught; it was of the control node, which also frees the trees of all who have left.

Besides, the limit of 120 s covered only the handing over. The last checkpoint came on top of it, and before-images had another 120 s.

**Fix.**

- A draining member frees no more trees. The control node does so once it has left, as after a death.
- Whichever task is still fetching pages 2 s after the first round gets no more (`Locks::stop_waves`). It waits until the instance has gone.
- One deadline covers all steps: 95 s for the handing over, and 15 s more for the checkpoint or the before-images.

**Tests.** `drains::a_drain_does_not_wait_for_dropped_tables_to_be_freed`, `a_drain_ends_although_a_task_keeps_fetching_a_page_back` and
`a_drain_that_cannot_end_leaves_within_its_limit` each failed without its part of the fix.

**Cost.** The space of tables that were dropped just before a drain comes free some seconds later. Before-images that are not sent after 110 s are lost, and their reports get 40001.
