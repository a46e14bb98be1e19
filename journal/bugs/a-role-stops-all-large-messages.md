# A role stopped everybody's large messages

**How it showed.** By reading. Four sessions of a role with no grants, each asleep in a statement of 640 KiB or stalled within one, held the whole budget of large
messages. Every other message of over 128 KiB, such as a bank's upload or a migration, waited for 300 s and then lost its connection.

**Cause.** One budget for all, held from a message's header to the end of its batch.

**Fix.** Each role has such a budget of its own; the bytes count towards its memory as before. What all roles share is held only while a message that has
arrived is parsed and paid for.

**Test.** `limits::a_roles_large_message_delays_nobody_elses`.

**Cost.** None that is known.
