# An expired certificate hid its issuer

**Found by** an independent test of [an earlier fix](an-untrusted-certificate-was-taken-up.md).

**How it showed.** An expired `peer.pem` of another authority was taken up, and no new connection could be made.

**Cause.** The verifier reports a wrong date before it looks at the issuer, the name or the purposes, and that verdict was passed.

**Fix.** After a wrong date the chain is verified again, at the nearest time that suits all of it. Only a success passes.

**Test.** `the_dates_of_a_certificate_hide_none_of_its_other_flaws`, which failed before.
