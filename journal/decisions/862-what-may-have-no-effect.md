# 862. What may be accepted without an effect

**Problem.** Settings and options had been accepted whenever a client sent them. Nobody had asked of each whether its user relies on it.

**Rule.** Each works; or is a hint, and is in one table of docs/sql.md; or is refused. A test goes through all of PostgreSQL's settings and ours. The options were read in the parser, and no test enumerates them.

**`CREATE`, `REFERENCES` and `TRIGGER`** can work only once roles may change the schema.

| option | why, or why not |
|---|---|
| Refuse every grant that has one | `GRANT ALL` is in most dumps and migrations, and a dump writes all but one of a table's privileges as a list. The manual promises grants on tables. |
| Warn of each | A migration tool shows no warnings, so `GRANT CREATE` would still seem to work. |
| **Refuse what asks for them, and keep what dumps write** | `GRANT CREATE` in any list, and a list of only the other two, get 0A000. `ALL` on a schema and mixed lists get PostgreSQL's warning 01007, and are recorded as before. |

So `GRANT ALL ON SCHEMA` still does not let a role create a table. It gets 42501, with the reason.

**Stored defaults.** Refusing a value that an earlier release has stored would have failed every login of its role, or of the database. Such a default is skipped and logged, as in PostgreSQL.

**Close calls.** `synchronous_commit = remote_apply` stays: all instances see a commit, and PostgreSQL too waits for no standby that has not been named. `VACUUM FULL` and `REINDEX` stay, as the manual has promised.
`pgaudit.log` is refused although PostgreSQL accepts it without the module, since whoever sets it believes that there is a log.
