# Text was read in the former encoding

**Found by** an independent test of drivers and the protocol.

**How it showed.** After `SET client_encoding` under one `Sync`, a statement's literals were stored as if it had not changed.

**Cause.** A batch is parsed before any of it runs.

**Fix.** A text that is not ASCII, and follows a statement of its batch, is preceded by a step that gives 0A000 if the encoding has changed. That also covers `set_config` and rollbacks.

**Cost.** PostgreSQL would run it.

**Tests.** `no_text_is_read_in_an_encoding_that_its_batch_has_left` (session).
