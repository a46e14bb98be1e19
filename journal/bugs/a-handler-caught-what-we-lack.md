# A handler caught what we lack, and some mistakes were accepted

**Found by** reading again all that `scripts/regress.py` counts, and by trying each function and operator with each type.

| how it showed | fix |
|---|---|
| About thirty forms that we lack got an ordinary error, such as 42883 or 25006, which `WHEN OTHERS` catches. Its routine then went on without them | 0A000 |
| `GROUP BY` a subquery or a polymorphic call got 42803 | A key that is spelt like a column of the result means that column |
| A handler closed a cursor that an earlier turn had opened in its block | A cursor counts the blocks that were entered before it |
| A body in SQL that named nothing replaced a routine that worked | It is bound as it is created, unless `check_function_bodies` is off |
| A polymorphic call converted an argument to the type of another, and so could win over the function that PostgreSQL calls | It does not fit |
| A field of a `CONSTANT` row could be assigned | 22005 |
| `UPDATE OR UPDATE OF a` made a trigger for `a` alone | 42601 |
| `'absent'::regclass` gave no rows and no error; `has_column_privilege` knew any column | 42P01; 42703 |
| `trunc('1')`, `age('…')` and `@>` between two literals were accepted; a role could drop itself | 42725; 55006 |
| `SQLERRM` of a violation had the table's schema; an index on `(a, a)` got another name | As in PostgreSQL |

**Cost.** Programs with those mistakes now fail, as in PostgreSQL. A simple query has a plan for each literal that it casts to `regclass`.

**Tests.** `written::refusals`, `written::a_call_is_rejected_that_postgresql_finds_ambiguous`. [What stays](../decisions/660-differences-of-sql-that-stay.md).
