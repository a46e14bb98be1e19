# What 0.3.0 could not read during a roll

An independent review found these by reading, and saw each with the real 0.3.0 beside this release. The simulator cannot, since its old release is the new code posing as one.

| what | effect | now |
|---|---|---|
| A group in an instance's report had gained a field | `status` of one release called a busy hub of the other down, so the operator would wait for "All is well" in vain | The ranges are a new variant in messages, and a field only in JSON |
| An infinite numeric among a chain's arguments | The old hub panicked. Any client could cause that | At level 3 such a call, or one with a `pg_lsn`, joins no chain |
| A check with `xid8`, `pg_lsn` or `pg_wal_lsn_diff` | Old instances could not load the catalog, and failed every statement | Refused |

The guard on definitions had two more faults. A table that had one suspicious word already, such as a date's default of `'infinity'`, could be given anything, even row security; that was only read.
And a new table with that default was refused, although 0.3.0 takes it. The guard now counts each new thing, and looks at a literal's type.

It is still a list of words, which must grow with each new function. Tests: `levels.rs`.
