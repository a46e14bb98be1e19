# A flush could fail a bulk load

**How it showed.** By reading. [Journal 203](../decisions/203-a-tombstone-that-was-a-row.md) had turned the loss of a load's rows into 57P03. A large `COPY` cannot run
again, so its client would have got that with no fault.

**Cause.** A load lists its runs, and then has the fresh tree's one leaf defer to them. It used a trim for that, and a trim is refused once a later flush has
copied the leaf, lest it remove an entry that the flush has seen with another value.

**Fix.** That leaf has no entries, so `Forest::mark_as_filled` only raises its marks, which no flush can make wrong.

**Test.** `a_load_that_a_flush_meets_is_whole` in `conclave-compaction`, which used to accept the error, and fails without the fix.

**Cost.** None.
