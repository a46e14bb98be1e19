# A path named an archive

**Found by** an independent test of the stores.

**How it showed.** Two clusters archived to one prefix, and `latest` then failed. Of two hosts with directories at one path, one archiver ended.

**Cause.** Nothing claimed a place before its first backup, and the cluster knew an archive by its path.

**Fix.** The first archiver makes one file with its database and a random tag, by a conditional write. The tag ends the name.

**Test.** `of_two_clusters_that_begin_to_archive_to_one_prefix_one_is_refused`, `two_directories_with_one_path_are_two_archives`.

**Cost.** A directory that is emptied leaves its old archive to be forgotten.
