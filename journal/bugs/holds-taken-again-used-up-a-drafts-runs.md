# Holds that were taken again used up a draft's runs

**Found by** [the audit of 0.4.1](../checks/audit-of-0.4.1.md): an archiving job got 40001 after 48 s. That has not been reproduced.

**Cause,** by reading. A draft may lose eight runs under holds. One that had given its holds up took them again one by one, and each of those runs counted.

**Fix.** A run that holds more than the one before does not count; giving up does. Writers may wait through more of those short runs.

**Test.** `taking_its_holds_again_costs_a_draft_one_of_its_runs`, of the count alone.
