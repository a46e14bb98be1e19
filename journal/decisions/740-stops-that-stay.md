# The stops that stay, and the histories that look alike

Each of these stops has a twin: a history that leaves the disks saying the same, and in which to go on would lose an acknowledged write in silence.

| stop | its twin | test |
|---|---|---|
| A cold start lacks a host of two, or one disk of six on three hosts. | Some disks left, the others took a commit, and one host was put back. | `to_go_on_there_would_lose_a_commit_in_a_history_that_leaves_the_same_disks` |
| Of three vote disks one is away, and one has dropped its metadata. | The third has dropped the last record. | `dropped_fillers_and_a_lost_record_leave_the_same_log_on_all_three_vote_disks` |
| The same for a young log. | The third has dropped the last commit. | `a_dropped_filler_and_a_lost_commit_leave_the_same_bytes_on_all_three_seats` |
| A writer and a vote disk die as another of three seats moves. | The seat had been away before its move, and the third dropped a commit of that time. | `a_move_and_a_death_on_three_seats_look_like_a_history_with_a_dropped_write` |
| Of five, one is old, one blank and one rotten. | Of the other two, one was late for the last commit and one has dropped it. | `five_seats_in_that_state_have_the_bytes_of_five_that_have_lost_a_commit` |

The first three cannot be mended. The last two look alike only in what is stored today. The epoch's record could keep since when a seat's former disk was online, and that a refilled disk had come back old.
Neither was tried. The second would also rest on there being no second liar, just after the first has been seen.
