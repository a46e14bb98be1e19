# Drains, and a busy hub, left the outcomes of uploads unknown

**How it showed.** With many clients inserting 4,000 rows at a time, a drain of their instance or of the hub gave up to 106 of them 08007, and so did 120 clients with no drain.

**Cause.** The hub said "still queued" only while its queue moved, and was otherwise silent, which the origin took for a failure after 9 s. A
draining origin went on asking after "still queued", and then left with requests in flight.

**Fix.** The hub gives up a batch that it has not applied within 6.4 s, and says so: "still queued" while flushes are behind, and otherwise 57P03.
An origin that hears "still queued" heeds a cancellation, which a drain is, and [waits for the verdicts in flight](drain-leaves-a-commit-unknown.md).

**Test.** `drains::uploads_that_are_queued_on_the_hub_have_known_outcomes_when_their_origin_drains`.

**Cost.** A batch that the hub would have applied after 6.4 to 9 s is now sent again, or refused.
