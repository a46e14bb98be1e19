# A drain cut off a command that was writing a file

**Found** by an independent test of the promises about files, on 0.4.1.

**Symptom.** A drain ended in 0.4 s, and an `fs write` through that instance exited with 3, with 1 to 3 of 64 MiB written.

**Cause.** A drain waited only for SQL.

**Fix.** Commands that change a plain file, or have one open, get the same 10 s as transactions. That is also the most that it costs a drain.

**Test.** `a_drain_lets_a_command_finish_writing_its_file`, in instance's `lives`.
