# Any lack of room beside a large delete cost all slots

**Found by** a review of 0.4.1. A transaction with a large published `DELETE` ran again without its change log after any 53100, whatever had lacked the room.

**Mended:** only a transaction that has stored no row forgoes that log. **Cost.** Any other gets 53100, and its `DELETE` must be sent alone. That one still loses the slots if its log does not fit, since full disks must be emptied.

**Test.** `a_large_delete_of_a_published_table_works_on_full_disks`.
