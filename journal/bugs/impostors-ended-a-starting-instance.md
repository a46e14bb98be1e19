# Impostors could end a starting instance

**Found by** reading.

**How it showed.** In the simulator, a newcomer gave up when most disks' addresses answered as a later release. The process then exits with 2, after which systemd does not start it again.

**Cause.** A release is named in the clear, before anything is proved.

**Fix.** A refusal carries an HMAC of the greeting in place of its nonce, and only a sealed one counts. Any other is logged, and waited out like a wrong key.

**Cost.** Disk servers of 0.2 or before seal nothing, so an instance that meets them waits and no longer exits.

**Test.** `a_newcomer_gives_up_for_no_later_release_that_lacks_its_secret`.
