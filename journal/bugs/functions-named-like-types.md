# Functions with the name of a type lost their calls

**Found by** an independent test of upgrades.

**How it showed.** After the roll from 0.5.0, a call of `iban(text)` beside a domain `iban` got 0A000, also within routines, so payments stopped.

**Cause.** A type's name became a cast in 0.6.0. That choice did not ask for the routine's vintage, as the choice of a built-in function does.

**Fix.** A routine from before level 6 comes first. Its vintage is stored already, so this also mends clusters that have finalized. For a younger one the refusal has a hint.

**Test.** upgrades `stored_texts`, which gives a function every name of PostgreSQL's functions, types and keywords.

**Cost.** None.
