# A request of thousands of short statements got 57P03 on a sound cluster

**Found by** the test of closed portals, in 9 of 24 seeds.

**How it showed.** A replay of 2,000 queries by key, each of which took some milliseconds, was given up after 9 s.

**Cause.** Such a query never ticks, and steps alone lifted the deadline only after 16,384.

**Fix.** They lift it after 512, and count as progress.

**Cost.** A long batch yields its thread every 512 steps.

**Tests.** `a_closed_portal_is_not_read_on_nor_opened_again_by_a_replay` (session).
