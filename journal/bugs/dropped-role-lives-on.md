# A dropped role's session became the next role of that name

**How it showed.** In an independent review a role was dropped and made again, as after a leak. The intruder's open session had
the new grants, and set the new password.

**Cause.** Sessions, and forwarded requests, knew their role by its name.

**Fix.** They know it by a `RoleId`, which has the identifier that the login found beside the verifier. Identifiers are never used
again. `SET ROLE` notes one too.

**Test.** `rights::a_dropped_role_is_not_the_next_of_its_name`.

**Cost.** A few bytes in a role's forwarded request, and so a new protocol version.
