# Spared runs could stop a tree's flushes

**How it showed.** An independent review found it by reading. No release had it.

**Cause.** A tree of 24 layers is not flushed until merges have made it shallower. While a site is away, [the old layers stay](../decisions/580-old-runs-are-spared.md) and a second stack grows on them.
Merges judged only that stack, but flushes counted both. Trees of 2 GB have had 11 layers, so a far larger one, or one whose merges were behind, could reach the limit with no merge due.
Its new rows would then have stayed in leaves until the site returned.

**Fix.** Spared layers raise the limit, at most to twice as many. That bound keeps ranks free if every new run counts as old, as under a control node of 0.4.0.

**Test.** `second_copies.rs`, with a limit of two layers. The other tests there order their flushes, and an order ignores the limit.
