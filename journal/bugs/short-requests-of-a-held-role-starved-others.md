# The short requests of a role that was held back starved other clients

**How it showed.** On a busy machine `a_role_with_many_connections_cannot_take_the_memory` got 18 commits beside its round of portals, against 20. With the test on one busy processor,
7 of 26 runs got fewer than 25, also with the code from before the latest fixes.

**Cause.** Not established. Each step of a role that was held back stepped aside, which lets one more thread run, and on a starved machine more threads may only get in each other's way.
An independent review read the change and found no harm in it, but refuted a first explanation. Ten runs are too few to be sure that it helps.

**Fix.** A request still waits at the gate, but steps aside only once it has computed for longer than its grace. Long calls step aside by themselves, and logins are as before.

**Failed attempt.** To charge the whole time of every large request. In eight runs each, the median stayed at about 62 commits.

**Test.** That one, unchanged. It shows this only on a starved machine, and only now and then: ten runs on one busy processor got 67 to 276 commits, and ten beside them without the fix 16 to 161.

**Cost.** None is known. The first step of such a request can hold a worker as long as that of any other role can.
