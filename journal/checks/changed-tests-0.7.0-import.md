# Changed tests of 0.7.0: the import

- `a_table_whose_triggers_are_disabled_during_the_switch_is_fenced_again` creates an event trigger in the source after the import has begun. That is a change of the schema, which now rightly stops the switch.
  The trigger is now named `conclave_import_test`, which the import leaves out, as it does the schema of that trigger's function. The assertions are the same.
- Steps of four other tests moved into helpers, unchanged.
