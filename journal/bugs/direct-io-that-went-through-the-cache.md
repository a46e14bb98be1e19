# Direct I/O that went through the cache

**Found by** an independent review, by reading statx(2) and ext4.

**Cause.** ext4 with `data=journal` accepts `O_DIRECT`, and uses the cache all the same. `statx` then reports an alignment of 0, which was taken for "not told", and so for 512.
A block whose write-back had failed could pass for durable.

**Fix.** The mask of the answer tells the two apart. An alignment that is reported, and is 0, refuses the file. A kernel before 6.1 reports none, and the manual says so.

**Test.** `an_alignment_of_zero_is_refused_and_an_unknown_one_is_not`. It judges the rule, and mounts no such file system.
