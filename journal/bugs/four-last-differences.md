# Four small differences and dangers

Each had been found by reading or noted in a review, and each has a test that failed before its fix.

| what happened | now |
|---|---|
| `LOCK` took any privilege to write for `ACCESS SHARE`, and `INSERT` for `ROW SHARE`. Through a view it locked tables on which the view's owner had no privilege. 46 of 173 statements differed from PostgreSQL 15. | The same privileges as there. The strong modes still need the owner, which is documented. |
| `xid8(…)`, `regtype(…)`, `_int4(…)` and the like got 42883, and `::_mood` got 42704. A handler could catch those. | 0A000. Making them casts would have put new meanings into stored definitions. The column of `::_int4` is still named `int4`, since a stored view finds its columns by those names. |
| An import that was run against a cluster from before the switch opened the source's fence, also with `--abandon`. A trigger that was disabled between the building and the closing of the fence stayed so. | The source keeps a note of the switch, which is made before the user is told. The triggers are looked at once the writers have ended. An owner who disables them later is beyond what a trigger can stop. |
| A scrub that met damage while the mirror was away left it for a day, and `status` said "Damaged". | Another pass begins when all disks are online. Hiding the word instead would have let "unknown" pass for sound. |
