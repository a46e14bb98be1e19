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

- A mesh that is cut looks like one that waits for a processor, if the node has no quick mesh to anyone. With three members, a cut between the two others
  does not say which of them is at fault, so going by that alone would evict the sound one half of the time.
- The late instance's work that no hub takes. Evicting it would be the customer's first failure: heartbeats that queue behind data.
- A deadlock elsewhere than at the log. "No commit for seconds, and no failure in sight" is true of the sick member and of all who wait for it, so a rule of that kind evicts the healthy.
- A disk that pauses behind late heartbeats. It went after up to 15 s, and now goes after 5 to 7. Its silence cannot count sooner, as the queue may have grown.

**Cost.** An instance that alone is cut from one disk for 3 s loses its seat; that took 7. Heartbeats have one more flag for each link, so the protocol is 35.
