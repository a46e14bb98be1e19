# Open cursors outgrew a role's memory

**How it showed.** A role opened a cursor on 400,000 rows on each of many connections, and fetched 2,000. It got 53200 at about the 253rd, and by then the instance had grown by 1.7 GiB. Its share is 192 MiB.

**Cause.** Each worker of a paused cursor kept a batch of 1 MiB, and two more that were read ahead of it. None was charged. What was charged were the workers' messages, up to five of 48 KiB for each.

**Fix.** See decision 881. The same 300 cursors now all open, and take 167 MiB.

**Test.** session `rights::a_role_pays_for_the_batches_of_its_open_cursors`.
