# A sleeping backup swapped another's draft

**Found by** reading.

**How it showed.** One that woke within a write could replace the draft of the lock's next holder, which then made that its `manifest`.

**Cause.** All commands gave a draft the same name.

**Fix.** Each has names of its own, and a new holder first removes all others' drafts. A damaged manifest is set aside by a link.

**Test.** `a_command_that_wakes_within_a_write_puts_no_older_file_back`.

**Cost.** None.
