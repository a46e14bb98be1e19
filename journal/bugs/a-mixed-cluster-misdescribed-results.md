# A mixed cluster sent bytes of another type than it had described

**Found by** running this release beside 0.4.1, with each as the hub in turn, since its mends of SQL hang on no level.

**How it showed.** A prepared `UPDATE … RETURNING f(v)` on a hot table, with binary results, gave 5e-324 or 4611686018427387904 in place of 1 or 2, and no error.
`f` had a polymorphic form for `bigint` and a plain one for `float8`. `nullif` of a `real` had the wrong length, and a whole row the wrong types in its fields.

**Cause.** The origin describes a prepared statement, and the hub binds its text again and encodes the rows. This release had changed the types of those three.

**Fix.** The binder marks such a plan (`is_typed_anew`). Below level 5 an origin does not forward it, and a hub declines it, which an earlier origin understands.
The 56 scripts of the comparison with PostgreSQL were run on both releases. Their results differed in no other types, but for `varchar` in place of `text`, whose bytes are the same.

**Cost.** Those statements are slow on hot rows until the upgrade is final.

**What stays.** Any other statement has the meaning of the release that runs it, as `docs/upgrading.md` says. Only forwarding nothing could prevent that, and payments would crawl throughout the upgrade.

**Test.** `levels::no_statement_leaves_its_origin_whose_types_the_old_release_gives_otherwise`, for the origin. The hub's part takes the old program, and was tried only with that.
