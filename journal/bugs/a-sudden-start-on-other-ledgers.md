# A sudden start on other ledgers

Three faults showed when 3,000 connections began at once on the ledgers of `workload/ledgers`, with a million accounts. None lost a row or gave a wrong answer.
The real runs here were on a machine that was saturated with other work, so only their shapes count.

## `uuid.sql` crawled

**How it showed.** [One run of three](../checks/figures-of-0.4.0.md) settled 1,205 a second. The second attempt to repeat it settled 14,700, where the first had 73,700. For four seconds, one to three thousand
requests waited on the hub for `page_transfer`, although in the end only 150 pages a second came. The instance that had loaded the accounts took as many pages, and committed nearly nothing.

**Cause.** That instance had the accounts' leaves, and a random key cannot be predicted, so it began its first 375 payments itself. They fought the hub for the leaves of the empty tables.
A parent got its entries only when up to 256 children were in the cache together, which in such a fight is never. So the row of links grew with the table, beyond what a cached node holds.
Each search then followed it page by page, and one at the origin took every page on its way from the hub. The mechanism was read from the code and shown in the simulator, not traced in the real run.

**Wrong guesses.** The flushing of scattered updates, and a herd of turns on the busiest account.

**Fix.**

- Splits are posted for the nodes that are here. The others are fetched afterwards, and that gives way whenever a search is held up. So does merging.
- A whole transaction that loses at its origin asks again where it should run.

**Left.** One that has not lost goes on fetching. In one run of four, such a straggler still held up the hub for 1.7 s, at a load of 150. In 0.4.0 one lasted over 3 s in the same test.

## `wallets.sql` could not open its accounts

**Cause.** Any trigger on a table kept every statement from being run in bulk. This one is for updates, and the insert of a million rows ran out of memory.

**Fix.** Only a trigger for the statement's own event counts. Generated columns were left to the triggers' code, which a bulk load does not pass, so they are now computed before.

## `serial.sql` lost sessions with 25P03

**How it showed.** When all eleven ledgers were run at that size. It settled 1,300 a second, and reached 14,000 only after 15 s. Meanwhile sessions were ended for keeping others waiting.

**Cause.** A value may be drawn under a lock that is only noted, if the lock's master is the same instance. A fresh table has no master, and only a real lock made one. So every
payment of the first moments took real locks, and they queued for the busiest accounts one by one, each behind all who had come for passes meanwhile.

**Fix.** The table's home first makes itself the master, and then only notes its locks.

**Left.** Such a start can still crawl: one later run on the saturated machine fell to about 20 a second, with waits of 9 s. Three on the quiet machine did not. The suspect is a crowd that waits for
the sequence's ceiling to be raised. Keeping the headroom through slow raises settled 11,000 to 15,000 in three runs, against 12,000 to 17,000 without. None of the six crawled, so that change was dropped.
Nor did seven more starts on the way to 0.5.0, on a machine with three times as much work as processors. They settled 14,600 to 22,000, and in two of them a straggler waited about 4 s.
