# An independent review of owners, groups and privileges

Of [decision 1120](../decisions/1120-roles-own-things.md), with real processes on one machine, and roles that log in as themselves.

## Found and mended

- **A transaction that was open on the hub kept a group that its user had lost.** After `SET ROLE g; BEGIN; UPDATE …` through another instance, and a confirmed `REVOKE g FROM kim`, it went on reading and paying, and committed.
  That was 10 of 148 combinations of revocation, statement, instance, role and kind of transaction. The hub did not know the user, so the transaction had never looked at that role, and outlived its change.
  Now the hub looks the user up, and a session that acts as a group travels only if it can be lent. With the revocation left out, the check objected to all 148.
- **The audit log did not say who had joined which group,** nor name `INHERIT`, `VALID UNTIL`, columns, default privileges, the database's privileges and owner, `REASSIGN OWNED` or `DROP OWNED`.
- The simulator of the whole stack changed no right beside a fault. `revocations.rs` does (P1130), and catches the first find as `HubsIgnoreMemberships`.

## What held

| tried | result |
|---|---|
| about 400 statements of three roles and the administrator, beside PostgreSQL 15: views, routines, defaults, checks, indexes, domains, triggers, cascades, columns, `RETURNING`, `ON CONFLICT`, errors' details, system views, others' objects and temporary schemas | Only `LOCK … IN ACCESS SHARE MODE` by a role that may delete but not select is allowed here and refused there. It is now in the manual |
| `COPY` of columns, cursors, `CONNECT` by way of the maintenance database, a superuser as a group | no right beyond the grants |
| about 40 impostors, through static and dynamic SQL, cursors, defaults, views, overloads, named arguments and `regclass` | all refused but one, which has no namesake: a routine without a path that says `CREATE TABLE IF NOT EXISTS`. PostgreSQL does the same, and the manual now warns |
| `DROP ROLE` or `REVOKE` beside an open definition, small and large | 40001, and nothing is left to a role that has gone |
| a roll from 0.5.0: about 600 probes by three roles on three instances, after the first instance, the last, finalizing, a restart, and the administrator's later changes | No ordinary role gains or loses an effect. `has_schema_privilege` and `has_table_privilege` now say false of a dormant `CREATE` or `REFERENCES`, and a superuser can now `SET ROLE` |
| backup and restore, a standby and its switchover, killing all instances | equal dumps and equal answers to five roles. Temporary tables are swept |
| the feed of all tables | has a role's tables, and not its temporary ones |
| `conclave import` | owners, and privileges on columns, schemas and future objects, are equal. Default privileges of the source's `postgres` are refused by the check, with their name |

Not tried: several homes, the limits beside a real load, and `VALID UNTIL` with a wrong clock.

## The changed promise and tests

- **P65** had "only administrators change the schema", which is the very thing that the feature ends. The new words are as strict as it allows, and P1122 keeps the old ones for existing roles.
- **`effects.sql`** lost three refusals of `CREATE` and one of `REFERENCES`, which now work, and `own_objects.sql` compares with PostgreSQL. **`grants_that_a_dump_makes…`** lost two warnings for the same reason.
  What they keep is as strict. But the refusals still apply at level 5, where nothing tested them: `an_upgrade_gives_no_role_a_right` now does. The warning for `ALL ON SCHEMA` at level 5 has no test.
- **`vintage.rs`** counts 14 more forms of functions, and `added_at` has each. It counts three more relations, all in `information_schema`. As strict as before.
