# Two backups destroyed each other where the directory could not be locked

**How it showed.** With `flock` failing, as on some network file systems, overlapping backups all exited with 0, and none could be restored.

**Cause.** `Folder::locked` ignored every error but "would block", and locked a directory, which on NFS holds on one machine only.

**Fix.** Whoever changes a directory must lock a regular file in it that is open for writing, and is refused if that fails for any reason.

**Test.** `folder::tests::a_directory_whose_lock_file_is_held_cannot_be_changed`.

**Cost.** A file system without locks can no longer take backups.
