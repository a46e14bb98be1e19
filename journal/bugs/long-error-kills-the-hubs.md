# A long error aborted one hub after another

**How it showed.** In an independent review an overdraft on a row with 18 MB of documents aborted up to three hubs.

**Cause.** The error quoted the whole row, the hub replied with it at any length, and the mesh asserted a limit of 32 MiB.

**Fix.** The mesh has no limit any more: a longer message goes in parts. A hub declines whatever has more than 128 KiB of answers,
and the origin runs it. "Failing row contains" quotes 64 bytes of each value, as PostgreSQL does.

**Test.** `a_message_of_any_length_arrives_whole_and_in_its_turn` in the mesh, and both tests in `long_replies`.

**Cost.** A batch has a new kind of entry, so the protocol's version is raised.
