# 1401. Lost pages are passed on to the home that uses them

## The problem

Without a spare, and after a cold start, the lost pages are rebuilt on their lock masters. The hub then fetches each by a miss, and a cold payment costs it 164 µs in place of 35.

## The options

| option | |
|---|---|
| The heir recovers everything itself | All the logs and all the pages would go through its one link. |
| The masters push pages, with a new message | It would save a request and a receipt of a few bytes each, and need a new level and a new argument for pages in transit. |
| **The masters offer them, as a draining member does** | Chosen. The heir takes 64 at a time by the ordinary protocol, so no stale copy can arise, and an heir of 0.5.0 or 0.6.0 understands it. |

Each member sorts its inherited pages by their number of entries, and watches who takes the busiest 2,048. Once a home has most of those that are in use, it is offered the rest, in a window that allows 10 ms of queue.
So nobody needs to know whose heir a home is, and nothing moves without traffic. A master also locks a lost page exclusively if nobody has a copy, which saves the hub a request for each of its own.

## What it gains

**Less than was hoped. It shortens the slow phase, and not the longest wait.** The same build with and without, on instances of three cores at 30,000 a second, in turn, on a ledger that grew:

| | lost pages | longest wait, s | backlog gone after, s | the same, for traffic that begins after a cold start |
|---|---|---|---|---|
| without | 114,000 | 1.94 | 6.25 | |
| with | 150,000 | 2.34 | 5.75 | 0.42; 1.5 |
| without | 185,000 | 2.46 | 8.75 | 1.16; 5.5 |
| with | 215,000 | 2.89 | 8.5 | 1.15; 3.25 |

For equal sizes that is about 0.15 s more at worst, and a backlog that is gone 1.5 s sooner. On eight cores the hub took up to 100,000 pages a second, at 330 to 440 MB/s.

Beside the release build of 0.6.0, a restart of everything [showed no gain](../checks/a-hub-that-is-never-cold.md).

**The wrong guess** was that a page of a wave costs an eighth of a miss. It costs about 30 µs, with the machine's tunnel and fresh memory, against 65. And misses are the best order there is: each is a page that is needed now.
With 450,000 pages or more, misses alone nearly fill the link. Then the waits were 3.5 and 9.2 s without offers, 3.7 and 6.1 with them, and 5.4 with a window of 30 ms. The logs differed too much between those runs to tell more.

**What stands in the way** is the link, at 4 KB a page: 70,000 to 100,000 pages a second. The way on is a spare, or packing the pages, which needs a new format.

## What failed, and what it costs

- The first version gave the pages to whoever took three quarters of them. After one cold start that was an ordinary member, whose clients had logged in first, and even the hub gave it pages. Now only a home is offered any.
- Pages that the logs mention and nobody wants are passed on too, last, while the heir has room. After a ledger had been replaced, those were three in four. The hub then had them all to write, and to lose again: 6.0 to 8.8 s, against 4.6 and 6.7.
- **The runs' filters were left as they are.** After a cold start with 20 million transfers, eight instances had theirs 2.0 to 2.9 s after they served, beside the lost pages. Beginning before any client asks gained nothing.
  Loading four planes of every run before more of any took 1.4 s in `filters_are_soon_loaded_beside_readers_that_fill_the_link`, where [1211](1211-filters-keep-up-with-readers.md) had 1.2. A terabyte was not tried.
