# 1212. What reports and its own clients cost the hub

[A terabyte](../checks/a-terabyte.md) left three guesses about the hub. Nothing was changed for any of them.

## Reports

Fourteen reports halved the highest rate of payments. The guess was that the hub keeps and ships before-images for each. **Half of that is so.** It keeps a row's image once, for all.
But it ships that to [each instance that has a long report](1080-replicas-of-before-images.md), and the fourteen were spread over the instances.

| open reports, in the simulator | bytes between members for a commit of ten rows |
|---|---|
| none | 146 |
| one | 362 |
| fourteen, on one instance | 393 |
| three, on three instances | 1,008 |

A payment has five images or so. Seven copies of them are about 1 kB, beside the 2,350 bytes that the hub sends for it anyway. Each scan also asks the hub about every batch of its rows, which this count leaves out.
So it is not shown that the shipments were all of the loss.

To share them, one opener would have to pass them on, or keep the replica for the others. That takes new messages, and a report would die with an instance that is not its own. The way out is to run long reports on one instance, and the known issue has a test.

## The hub's own reads

By reading: a hub that is short of memory has others look for its clients, but waits only 30 ms for them, and then reads for itself until the next tick. Its 12,000 reads a second were made with caches of 4 GiB,
when payments took 100 ms and cost 2.6 reads. An eighth of 34,000 payments, at that cost, is 11,000. So its proxies spared it next to nothing, probably because they were late.
With caches of 11 GiB the same arithmetic gives 2,000.

More patience would make those clients wait for a paused proxy, and which is better can only be seen between machines. That the log waits behind the reads was not shown: they come in, and it goes out.

## The crawl after a power cut

It was not traced. Two seconds of 40,000 payments a second take two to four more to work off at 58,000 to 81,000, which fits the full rate after 4.5 s. It does not explain one request's wait of 4.8 s.
