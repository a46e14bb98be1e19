# `status` with an old key called a live cluster down

**Who found it.** An independent test of changes of a cluster's shape, on 0.6.0. Release 0.5.0 has it too.

**How it showed.** With a copy of the directory from before a change of the key, `status` said "No disk server answers", and `serving` was false. A standby's `--peer` is such a copy, so that invited a second primary.

**Cause.** Only a timeout and another release counted as "not known". A refused handshake counted like a refused connection.

**The rule.** A process that answers at all is not down.

**Fix.** `transport::Error::is_about_credentials` tells a refused key or certificate, for disks, for instances and for every command that attaches.

**Tests.** `status::a_cluster_that_refuses_the_observers_key_is_not_called_down`; `a_host_with_outdated_secrets_does_not_know_whether_the_cluster_serves`, which also tries certificates of another authority.
