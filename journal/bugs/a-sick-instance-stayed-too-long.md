# A sick instance held the others up for 9 to 38 s, or for good

The first four were known issues. The last two were found by making all heartbeats late in the simulator, and then adding each other fault in turn.

| how it showed | fix | test |
|---|---|---|
| Its blocks missed one disk, and it went after 9 s. | It goes after 2 s of trial, if most members have had a quick way to that disk and no trouble with any (`evict_those_that_miss_a_disk`). At a vote disk, heartbeats that wait too are an excuse. | the storage's `lanes::a_member_whose_blocks_miss_one_disk…` |
| It had lost its mesh while another was overloaded, and went after 10 s. | An overloaded member no longer delays the verdict if its mesh to some other is quick: its tasks are then not the cause. | `links::beside_an_overloaded_node…` |
| Its heartbeats and blocks were late to the vote disks alone. It must stay, and whoever needed its rows waited for its log. | While its way to a disk is clogged and the hub's is not, it sends all its work there. | `lanes::an_instance_that_is_late_to_the_vote_disks_alone…` |
| A task kept a hold on the log for good, and it stayed. | One and the same hold for 2 s is an impasse. A backup's last half a second. | `churn::a_member_whose_log_is_held_for_good…` |
| All heartbeats were late, and its blocks missed a vote disk: 12 to 38 s. Blocks were allowed three times the heartbeats' lateness. | Not while its blocks pass late heartbeats on the way to two disks (`blocks_pass_the_queue`). | `lanes::payments_go_on_while_all_heartbeats_are_late_and…` |
| The same for the control node: 10 to 21 s, and it stayed. A stamp had set out by the data lane, and no block waited. | A request whose detour stops is sent again the other way, and one that waits starts the trials, as blocks do. | the same |

The first four tests were expected to fail before. The last two cases failed in the search that the test was made from. On the other side,
`lanes::queues_before_the_vote_disks_cost_no_seat_and_no_disk`, `a_member_that_is_unevenly_late_to_a_vote_disk_stays` and `a_member_whose_log_is_held_again_and_again_stays` are new.

**Left,** each with a row in the README and a test.

- A mesh that is cut looks like one that waits for a processor, if the node itself hardly runs. ([Beside such a node](a-lost-mesh-beside-a-laggard.md) it no longer does.)
- The late instance's work that no hub takes. Evicting it would be the customer's first failure: heartbeats that queue behind data. Two more ways were tried in code,
  in the simulator with 4 to 24 disks, and dropped:
  - *Export its commit to the hub, as a batch is.* The hub must first recall the leaves, which the late instance has locked and is still reading from its slow disks. Three
    of four such inserts then got 57P03 after 6.4 s where they had succeeded in 4.9, and a reader once waited 8.5 s for 4.8. Scans and changes of schema cannot be exported at all.
  - *Refuse its commits with 57P03.* Readers then mostly wait 3 ms, but still 8.5 s behind its advisory locks. And it refuses payments that no hub takes, for as long as
    the queue lasts, which "late is not silent" forbids.
- A deadlock elsewhere than at the log. "No commit for seconds, and no failure in sight" is true of the sick member and of all who wait for it, so a rule of that kind evicts the healthy.

**An independent review** found that [the end of a queue could cost a seat](the-end-of-a-queue-costs-a-seat.md). The rule for a single disk cannot put all instances out,
since it needs a witness that stays (`lanes::a_disk_that_loses_its_instances_one_by_one_cannot_put_them_all_out`). But a disk that loses them a few seconds apart costs all others their seats
before it goes itself.

**Cost.** An instance that alone is cut from one disk for 3 s loses its seat; that took 7. Heartbeats have one more flag for each link, so the protocol is 35.
