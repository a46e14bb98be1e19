# A new hub gave its role to a member that had none of the pages

**Who found it.** An independent test of 0.6.0 on separate machines.

**How it showed.** After the hub's power cut, its ready spare took over and adopted 254,631 pages. A tenth of a second later a bystander was the hub, and fetched 227,000 pages one miss at a time.
Payments waited for 9.7 s. On one machine it showed in 5 runs of 7.

**Cause.** `better_hub` gave the role to a member with three quarters of all cached pages, if all were idle. In a failover nobody commits, and the heir's copies do not count as cached yet.

**The rule.** The pages in use stay with the role. Only a death, a drain, or a member that reaches the disks far sooner than a hub that nobody waits for may move it.

**Fix.** `better_hub` is gone. No record shows that it ever gained anything. Members report no cached pages, so a hub of an earlier release does not hand its role on during a roll either. Each hand-over that is left is logged.

**Test.** `hubs::an_idle_hub_keeps_its_role_beside_a_member_with_a_fuller_cache`.

**Cost.** After a load through another instance, the hub fetches that one's pages as it needs them.
