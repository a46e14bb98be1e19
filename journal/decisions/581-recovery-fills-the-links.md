# A recovery fills the links

**Problem.** The first power cuts of 0.4.0 on separate machines lost nothing, but one cost 21 s without payments. Four instances, 110,000 a second, and links of 200 to 600 MB/s.
Neither the simulator nor one machine limits bandwidth, so neither had shown any of this.

| seen | cause | change |
|---|---|---|
| Four healthy members were evicted as slow, in or just after recoveries. | Their own traffic made heartbeats take 20 to 50 ms. | One that is hard at work is judged by its quickest answers. While dead logs hold over 32 MiB, links may be five times as late. |
| A join cost another 3 to 4 s. | Each change of members begins the pass again, and a newcomer has read nothing ahead. | Newcomers wait for a long recovery, for 10 s at most. |
| One member read logs at 100 MB/s, while the disks sent 240 to 600. | By reading: a read that was late went to all five seats, which made the rest late. | It waits for a seat that keeps answering. |
| No standby got ready in 150 s. | By reading: it stopped following while 96 MiB of entries waited for their pages. The log was cut meanwhile, and every page needed a seed again. | It keeps only each such page's last entry, and stands in only once it has those pages. A slow wave of seeds is followed by no rest. |
| p99 stayed high for 15 s. | Dead logs halved the checkpoint's time: 400,000 pages in 15 s filled the heir's link. | It takes a second for each 12,000 cached pages, from 6 to 30 s. |
| (In the simulator.) A silent hub that was not cached cost 2.03 and 2.08 s. | Only one that qualified for a standby was pivotal. | Any home with 500 commits a second is. |

| option (reasoned) | why not |
|---|---|
| Raise `slow_instance_ms` | A link of 30 ms makes the median payment take 741 ms ([122](122-slow-rather-than-dead.md)). |
| Report each member's traffic in its heartbeat | A new field, which 0.4.0 could not read. Every judge knows of the dead logs by itself. |
| Seed faster, so that the standby never waits | 100 MB/s from the link that is already full. |

**A wrong guess.** The leeway alone did not pass its test. A newcomer had watched the late member from outside, and evicted it as soon as it was in, before it knew of any dead log.
One of the real evictions had come 0.4 s after a join. So a member gives the leeway until it has opened.

**Not mended.** Without a standby the heir must still fetch every page in use through its one link ([422](422-recovery-without-a-standby.md)).
