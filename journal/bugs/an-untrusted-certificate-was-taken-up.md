# An untrusted certificate was taken up

**Found by** an independent test of the operator's tools.

**How it showed.** Every process took up a `peer.pem` that `authority.pem` had not signed. No new connection could then be made, so an evicted instance never rejoined.

**Cause.** A certificate was only matched with its key.

**Fix.** Loading it verifies it as the other end would, as a server and as a client. Its dates are left out, since an expired one serves on and a clock may be wrong.

**Test.** `a_certificate_that_the_others_would_refuse_is_not_taken_up`, which failed before.
