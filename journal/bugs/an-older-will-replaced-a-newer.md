# An older will replaced a newer one

**Found** by `mirrors::a_disk_that_was_away_while_members_died_catches_up_on_what_changed`, seed 3, once another change had shifted its timing. That test shows it.

**Symptom.** A disk that returned was compared in full, where a few blocks would have done. Nothing was lost.

**Cause.** A member adopted two views within 2 ms. Each will is sent by a task of its own, and the older arrived last. It did not speak for the later members, so it was void at its maker's death.

**Fix.** An heir keeps the newest. It costs nothing.
