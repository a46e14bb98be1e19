# A disk server served without direct I/O

**How it showed.** On ramfs it served without a word. There a failed write-back stays readable, and passes for durable ([169](../decisions/169-readable-but-not-durable.md)).

**Cause.** `file::open` dropped the error of setting `O_DIRECT`.

**Fix.** It refuses such a file, and says why.

**Test.** `file::tests::a_file_without_direct_io_is_refused`, in `runtime`.

**Cost.** Disks cannot lie on such file systems, which include tmpfs before Linux 6.6.
