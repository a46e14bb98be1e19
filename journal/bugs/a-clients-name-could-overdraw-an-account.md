# A client's name could overdraw an account

**Found by** an independent review. Two connections named `Debezium General` each read a sum of 100 and inserted an entry of −100. Both committed.

**Cause.** That name gave a role with the right to the feed `READ COMMITTED`, for as long as it wrote only what looked like Debezium's signals. Any insert of one row of three values did.

**Fix.** All of that is deleted. The name is [refused](../decisions/830-no-behaviour-by-a-clients-name.md) unless an administrator has given the role that level.

**Tests.** `debeziums_name_gets_no_weaker_level_but_a_refusal`, `debezium_is_told_that_its_role_needs_read_committed`.
