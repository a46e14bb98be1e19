# Running routines were not charged, and one role used up the types of all

**Found by** a reading of the fixes for roles, and one of 0.6.0.

| how it showed | cause | fix | test |
|---|---|---|---|
| With over 64 MiB of a role's routines running, each level of a recursion compiled a copy that nobody paid for. | What runs cannot be forgotten, and what did not fit was simply returned. | Its calls share one copy, and the first of them pays for that until it is freed. | `weights::a_caller_pays_once_for_each_routine_that_no_catalog_keeps` |
| A routine that was compiled again for its path, or after DDL, was not charged. | Only a compilation for other records was. | All three pay in one place. | `weights::a_caller_pays_for_each_routine_that_is_compiled_for_its_call_alone` |
| One role's 512 MiB of types ended all ordinary roles' DDL on an instance. | One count for all. | Beyond that count each role has 16 MiB of its own. | `type_debts::tests` |

**A wrong guess.** The first fix charged each activation for an unkept routine. An honest recursion then got 53200.

**Cost.** An instance may keep 16 MiB more for each role.

## Still open

- **Row types are never freed,** so a role that keeps making temporary tables and using their row types still gets 53200 in the end. A `Type` is a copied `&'static` reference, and plans, cursors and old catalogs hold it.
  Flat memory takes either a counted `Type`, or identifiers that are used again together with names that leave the session's schema out. Neither was built.
- **Identifiers are never used again.** The commits of the catalog, which hand them out, were being redesigned at the same time.
- **Temporary tables have no quota.** Only committed rows can be sampled, so a bound must also count the bytes of each open load, rewrite and index. It was not built.

Each has a `known_issue_` test in `weights`.
