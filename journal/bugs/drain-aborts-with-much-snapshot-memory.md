# A drain aborted with much snapshot memory

**How it showed.** In an independent review, with `snapshot_memory` above 512 MiB, a graceful restart aborted the instance and
lost the open reports.

**Cause.** Before-images were handed over in messages of a sixteenth of that memory, and the mesh asserted 32 MiB.

**Fix.** Such a message has 4 MiB at most, and [the mesh takes any length](long-error-kills-the-hubs.md).

**Test.** `a_message_of_any_length_arrives_whole_and_in_its_turn`, which fails by the same assertion.

**Cost.** More round trips in a drain, with that setting above 64 MiB.
