# Seed 8303661: the test's fault

An independent review held that this seed of `one_bad_disk`, a known issue about plain files, destroys last copies that it means to spare. This is a second
reading, by somebody who did not write that change. Both runs were of 20d960c, with prints of each write that lands and of each block that is damaged.

| | as it was | with the change |
|---|---|---|
| blocks 35, 89, 108 and 181 of `scratch` land on | disk 3 alone; its mirror is offline | the same |
| at 12.69 s the test, which is sparing last copies, takes them for | not the last | the last |
| it zeroes | those four, and 62 and 63 | 62 and 63, which both disks have |
| outcome | "copies of scratch are damaged" | passes |

The histories are the same up to that moment. The test knows a copy by its bytes, and every block that it wrote to a file had the same bytes.
So it destroyed the only copies, and the error was the right answer. **The fault is the test's.**

**The changed test is as strict.** It spares no block that has a second copy, and its oracles are unchanged. The checker of stray writes reads bytes 27 to 43, which
the change leaves alone. It is stricter in one way: a mirror that misses an overwrite now differs.

The seed itself is not kept as a test, since the new formats give it another history.
