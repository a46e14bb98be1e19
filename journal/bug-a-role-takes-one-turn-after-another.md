# A bank kept payments out by one turn after another

**How it showed.** In an independent review, four sessions of a role that may only call `settle` each called it 20,000 times in one transaction.
Other payments fell from 3,500 in 8 s to 300, and none of them waited for a hold.

**Cause.** A transaction that keeps losing takes a turn of up to 1 s on its leaves. That stops their writers as a hold does, but earned no rest.

**Fix.** If its role may not change the contested table itself, and its run took over 50 ms, it waits for the role's rest before a turn, and reserves the next.
A payment is never slow in this sense: only a request that is long by nature counts.

**Test.** `large_work::holds::a_role_cannot_keep_writers_out_by_one_turn_after_another`.

**Cost.** A role's slow transactions on busy rows commit one at a time, with four times their length between them.

**Left.** Quicker transactions compete as any load does, and a run is judged by the one before it.
