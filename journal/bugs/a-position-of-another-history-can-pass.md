# A position of another history can pass, by coincidence

**Found by** reading [the fix for lost histories](a-lost-historys-position-passed-for-a-current-one.md).

**How it shows.** A client keeps a position from a history that was given up. If the present one has leapt to within a backlog of the same place, the client passes over commits that it never got.

**Cause.** Two histories of the same disks cannot hear of each other, so each draws its leap by itself.

**No fix is possible.** A client sends one number, and nothing else. `clients_of_two_histories_that_have_leapt_alike_ask_with_the_very_same_bytes` runs two histories that draw one leap and make different payments.
Their clients have the same position, and the slot's own must be served. [The chance](../decisions/650-numbers-of-two-histories.md) is all that a design can choose.

**Test.** `known_issue_a_position_of_a_history_that_has_leapt_alike_is_refused`.

**Mended in 0.6.0.** That argument needs two clients of one slot. [A slot now knows what it has sent](../decisions/831-a-slot-knows-what-it-has-sent.md), and `a_position_of_a_history_that_has_leapt_alike_is_refused` replaces both tests.
