# An overloaded instance without a mesh stayed for 10 s

**Found by** the simulator, and [left open](a-sick-instance-stayed-too-long.md) in the belief that a cut mesh looks just like one that waits for a processor.

**Cause.** That is so in one direction only. Its ordinary tasks answer the others' probes, but its own leave from the thread of its heartbeats. Overload excused both.

**Fix.** It is no excuse if the instance's own probes of a brisk member get no answer (`evict_the_meshless`).

**Test.** `links::a_node_that_hardly_runs_and_has_no_mesh_is_out_within_four_seconds` was expected to fail. `lanes::troubles_that_are_no_instances_own_cost_no_seat` guards the other side.

**Cost.** None is known.
