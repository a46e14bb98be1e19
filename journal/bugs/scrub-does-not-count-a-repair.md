# The scrub mended a block and did not say so

**How it showed.** Once heartbeats had changed the simulator's schedule, seed 2 of
`upkeep::a_bad_copy_of_a_run_is_found_and_mended_and_the_loss_of_all_is_reported` ended a scrub with nothing repaired, though a copy had been damaged.

**Cause.** A step of the scrub compares the copies of some blocks, and then verifies each segment that begins among them. That reads on beyond those
blocks, and an ordinary read mends what it finds. The next step then saw sound copies, so a rotting disk raised no alert.

**Fix.** `Run::verify_part` says how many blocks it mended, and the step counts them.

**Tests.** That test, which is unchanged.

**Cost.** None.
