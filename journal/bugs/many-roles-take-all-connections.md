# Many roles together took all connections, or all the space for spilling

**How it showed.** By reading. Each role may take half of what is free, so a dozen left a thirteenth no connection, and no room for a sort that spills.

**Fix.** The last eighth of the connections and the last quarter of `spill` go only to a role that has less than an equal part of them. Unlike
[the memory's reserve](many-roles-leave-another-no-memory.md) these lie within their limits, since an instance must not exceed those.

**Tests.** `limits::many_roles_together_leave_the_others_their_connections` and `rights::many_roles_together_leave_another_its_part_of_the_space_for_spilling`.

**Cost.** A few busy roles together get seven eighths of the connections and three quarters of `spill`. One alone gets half, as before.

**Left.** With more than 1,250 roles a part is one connection, and there is not one for each. The administrator has no share, and can still take all.
