# Changed tests of 0.7.0: vote slots and rings

| test | change | why |
|---|---|---|
| `a_vote_slot_that_no_life_has_written_denies_a_later_cut` | After the second life's opening it puts the cut marks and reaches back as they were, and drops the filler on the new disk. Its seeds and assertions are the same. | The control node now writes those at each opening, so the scene no longer had an untouched slot, and its own check of that failed. It is now that of a log which release 0.6 has opened. |
| the audit's `open-last-site` | The lost disks return with only their first MiB zeroed, and not on new devices. | That is the harder case. |
| `a_recovery_does_not_go_by_the_marks_that_an_earlier_one_has_read` | The first death may cause one or two recoveries. The second must still cause exactly one. | The restarted instance's admission begins a recovery again, if that is under way. An instance's start now takes two more writes, so three seeds of four met that. |
| `misread_zeros_beside_a_mirror_that_drops_a_write_and_pauses_are_an_error` | It waits until both disks are online, and then demands the same error. | In one seed the paused disk was put out 10 ms after its mirror came online. With a copy away the right error is another. |

An independent reader found the first and the last as strict as before, and no change that is not listed. The third is looser on its first recovery, as it says. `open-last-site` is harder, but no longer covers new devices.
