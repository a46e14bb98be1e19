# Behind late heartbeats, a disk that died stalled payments for over 3 s

**How it showed.** An independent review of [the fix for hiccups](a-hiccup-behind-late-heartbeats.md) killed a disk at other latenesses than the test's 4.7 s. Of 12 such runs, 5 broke P31's bound.
At about 2 s, a disk that paused went in time, and one that died did not.

**Cause.** The heartbeats found the disk closed just before its trial would have called it lost, and that ended the trial. A closed disk may go only when its mirrors
have answered a heartbeat that was sent after its death, which takes another late round trip.

**Fix.** Where blocks pass late heartbeats, a trial that is under way goes on, and a closed disk can go by the same verdict as a paused one (`died_on_trial`).
Most members must find its data lane lost, and its mirrors' lanes sound.

**Test.** `lanes::payments_go_on_when_a_disk_dies_however_late_the_heartbeats_are`. Its second seed failed before.

**Cost.** Probes of a dead disk go on while heartbeats are late, until it is out.

**An independent review** read the change, and ran the `lanes` tests of disks behind late heartbeats and queues on twelve fresh seeds each. It found nothing against it.
