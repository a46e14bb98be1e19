# An instance that had lost one lane stalled payments for 10 to 13 s

**How it showed.** In the audit: `cut-mesh-of-one`, `cut-blocks-of-hub` and `slow-disks-of-hub`.

**Cause.** The trials of a lane began after 2 s of stall, and took 7 s: long enough for an overloaded instance to answer, and to see whether a disk is at fault.

**Fix.** Trials begin after 0.3 s on the mesh and 0.5 s on blocks, and what their first 2 s show (`Flow`) is acted on if neither excuse can apply.

- A mesh is as good as cut if its probes have taken a second, the same link's heartbeats are quick, the peer or the work bears that out, and every member's ordinary
  tasks have lately run at once. So a full machine evicts nobody by this rule.
- A member goes if its blocks wait and its probes take 0.4 s to most disks, to each of which another member has had a quick way for as long as it has tried.

Attacks on the earlier fixes showed three more stalls, which had no end:

- A member whose blocks took seconds to a minority of the disks stayed. It now goes after the long trial, if most members find those quick.
- So did a hub that was late to the vote disks alone. That excuses only an instance that the others' work does not pass through.
- Of members that each lacked some disk the lowest stayed, even if it lacked both copies of some data. One that reaches every mirror set now comes first.

**Tests.** `sick::a_node_without_a_mesh_is_out_within_four_seconds`, `links::a_node_whose_mesh_alone_is_slow_goes_and_stays_out`, four in the storage's `lanes`,
and the instance's `lanes::payments_go_on_while_the_mesh…` and `…the_blocks…` failed before the fix. In the audit the three faults now stall payments for 0.3, 3.1 and 2.9 s.

**Left.** Beside an overloaded instance, and for blocks that miss only a few disks, the long trial still decides. Both are in the README.

**Cost.** Probes run more often on a busy machine. An instance that alone cannot reach the disks for 2.5 s now loses its seat.
