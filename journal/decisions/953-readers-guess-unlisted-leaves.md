# 953. Readers guess the leaves that their parents lack

**Problem.** Where parents lack a share of the splits, a batch took one wave for each link of its longest hole: about 5 at a quarter, and 18 at three quarters. A writer was faster than that, so checks and reports fell behind.

A table that grows fast is given its pages in order. So a reader that follows a link now asks for the next 32 pages too, until it meets one that it has. A wrong guess costs a read, and after a wave with no hit a batch guesses no more.
As ever, a page counts only for the keys that it says it covers.

| simulated seconds | before | only pages between those of the batch | also after each link, and in a pursuit that nobody answers |
|---|---|---|---|
| two checks at once, a quarter unposted, 16 seeds | over 5 in four seeds, up to 12.8 | 1.0 to 4.0 | **0.9 to 3.7** |
| a report on an overloaded instance, three quarters unposted, 4 seeds | over 10 | 3.8 to 10.4 | **4.1 to 6.0** |

The first try passed the tests, but by luck. The hole at the end of a batch has no page above it, and a search still went link by link where the writer had evicted the leaves.
In the last two columns the checks also have [their new parts](952-a-check-in-parts.md), so the gain is that of both.

**In the way.** Pages that are used again come in no order, and inner nodes never do. There a reader still follows the links.
