# A batch was judged against a table as it was before a patch

**How it showed.** An independent review sent 30 rows again just after a large COPY, through an instance that is not the
hub. They were booked over the first ones. Orphans and deleted rows that came back showed in the same way.

**Cause.** A member learns of patches when it loads a catalog. The hub runs no SQL for a batch: it compared the schema
version as a plain row, and went on with the manifests that it had.

**Fix.** `Transaction::import` reads the count of patches and heeds them before it looks at any table. The count is then
among its reads, so a later patch fails the commit. The rule is in the layer that owns it, and no caller can leave it
out. What the origin found in the runs is also ignored below a manifest's floor, as findings are.

**Test.** In `crates/sql/tests/simulation/large_work`: `an_idle_hub_judges_a_batch_by_the_last_patch`.

**Cost.** One more cached read for each batch.
