# Page layout, splits and their redo

**Problem.** Each transfer inserts three rows: one at a random place, and two at the end of an
account's run of keys. Redo is per page, so whatever a split moves must be logged.

**Choice** (reasoned; the figures are measured).

- The prefix of a page comes from its two fences, not from its keys, so an insertion never changes it.
- A slot repeats two bytes of its key. That costs about 6% of a ledger page, and saves most of the
  cache misses of searching a page that was last touched long ago.
- A change is applied only to the version it was made for. So it names entries by index, an update
  logs only the bytes that differ (6 bytes for one changed byte), and the left half of a split logs
  only its new fence.
- A page remembers where its last insertion was. An insertion just after it, or at the end, is taken
  for an ascending run and splits there, leaving 15/16 full. Other splits cut near the middle, at the
  shortest fence.
- There is one way to grow a tree. A split may have any number of pieces, so a large commit is one
  atomic record, and the bulk build is just a large commit on the last leaf. A separate bottom-up
  builder would have needed its own clean-up after a crash; it was never written.
- Keys are limited to 960 bytes so that two fences and two children always fit an inner page.
