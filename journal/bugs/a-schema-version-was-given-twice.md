# A schema version was given twice

**Symptom.** After an open transaction had changed the schema and committed, the next statement on its instance got 40001. No release had this.

**Cause.** A change takes the number after its transaction's catalog. Since each table has a version of its own, a transaction outlives changes that it has not
looked at, and keeps its old catalog. One that changed the schema was taken to have listed it, but holds and announcements are in no listing. So after another's
`LOCK` or bulk change of an unrelated table, it wrote a version that had been given already, and the stored version could go back. An independent review found it by reading.

**Fix.** `write_change` rests on every change, of whatever kind.

**Test.** `table_versions::a_change_of_schema_is_numbered_after_the_holds_that_its_transaction_has_outlived`.
