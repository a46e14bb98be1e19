# Any certificate of the authority passed for a caller's

**Found by** an independent test of the operator's tools, as a lead.

**How it showed.** A caller with a certificate for another name, such as `server.pem`, was let in. It still needed the cluster key.

**Cause.** TLS checks the name only of the end that is called.

**Fix.** The called end checks the caller's, before it proves anything. Every process of an earlier release has that name, or nobody could have called it.

**Test.** `a_caller_is_refused_with_the_authoritys_certificate_for_another_name`, which failed before.
