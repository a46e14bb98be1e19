# The rule for slow members hit the wrong ones

**Found by** runs of 0.6.0 on separate machines. The causes were read in the code, and the fixes have been tried only in the simulator.

| how it showed | cause | fix |
|---|---|---|
| A hub whose host withheld 64% of its time stayed for 50 s, at a fifth of the rate. | A guest's threads do not wait in its own queue for that, so it was not starved. Being busy, it was judged by its quickest heartbeat. And any bystander that had gone and recovered excused everybody. | Stolen time counts as waiting, if it has lasted 5 s, and twice for a member that all wait for. So a hub goes at 60%, if the others fare far better. Only a member that starved too excuses it. |
| At a terabyte a hub was evicted whose own reads filled its link. | Only a busy processor or a bulk load was an excuse, and the second none for a hub. | A member that reads 64 MiB a second may be ten times as late. No slow link carries that. |

**Open.** A starved bystander was admitted and evicted seven times in four minutes. It looks well while it is idle, and its rests begin to double only after the third time.

**Cost.** `/proc/stat` is read once a second. A member with a delay of under 0.2 s stays for as long as it reads that much.

**Tests** (cluster). `a_hub_goes_if_its_host_withholds_most_of_its_time_and_those_of_the_others_do_not` and `a_hub_whose_own_reads_fill_its_link_stays_unless_it_crawls`. Each has the case without its trigger, which goes the other way.
