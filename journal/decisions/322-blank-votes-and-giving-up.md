# Blank votes, and what an operator gives up

**Blank votes.** Three of five vote disks came back blank. They answered heartbeats, so instances thought themselves in contact, and `status` counted a majority.
Payments needed only their log's disks and were acknowledged; reads need a confirmation, which no such disk gives.

The mistake was to count answers where only answers that can vouch should count. Contact now counts a server only while the record names its boot.
`status` uses the verdict's own test for a blank or old disk. The silence that members report to each other was left alone: it gets them evicted, and
they would all be accused at once.

**Giving up.** The two flags were switches, cleared after one life of the process. In a unit file they held at every start. Each now names its occasion.
One cold start can need several epochs, as when its ballot first carries a record that a dead node had begun. So the word, once used from its epoch, holds
until that process is in, for the named disks alone.
