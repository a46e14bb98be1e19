# The lost last block of a plain file could not be written again

**Found** by an independent test of the promises about files, on 0.4.1.

**Symptom.** The error advises writing the whole block again. In a file of 5,000 bytes that goes past the end, and anything less failed its checksum.

**Cause.** A write read the rest of its last block, even where that lies beyond the file.

**Fix.** Those bytes are zeros, and are not read. It costs nothing.

**Test.** `plain::a_lost_last_block_can_be_written_again_although_the_file_ends_within_it`.
