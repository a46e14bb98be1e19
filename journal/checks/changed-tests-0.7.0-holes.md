# Changed tests of 0.7.0: the import's guard, the statement log and roles

| test | change | why it is as strict |
|---|---|---|
| The import's test of a stray write | It sets the import's own pass first. | A plain write is now refused, which a new test asserts. The comparison must still find the row. |
| `a_line_has_no_password_and_no_second_line_and_is_bounded` | It looks for `part=1`, and not for `cut_bytes`. | It demanded the cut that hid values. Each line has the same bound. |
| `an_instance_keeps_only_so_many_of_a_roles_compiled_routines` | It asserts the 64 MiB after each routine. | It used to do so only at the end. |
| Two `known_issue_` tests, of a planted table and of a write before the switch | They are ordinary tests, with more cases. | They now demand the refusal. |
