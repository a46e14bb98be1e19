# A page that had been given up came back without its last changes

**How it showed.** An independent review found it, and the simulator showed it. Both copies of a page were garbage when its owner died, so the recovery condemned
them and let the page's redo go. One disk was then put back from an older copy. Its page matched the witness, was served, and a commit was lost without an error.

**Cause.** The mark was raised only if a copy was kept. One that is overwritten can return too.

**Fix.** Whenever a page's redo is given up, its mark is raised first.

**Test.** `a_disk_that_goes_back_does_not_bring_back_a_page_that_was_given_up` (pages), which failed before.

**Cost.** None.
