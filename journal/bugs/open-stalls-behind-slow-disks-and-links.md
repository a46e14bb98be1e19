# Open: stalls behind slow disks, a lossy link or a silent instance

**Who found them.** Independent tests of 0.6.0: of the disks, and with a record of requests on one site and on three. No fix has been tried yet.

| how it shows | cause | the fix that is planned |
|---|---|---|
| Both devices of a pair write slowly and read quickly, and payments stop. | A slow disk's trial only reads, so it returns every 5 s, and the next epoch is fenced behind its writes. | Trials write, and come ever more rarely. |
| Both disks of a very slow pair vote, and payments stop. | The marks of a checkpoint go to every vote disk, also the suspended ones. | No mark waits for a disk that commits pass. |
| Healthy instances are evicted beside a slow pair. | Not traced. | Evict nobody for a disk that is slow for all. |
| The link between two sites loses a quarter of its packets, and payments all but stop. | One site's instances are evicted, but its disks stay. The rules for a slow disk want it to be alone. | A rule that gives up a site. |

**Tests.** The `known_issue_` tests in the pages' `slow_pair`, the instance's `sites` and the session's `waits`.
