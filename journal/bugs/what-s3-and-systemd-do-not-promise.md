# What S3 and systemd do not promise

**Found by** reading their documents beside the code. Neither Amazon's S3 nor a running systemd was tried: a relay before SeaweedFS gives S3's answers, and `systemd-analyze` reads the units.

| we relied on | in fact | now |
|---|---|---|
| any upload is taken | with Object Lock it needs a checksum | each has `Content-MD5`, and `BadDigest` sends it again |
| credentials last | temporary ones expire within hours | a credentials file is read for each request |
| a failed condition gives 412 | it gives 404 if the object has gone | that counts as 412, for the lock too |
| the service heeds conditions | some accept and ignore them | taking the lock tries two writes that must fail |
| `After=remote-fs.target` means mounted | it also follows a failed mount | `RequiresMountsFor=`, and the unit makes no directory |
| an instance stops before its host's disks | they stopped at once | `conclave-disks.target` lies between them |

`RequiresMountsFor=` expands no variable, so it cannot name `$ARCHIVE`. A transient unit that is started from `ExecStartPre=` could, but needs root and was not tried.
