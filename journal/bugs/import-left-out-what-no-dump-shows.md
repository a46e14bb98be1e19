# The import left out what no dump shows

**How it showed.** An independent test of the operator's tools had exit code 0, and sides that differed, in 0.6.0 too.

| case | cause | fix |
|---|---|---|
| A delete removed 100 rows that the source kept. | A dump does not show that a foreign key's triggers are disabled. | The check refuses that. |
| A duplicate got in that the source refused. | A dump leaves out an invalid index, though it may be enforced. | The check refuses one that is unique. |
| A table that was added to an extension was missing. | A dump takes the extension to make it. | The check refuses tables and sequences of extensions, and of the system's schemas. It names other objects that were added to an extension. |
| The schema `conclave_import_notes` was missing. | The import took every name with its prefix for its own. | Only the prefix with 16 hexadecimal digits counts. |
| A table committed in the source after "Done". | The fence waited only for locks on the tables that it knew. | It waits for every transaction of that database that has an ID, and ends it after a second. |

A source with `quote_all_identifiers = on` was refused for a serial's default. The import and its dump now turn that off.

**Tests.** `what_no_dump_shows_is_refused_or_copied`, `a_table_that_is_made_across_the_switch_never_commits`.

**Cost.** The switch also ends a long transaction that has only written temporary tables, or locked rows. A unique index that is being built concurrently stops the command.

**What is left.** A write to Conclave after the last comparison passes the switch; that is a known issue.
Triggers on Conclave's tables could refuse it. They would have to be dropped while the writers are stopped, one table after another, and would not stop DDL. That was not built.
