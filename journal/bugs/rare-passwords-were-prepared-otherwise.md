# Rare passwords were prepared otherwise than by libpq

**Found by** an independent test of [an earlier fix](the-administrators-password-was-not-normalized.md), which had brought it to the administrator. Roles always had it.

**How it showed.** With U+1D2C or U+0340 in a password, or nothing but U+00AD, no libpq client could log in.

**Cause.** The library follows the RFC, and judges a password after normalizing it. PostgreSQL judges it before, uses one that maps to nothing as it is, and takes the directions of letters from Unicode 3.2.

**Fix.** One function, `prepare_password`, does as PostgreSQL for roles, the administrator and `conclave bench`. Its directions were compared with Python's tables of the RFC for every character.

**Test.** `passwords_with_rare_characters_let_libpq_in`, which fails with the earlier program.

**Cost.** A driver that follows the RFC fails with such a password, as it does on PostgreSQL.
