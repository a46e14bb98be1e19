# The last sweeps

The six tests of `make simulate` took turns at fresh seeds, 25 at a time. A seed costs 1.3 to 5 s of processor time, and the 20,000 that were wanted were not reached.

| commit | seeds | failures |
|---|---|---|
| f736084 | 4,300 | none |
| 21d0603 | 3,525 | 8201501, [cut-off checksums](../bugs/cut-off-checksums-returned-in-a-resync.md), mended. 8202319, a newcomer that believed another cluster's disk, mended. 8201850, the known wait of a cold start. 8202218, [a fault of the test](../bugs/the-intake-test-loaded-for-ever.md). |
| 32ea6ba | 4,075 | 8303661, [a damaged plain file](../bugs/a-plain-file-was-left-damaged.md), open. |

The fix for 8202319 leaves one case: if most vote disks of the other cluster's record are silent, the newcomer waits until it is restarted.

The six model checks passed at f736084. At 32299ae every fuzz target passed 100,000 inputs, and `make demo` ran from a fresh clone.
