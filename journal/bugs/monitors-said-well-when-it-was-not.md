# Monitoring said that all was well when it was not

**Found** by an independent test of the promises, on 0.4.1.

**Symptoms.** `/ready` gave 200 while both disks of a pair were dead and even logins were refused. And `status` said "All is well" beside a page that gave XX001.

**Causes.** Readiness asked only for contact with the vote disks. Damage was known only from the scrub, which may be days away from it.

**Fix.** An instance is `cut off` once no online disk of some pair has answered for the time after which a disk is given up. Every member notes the blocks of pages, runs and plain files that it finds lost,
looks at them again every two seconds, and reports those that still are: in `status`, and in the metric behind ConclaveDataDamaged.

**Cost.** Up to 16 blocks are read every two seconds while they are lost. A member that restarts forgets them until something reads them again.

**Tests.** `a_loss_that_a_read_has_met_is_reported_until_it_is_mended`, and `an_instance_is_not_ready_without_both_disks_of_a_pair`.
