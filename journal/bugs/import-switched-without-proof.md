# The import said "Switched" of sides that differed

**How it showed.** An independent test of the connectors had exit code 0 in each of these cases.

| case | cause | fix | test in `import/switches.rs` |
|---|---|---|---|
| After the way back, a second `--switch` said "Done", and 500 of 500 rows were missing. | It went by the cluster's phase alone. | The switch stores a proof of the fence. Only `outcome` says either word, and it checks that proof first. | `a_source_that_has_gone_on_is_not_called_switched` |
| A large object that came after the check was left behind. | The check ran once. | It runs again behind the fence, and so does a look at each table's place in the publication. | `what_the_check_relied_on_is_checked_at_the_switch` |
| A dropped cascade deleted 100 rows in Conclave. | The fingerprint named a constraint without its table, and lacked other parts of a dump. | `pg_dump` runs again behind the fence. | the same |
| A generated value differed in a row that came after the comparison. | The stream lacks those values. | Such rows are read from both sides, the last ones behind the fence. | `values_that_are_generated_after_the_comparison_are_compared` |
| 15 numbers of a sequence were given twice. | The fence did not cover `nextval`. | An open `ALTER SEQUENCE` holds each from its reading until the line is printed. A later command sets them again, or names those that both sides have used. | `no_number_that_the_source_has_given_before_the_switch_is_given_again` |
| An owner's `DISABLE TRIGGER` let the source take writes after the switch. | Nothing guarded the triggers. | An event trigger does, if the role may make one. | `no_table_of_the_source_loses_its_fence_by_accident` |

**The rule.** Both words need equal sides, and this very source fenced without a break. See [1330](../decisions/1330-what-a-switch-proves.md).

**Cost.** The writers stay stopped until `pg_dump` has read the schema, which runs beside the rest of the switch. A new difference stops the switch once.
An import that 0.6.0 began must begin again, and one that it switched is finished but not vouched for.

**What is left.** Without a superuser the triggers have no guard; that is a known issue. The source's `nextval` answers again after "Switched".
