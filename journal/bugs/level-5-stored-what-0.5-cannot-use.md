# At level 5, definitions were stored that 0.5.0 cannot use

**Found by** an independent test of upgrades.

**How it showed.** After going back, seven definitions got 0A000: patterns that only 0.6.0 reads, `date(text)` in a default, and views with a new form of `regexp_replace`, a new relation of the catalog or `SKIP LOCKED` on a join.

**Cause.** `admit_at` searched the text for names, and the bound form only of formulas.

**Fix.** The binder notes each novelty where it resolves it, in every kind of stored text. A pattern is judged by the rules of 0.5.0. Only a change that adds a novelty is refused, so a table that 0.6.0 has given one can still be altered.

**Test.** upgrades `nothing_is_stored_at_level_5_that_0_5_cannot_use`.

**Cost.** At level 5, DDL binds its object's texts once more. The bodies of routines are still not examined.
