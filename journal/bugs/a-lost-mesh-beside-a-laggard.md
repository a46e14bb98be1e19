# Beside an instance that hardly runs, one without a mesh stalled all for 10 s

**How it showed.** A known issue. Of three instances one had lost its mesh, and another's tasks waited 0.5 s for a processor; or the first was itself a little overloaded. P30 allows 4 s.

**Cause.** The mesh was judged early only if every member kept up. A cut between the two others did not say which of them was at fault.

**Fix.** The laggard can say: it gets answers from one of them, however late, and none from the other. Heartbeats now tell whether a mesh has brought any answer in the last 2 s.
A member goes if its mesh has brought nobody anything, it is clogged towards one that keeps up, and that one's mesh works with all the rest (`evict_the_meshless`).
A member whose own tasks have lately waited for 0.2 s is spared, as before.

**Tests.** `links::beside_a_node_that_hardly_runs…` and `an_overloaded_node_without_a_mesh…` failed in every seed before. `a_mesh_that_is_slow_because_its_nodes_are_busy…` guards the other side.

**Left.** The instance without a mesh hardly runs itself, or the laggard needs seconds for one answer. That looks just like a full machine, which must cost no seat. It is in the README.

**Cost.** If only one link is cut, the end that goes can be the one with the lower number, when the laggard has heard nothing from it either. The flag was unused for peers, so no format changed.
