# A bank kept payments out by one turn after another

**How it showed.** In an independent review, four sessions of a role that may only call `settle` each called it 20,000 times in one transaction.
Other payments fell from 3,500 in 8 s to 300, and none of them waited for a hold. A role without grants that changed its own password in a loop left a fifth of them.

**Cause.** A transaction that keeps losing takes a turn of up to 1 s on its leaves. That stops their writers as a hold does, but earned no rest.
And each change of a password raises the schema version, so that every transaction starts again.

**Fix.** If it writes a table whose rows its role may not change itself, and its run took over 50 ms, it waits for the role's rest before a turn, and reserves the next.
A payment is never slow in this sense: only a request that is long by nature counts. A change of its own password waits too, and reserves a second.

**Tests.** `large_work::holds::a_role_cannot_keep_writers_out_by_one_turn_after_another`, and
`rights::a_role_changes_its_password_once_a_second_through_all_instances`.

**Cost.** A role's slow transactions on busy rows commit one at a time, with four times their length between them.

**Left.** Quicker transactions compete as any load does, and a run is judged by the one before it.
