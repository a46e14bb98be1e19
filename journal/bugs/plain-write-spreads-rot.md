# Plain files served rot

**How it showed.** One bit rotted on a plain file's first copy. A small write, a truncation, a resync or `check --repair` put it on every copy, and `fs read` gave it out.

**Cause.** Plain files had no checksums, and those paths read the first copy only.

**Fix.** Each plain file has a second, `sums/ID`, with two sums for each block. A write adds the new sum, writes the data, and drops the old, all in its turn. So a
writer may die at any step, and a lost write is noticed like rot. Every read, resync, move and repair takes a copy that matches, or else leaves
the block as it is; reading it is then an error that names the offset. If the sums themselves are lost, all copies must be there and agree.
At first the zeros of a blank disk matched the zeros of lost sums; such a disk now gets its mirror's blocks as they are.

**Tests.** `plain` (storage). Two tests demanded an error, or no repair, for rot on one of two copies: `a_rotten_copy_of_a_plain_file_is_passed_over` now demands
the right bytes, and `what_nothing_can_repair_is_reported_and_never_guessed` rots both copies.

**Cost.** 0.2% of space, and at least one more extent for each file that is not empty. A write takes a read and two writes more, one after the other,
and writers within the same 2 MiB take turns.
