# An array's name, a table's name and a hint were wrong

**Found by** independent reviews of 0.6.0.

**How it showed.** No query found the array type of a type whose name has 63 bytes. In the statistics, a table `"bank.t"` shared its counts with `bank.t`. `DROP ROLE` hinted at `CASCADE`, which it lacks.

**Cause.** The array's name was not cut to 63 bytes. The table's name was not quoted. The hint came with the error that all other objects get.

**Fix.** The name is cut, and a look-up by such a name finds the type that it begins. A name with a dot is quoted. The hint says to revoke the privileges.

**Test.** compatibility `later_migrations`; `two_tables_never_share_a_name`. The hint's wording has none.

**Cost.** None. Two types that differ only in their 63rd byte have arrays of one name, where PostgreSQL adds underscores.
