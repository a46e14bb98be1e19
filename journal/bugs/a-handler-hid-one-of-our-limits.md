# `WHEN OTHERS` hid one of our limits

**How it showed.** A block that inserts a key of 1,000 bytes, and has a handler for all errors, committed without its row. A recursion of 200 calls with
such a handler gave -877 for 200. PostgreSQL meets no error in either.

**Cause.** Only refusals (0A000) passed such a handler. A check that names its table was no refusal, but 42P01.

**Fix.** The errors of classes 53 and 54 pass it too, unless the routine raised them. A handler that names them still gets them. That check is refused.

**Test.** `written::calls`. Its script differed before.

**Cost.** Where PostgreSQL has a limit too, it would have gone on in the handler, and we give the error.
