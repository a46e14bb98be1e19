# Two roles' huge texts delayed the large messages of others

**How it showed.** As what was left of [the same bug for one role](a-roles-texts-take-the-budget-for-parsing.md). A third role's statement of 3 KB was answered only when
hundreds of statements of the other two had been planned.

**Cause.** The budget that all share pays for a text's trees until its role has been charged for them. That was done statement by statement, as each was planned, and
a role can make planning take as long as it likes. Smaller shares would only have raised the number of roles that it takes.

**Fix.** A role pays a deposit for all the trees of a batch as soon as they are parsed, and the shared budget is given back then (`sql/src/session/deposit.rs`).
Each statement's part is refunded just before it pays for itself, so nothing is charged twice.

**Test.** `limits::two_roles_do_not_take_the_whole_budget_for_parsing`, which was a known issue.

**Cost.** A batch that its role cannot afford may get its 53200 at an earlier statement. More huge statements can be planned at once: as many as the roles' memory
has trees for. Parsing itself still goes by turns, since a tree's size is known only afterwards.
