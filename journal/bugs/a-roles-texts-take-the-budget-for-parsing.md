# A role's huge texts delayed the large messages of others

**How it showed.** By reading, and then in the test below: another role's statement of 3 KB was answered only when two texts of one role had been planned.

**Cause.** All roles share a budget for the large statements that are being parsed and planned. It was no larger than a role's own budget for large messages, so four
sessions of one role could hold all of it, for as long as they could make planning last.

**Fix.** A role may hold only so much of it as leaves room for a message of the largest size (`wire/src/throttle.rs`).

**Test.** `limits::a_role_does_not_take_the_whole_budget_for_parsing`, which fails without the fix.

**Cost.** Three of a role's statements of 640 KiB or more are parsed at once, where four were. Two roles together could still fill the budget, which
[is mended too](two-roles-keep-the-budget-for-parsing.md).
