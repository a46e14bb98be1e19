# An instance without a mesh was admitted for ever

**How it showed.** One instance's mesh port was blocked. It was evicted after 10 s and admitted again at once, and all waited for it each time. Often a
healthy instance was evicted in its place.

**Cause.** Admission asked only for heartbeats. And only a link with something to carry ever breaks, so the judges saw a cut between one pair, and
evicted the higher number.

**Fix.** A newcomer and each member must have a long message echoed over the other's mesh port first (`Court::has_lanes`). When any link has stalled for
2 s, all members probe each other in the same way, and the links that fail are judged together with the one that breaks.

**Tests.** `sick::a_node_without_a_mesh_goes_whatever_its_number_and_stays_out_until_it_has_one` failed before the fix.

**Cost.** Joining takes two more connections for each member. The protocol changed.
