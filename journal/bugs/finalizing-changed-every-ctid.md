# A `ctid` from before `upgrade finalize` found no row

**Found by** an independent test of the operator's tools.

**Cause.** From level 5 on a `ctid` also covers its row's values, and the shorter form was simply unequal.

**Fix.** The long form has a dot after the key, and a text without one gets 0A000 when it is compared with `ctid`. Accepting it would pass an optimistic check of a row that has changed. It costs nothing.

**Test.** `levels::a_ctid_from_before_the_upgrade_was_final_is_refused`.
