# A growth that members had seen was undone

**How it showed.** A review found it, and the simulator showed it. The only online copy of the storage metadata went back by less than a stamp. A file that another
member had already seen at its new size was small again, so commits to its new pages would have had no place.

**Cause.** The stamp followed the change, but only its requester waited for that.

**Fix.** The control node raises a stamp between logging a growth and showing it to anybody.

**Test.** `a_growth_that_any_member_has_seen_is_never_undone` (storage), which failed before.

**Cost.** One more stamp for each growth, during which other changes of files wait.
