# Settings, grants and options were accepted, and did nothing

**How it showed.** An independent review used Conclave as a clearing house would, and found four. A survey of all that the parser and `SET` accept found the rest.

| what | cause | now | test |
|---|---|---|---|
| `log_statement`, `log_min_duration_statement` | They were in the list of PostgreSQL's tuning. | [They work](../decisions/860-logging-statements.md). | `statement_log.rs` |
| `RAISE LOG`; `client_min_messages` below `notice` | The executor dropped both levels. | They work. | the same, and `effects.sql` |
| A dump without its extension | `CREATE EXTENSION` stored nothing, and calls were shown without a schema. | [Recorded or derived](../decisions/861-extensions-in-a-dump.md). | `a_dump_has_the_extensions_that_it_needs` |
| `GRANT CREATE`, `REFERENCES`, `TRIGGER` | Only administrators change the schema, and nothing read these bits. | [Refused, but for the forms of dumps](../decisions/862-what-may-have-no-effect.md). | `effects.sql` |
| Columns without a table | `RowDescription` always had zeros. | The binder notes each column's source. | `column_sources.sql`, `Check.java`, and every comparison with PostgreSQL |
| `LOCK` on a view | The weak modes passed over all but tables. | It locks the view's tables. | `effects.sql` |
| `log_min_messages`, `pgaudit.…`, `auto_explain.…`, `COMMENT ON EXTENSION` | Any value was taken. | Refused, unless nothing is asked for. | `effects.sql` |
| Lines that a slow log dropped | Nothing counted them. | The log says how many. | |

**Guard.** `every_setting_works_or_is_refused_or_is_listed_in_the_manual` fails for a setting that is accepted, has no effect and is not in the manual's table.
