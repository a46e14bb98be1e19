# Changed tests of 0.7.0: the import

- `a_table_whose_triggers_are_disabled_during_the_switch_is_fenced_again` creates an event trigger in the source after the import has begun. That is a change of the schema, which now rightly stops the switch.
  The trigger is now named `conclave_import_test`, which the import leaves out, as it does the schema of that trigger's function. The assertions are the same.
- Steps of four other tests moved into helpers, unchanged.

## Second reading

A developer who did not write these changes has read them, and finds the test as strict as before. Only the event trigger's name differs.
The test still proves that it has fired, and still fails if the switch goes on with the disabled trigger, since the last insert would then succeed. The steps in the helpers are those that were removed.
`the_source_forgets_its_wal_and_can_stop_beside_a_paused_command`, which is new in this release, was also changed, to pause the command only while it streams. That makes it stricter.

## A later change, which that developer wrote

The name had passed only because the import left out everything with its prefix, [which was a bug](../bugs/import-left-out-what-no-dump-shows.md).
The trigger and its schema are now named `conclave_import_0000000000000000`. Nothing else differs. This change has yet to have its second reader.
