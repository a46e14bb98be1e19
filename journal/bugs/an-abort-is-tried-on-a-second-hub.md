# A request that aborted its hub was tried on the next

**How it showed.** By reading, and then with a planted overflow of the stack and a planted failure to allocate: only a panic made the hub name the request.

**Cause.** The last words were spoken by the panic hook. Those two failures end in `abort`, which has no hook.

**Fix.** A handler of SIGABRT, which runs on the failed thread and so knows its request. It has little stack, and may hold any lock: it hands the words to a
thread that waits for them, and sets an alarm that ends the process anyway.

Rejected: failing every request of a role that was on its way when a hub died silently. That is each payment at each power cut.

**Tests.** `hostile::a_request_that_aborts_stops_one_instance` and `a_request_that_overflows_the_stack_stops_one_instance`.

**Cost.** One idle thread, and a block of unsafe code.

**Left.** A process that the kernel kills can say nothing, and cannot be told from one whose machine failed. A role's request is then tried on one more hub.

**Again, with AVX-512.** There the test of the overflow failed 48 times of 48. A signal's frame takes 3,632 bytes, an overflow raises two signals, and the standard library's stack for them has 8 KiB.
So the handler died before it could speak. The runtime's threads now have 128 KiB for signals.
