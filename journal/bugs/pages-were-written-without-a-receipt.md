# Pages were written without a receipt

Two changes met in `send_and_flush`. One ended it with the receipt of a disk without a mirror. The other gave batches of whole blocks an early return, and those are all the writes of pages.
If that disk then came back without its last seconds, every member vouched for it, and no log was replayed. The pages would have been errors for good after the next cut. No release had this.

The test of receipts wrote one opaque block. In the test under load, any other write raised a receipt, and hid the gap. Both kinds of write now end alike, and
`a_disk_without_a_mirror_that_lacks_one_members_write_…` tries each kind of write on each kind of file.
