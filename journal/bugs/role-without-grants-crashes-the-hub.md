# Descriptions of rows aborted the hub

**How it showed.** In an independent review a role with no grants sent 400 queries with long column names and no rows, and then
named a hot row. Two hubs aborted.

**Cause.** Held answers were measured only after a row or a notice, so the hub gathered 44 MB, which the mesh refused by an
assertion.

**Fix.** They are measured before every step, so a hub declines and an origin passes them on. The statement is also no longer
forwarded for a role that may not run it, and [the mesh takes any length](long-error-kills-the-hubs.md).

**Test.** `long_replies::a_hub_leaves_long_answers_of_any_kind_to_the_origin`.

**Cost.** A comparison for each step.
