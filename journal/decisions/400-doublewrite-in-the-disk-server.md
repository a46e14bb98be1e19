# Pages that tear: a doublewrite in the disk server

## The problem

A page that a power cut tore while its mirror was dead, behind or rotten gave XX001 (311). Power cuts are free in the budget of faults, so that was one fault too few.
Drawn runs had never shown it: their power cuts almost never met a write of a page.

## The options

| where the second image lies | for | against |
|---|---|---|
| The log, at a page's first change | No new file. | 4 KiB for each page and checkpoint, on five disks. |
| A file for each instance | One packed copy can do, on a third failure group. | It must outlive its writer until recovery has rewritten the pages, while the next life needs it to write them. Crashes in a row need ever more room. Old, full disks have none. It costs the hub packing and network. Resyncs and plain files each need their own. |
| **The disk's reserved first MiB** | A start mends the blocks before anybody reads them, so no layer above knows. The server knows its sector size, and skips it at 4,096. It covers pages, repairs, resyncs and plain files alike. 504 KiB are zeros on every disk so far. | Each mirror writes its own packed copy. A batch is 41 pages, and takes three durable steps. |

The last was built. Pages go to both mirrors at once again, and the mending of a damaged copy before a write is gone.
A move's new copies and a restore write only in place, since nobody reads those before they are whole. So does a resync onto zeros.

## What shaped it

- **A record is erased before its write is answered.** Otherwise a start could put it on a later write, or on another file that has got the extent.
  Applying it only to blocks that fail their checksum would save that step, but another file's blocks fail it too.
- **A failing device leaves records behind with the server still running.** Those are finished before any of their blocks is written again, and reads are
  served from them meanwhile. Failing every request until then would have let a full file system stop the logs.
- **Another request's failed flush may tear this one's blocks,** while its own flush succeeds. So the record stays if the boot has ended. That was found by reading.

The budget's runs now cut the power as a page lands, tear it, and strike its mirror. They catch `NoDoublewrite`.

## No device is spared

A review took out the exception for sectors of 4,096 bytes. That size is only what the top layer reports: the manual's own `cryptsetup --sector-size 4096` gives it on any drive.
Both mirrors are now written at once, so there one power cut could have torn both copies. The simulator never ran that path either.
What it costs on drives that really have such sectors was not measured. Asking the kernel for its unit of atomic writes could spare those again.
