# Above 2 TiB of pages, `check` looked for leaks in one stretch only

**How it showed.** The guarantees admitted it. `check` could exit with 0 although pages were neither used nor free (P46).

**Cause.** A bit for each page is limited to 64 MiB, and the stretch was drawn at random.

**Fix.** It searches every stretch in turn.

**Test.** `check::tests::a_leak_is_found_in_any_stretch` in the `tree` crate, with stretches of four pages. The old code had no way to set their size, so the
test was not run against it.

**Cost.** The trees are walked once for each 2 TiB of pages. Runs do not count towards that.
