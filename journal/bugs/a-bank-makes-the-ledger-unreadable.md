# A value of the wrong type reached the ledger

**How it showed.** In an independent review a role that may only call `settle` committed a row value into an integer key. Nobody
could read the table afterwards.

**Cause.** All row types of `_pg_expandarray` share the identifier of `record`, and types were compared by identifier, so a union
of two was no cast. Nothing between the binder and the tree looked at a value's type.

**Fix.** Such types are equal only if their fields are. And `Table::encode_value`, through which every stored row passes, checks
each value's kind, range, length and digits (`Value::conform_to`). So do `check_row`, and thus `conclave check`, and the value
that old rows get for a new column.

**Test.** `stored_types::a_mistyped_value_is_refused_on_every_way_in`, with the planted `MistypedValue`;
`stored_types::no_value_passes_for_one_of_another_type` and `conform::tests::a_value_has_only_its_own_types`.

**Cost.** Two passes over each written row, of a comparison or two for each value.
