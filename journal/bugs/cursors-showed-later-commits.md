# Cursors showed later commits

**Found by** an independent test of this release's fixes.

**How it showed.** In a block that may write, a portal's remaining rows had a commit from after its first ones. So had those of `DECLARE`, also `WITH HOLD`.

**Cause.** Only fetched rows were answers. A writer's cursor read the rest when asked, and a replay read it again. Fresh statements for `READ COMMITTED` had made such replays common.

**Fix and cost.** [A twin](../decisions/670-a-cursors-twin.md). All of a portal's rows now leave through `Responder::read_on`.
The first case, a writer that has only asked for `READ COMMITTED` and has seen the commit in another statement, now gets 40001: old rows would fit no serial order.
A routine's cursors and loops were sound, since they lie within one statement.

**Tests.** `cursors.rs` of the session's simulation.
