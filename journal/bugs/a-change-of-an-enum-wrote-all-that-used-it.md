# A change of an enum wrote all that used it

**Who found it.** Independent tests of everyday SQL, and of roles.

**How it showed.** `RENAME VALUE` rewrote every table with the enum, so inserts waited for seconds and open reports got 40001. And a role with 40,000 temporary columns of the administrator's enum made any `ALTER TYPE` fail with 54000.

**Cause.** Rows have a value's label beside its rank, and objects have a copy of each of their types. Both were kept current on the disks.

**The fix.** From level 7 on, neither is. A row's labels are renewed by their ranks as it is decoded, and the copies as the catalog is read (`plan/src/catalog/labels.rs`). Only texts that spell the label are stored anew.
A label inside a stored composite value can now be renamed too.

**What it cost.** One comparison for each decoded column, and a search among the labels for each value of an enum. A table is still rewritten if one of its formulas reads the label's text, and before the upgrade is finalized.

**Tests.** `back_office::renaming_a_label_rewrites_no_table`, `weights::a_roles_columns_do_not_keep_an_enum_from_being_altered` and `stored_types::new_labels_reach_the_objects_and_rows_that_were_stored_before_them`.

**What a test of the fix found.** `DEFAULT row(1, 'paid')` kept its old spelling, so after a swap of two labels new rows got the other value. A check on such a field failed the rename with 22P02.
A routine's default parameter did the same, also in 0.6.0. A rename is refused if an object with the enum inside a composite spells the label (`no_label_is_renamed_beside_a_default_row_that_spells_it`).
