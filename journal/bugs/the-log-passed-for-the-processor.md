# A wait for the log passed for time on the processor

With delayed links, `conclave top` showed 2.9 ms on the processor for each payment. A client's stopwatch stays running when its future ends, since only the answer is left.
But a hub's own clients are run by its workers, whose future ends before the wait for the log. `Stopwatch::leave_waiting` now also stops it.
