# Late requests to S3 undid a backup, and freed another command's lock

**Found** by an independent review, by reading. A test records one command's requests, and delivers them again during a later one.

The lease only kept its holder from *beginning* a request late. One that was given up, or whose process was paused, could land at any time.
A late `manifest` replaced the next backup's, which was then gone. A late delete of `lock` let a third command in beside the second.

**Mended:** both are now conditional writes, and the lock is released by emptying it. Other late requests were read through, and need no condition:
parts and runs never change, a draft is checked against its files, and a file is deleted only when no later backup can want it.
