# Clients that vanish

**The problem.** Of two clients whose packets were dropped, the idle one lost its lock after 152 s, and the one with a reply in flight after 945 s.
Keepalive probes only an idle connection.

**What was chosen.** `TCP_USER_TIMEOUT` is as long as the probes take, 150 s. But Linux also applies it to a live peer whose window stays shut, and a client is promised
300 s to read a result. One value of 300 s would keep that promise, and double the wait for an idle client, since the option overrides the count of probes.
So a connection has 300 s from a write of 8 KiB or more until its next request, and 150 s otherwise. A payment's reply never costs a system call for this.

A client that pipelines small requests, lets their answers fill its socket, and reads nothing for 150 s is now closed then.
