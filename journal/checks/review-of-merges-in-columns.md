# An independent review of merges in columns, joined ends and flushes by range

It found no lost, resurrected or stale row. Three faults cost time or space: [retrievals](../bugs/retrievals-too-slow-for-their-rivals.md), [purges](../bugs/slow-purges-of-full-disks.md)
and [doubles](../bugs/rows-flushed-twice.md).

## Run

The two new tests of concurrent merges only ever added new keys with one value, so neither could have seen a stale or a resurrected row. `merges_overtake_each_other` has overwrites, tombstones, expiry and excisions,
with any due, rewriting or cut merge listed in any order. It passed 200 fresh seeds, and catches three planted bugs.

A merge drops tombstones by the runs *as they were when it was planned*. That is safe only if the plan passed no run then, since such a run could sink out of the way before `admits` is asked. Debug builds now assert it.

## Only read

- `Stack::descents`, `inside` and `fall`, and `Compaction::within`, for plans that pass a run. That `within` always makes progress was not proved.
- Joined `Ends`, with groups that span segments and with damaged lists.
- `is_left_to_runs`, against `Entry::of`, and `Forest::split_at`.
- `Marks::merged` and `RecentFlushes::admit`, against patches, retrievals and late trims. The model has no patches.
- Members of 0.3.0 beside these, and the rise to level 4. Their planner moves a run by one rank, so it passes none in any shape. At level 3 every foreign generation defeats a flush, so their merges of leaves forget nothing that matters.

## The changed tests

`merges_out_of_a_full_level_make_way_for_deep_flushed_runs` went with its mechanism, and the bound on depth that it served is tested. The other changes follow new signatures or a removed setting, or keep a handle.
None has lost a fault, a seed or an assertion.
