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

**Measured** at 4b4cffb with `examples/transfers.rs`: two million transfers of five latched leaves and
five writes each, with a real log. The machine was overloaded with other work (load 40 to 68).

| accounts | threads | transfers/s | redo for each | entries' leaves full | transfers' leaves full |
|---|---|---|---|---|---|
| 10,000,000, even | 1 | 80,000 | 235 B | 69% | 68% |
| 10,000,000, even | 4 | 178,000 | 224 B | 69% | 68% |
| 10,000,000, skewed | 4 | 227,000 | 201 B | 72% | 67% |
| 1,000, skewed | 4 | 96,000 | 179 B | 87% | 68% |

The guess had been 3 µs a transfer, not 12. The profile shows waiting for memory: the first touch of
each page, and the search. Three remedies were tried, uncommitted, in runs side by side. An inline
comparison of short keys together with loading the slots ahead gave 5% more with ten million accounts
and 5% less with a thousand, and was dropped. Huge pages gave no clear change.
