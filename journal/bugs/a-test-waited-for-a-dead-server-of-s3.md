# A test waited for a dead server of S3

**Who found it.** CI, which failed for it once. It is a fault of the tests, not of the product.

**How it showed.** `late_requests_of_an_earlier_command_neither_free_the_lock_nor_undo_a_backup` ran for 15 minutes. All that time SeaweedFS's shell, which was to make the bucket, tried to reach the server.

**The cause.** The shell has no limit of its own. Why the server did not answer is inferred, since its log was not kept. The test took eight ports from the kernel and gave them back for the server to bind, and any other test's connection could take one meanwhile.
The test started again if the server had ended before S3's port answered, but not if it ended just after, or if that port was another test's.

**The fix.** `claim_port` hands out ports that the kernel never assigns, each to one test. SeaweedFS, Prometheus and PostgreSQL all get theirs from it. The shell is ended after 90 s, and a server that does not make the bucket is started anew. No assertion of any test changed.
