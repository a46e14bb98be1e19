# Giving up a log's end forked the stream unseen

**Found by** an independent test of the operator's tools. The primary gave up 20 payments that the archive and the standby had. Later rows were written over them, and books of 300 summed to 280.

**Cause.** A cursor beyond the end of its sealed log passed for one at that end.

**Mended:** it breaks all readers as `forked`, and a backup under way begins again. **Cost.** A standby must then be created anew.

**Test.** `a_break_is_never_passed_over`.
