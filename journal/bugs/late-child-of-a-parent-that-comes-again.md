# A draft deleted a parent that had just been given a child

**How it showed.** It was found by reading. A large DELETE took parents away, and its transaction inserted one of them
again. Meanwhile another transaction read the old parent and gave it a child. Both committed, though in the only order
that fits the DELETE would have failed. No orphan was left.

**Cause.** A round looks for the parents of late children among all of the draft's changes, and not only those up to the
watched statement.

**Fix.** Once a draft puts rows into a table whose children it watches, any change to those children counts against it.

**Test.** In `crates/sql/tests/simulation/large_work`: `a_late_child_is_not_saved_by_a_parent_that_comes_again`.

**Cost.** Such a transaction runs again, with its tables held, if the children change meanwhile.
