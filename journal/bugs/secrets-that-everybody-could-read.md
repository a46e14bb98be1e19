# Secrets that everybody could read were used

**Found by** a review of the manual, which admitted it. A cluster key, password, private key or backup's key was used whatever its mode. Whoever reads the cluster key can write any block.

**Fix.** One function reads them all, and refuses a file that its own mode and those of all folders above it open to every user. A group may read it, as containers need.

**Cost.** Such a deployment does not start until the mode is changed.

**Test.** `a_secret_that_others_can_read_is_refused`.
