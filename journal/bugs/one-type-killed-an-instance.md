# One `CREATE TYPE` killed an instance

**Found by** an independent test of the roles in 0.6.0.

**How it showed.** A role without grants defined a type with 250,000 fields of another type, which had 1,600. The instance ran out of memory.

**Cause.** A type is encoded whole at each use. The size was checked only after the object had been encoded, and the type interned.

**Fix.** `write_change` counts the encoding without memory, and stops at 32 MiB. A type has at most 1,600 fields and a routine 1,764 parameters. A role's type is measured before it is interned. See [1321](../decisions/1321-the-weight-of-a-definition.md).

**Test.** `weights::a_definition_that_repeats_a_large_type_is_refused_before_it_is_encoded`, and `drawn_definitions_of_a_role_fill_no_instance`.

**Cost.** Each object is walked once more when it is written.
