# Triggers and keys took wrong turns, and migrations touched more than they named

Each was found by comparing written cases with PostgreSQL. `written::pending` has them, and its script differed before.

| how it showed | cause | fix |
|---|---|---|
| a trigger named `"Audit"` or `"10_audit"` logged no children of a deleted parent | all triggers came after the cascade | those whose names sort before PostgreSQL's own come first |
| a deferred trigger logged a row's update before its insert | it was deferred only in its turn, after an earlier trigger's own statement | all that a statement defers is set aside first |
| `CREATE OR REPLACE TRIGGER` let a commit skip a deferred check | it replaced a constraint trigger | 42710; and 55006 while the table's triggers fire |
| a deferred key that was dropped and added `NOT VALID` let its transaction's orphan commit | what was owed to it was forgotten | 55006 |
| `REFERENCES t` meant the table itself, although the path led to another | the place for a new name was asked for | the path is followed |
| `CREATE INDEX` got 23514 from a check that reads the clock or the zone | every check was tested again | such a one is only if it is new, or its columns change; likewise for domains |
| a dump did not restore after `DROP COLUMN` | the column's comment stayed | it goes |
| long names of constraints and sequences were not PostgreSQL's, so that `DROP CONSTRAINT IF EXISTS` missed them | the end was cut | the longer part is |
| a replaced trigger lost its comment | it got a new oid | it keeps its own |
| after `varchar` became `char`, `CHECK (x IN ('a ', 'b'))` admitted `a` | the list was compared as `char` | that change is refused |
| `TG_ARGV` was empty, not null | | it is null |

**Cost.** None. Names that were invented earlier stay.
