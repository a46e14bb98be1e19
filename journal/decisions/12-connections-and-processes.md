# Connections, local processes and the testbed

All of this was reasoned, not measured.

## Proving membership

Every connection starts with a challenge each way, answered with the cluster's secret, whether or not TLS
follows. TLS alone would do on a network, but is off on loopback, where any local user could then fence a
node. The first two messages are in the clear and never change shape, so a wrong version, cluster or TLS
setting gets its own error at both ends rather than a failed decryption.

All hosts hold one certificate, which says "of this cluster" and names no host. They hold the same secret
anyway, so a certificate for each would add upkeep and no safety.

A disk has one port for both lanes. The control thread accepts, reads what the caller wants, and hands a
data socket to the data thread. So a saturated data thread cannot delay a new control connection.

## Knowing what `up` started

A file with a process id in it lies after a crash or a reboot, and `down` would then kill a stranger. Each
process inherits its id file, locked, as its standard input. The lock lasts exactly as long as the process.

## Cutting links without root

Network namespaces and packet filters are the faithful way, but need privileges that CI often lacks. The
testbed gives each instance a configuration in which every other process is behind a relay, and a cut relay
holds its bytes. Two differences from a real cut remain: the relay's kernel still acknowledges, so TCP's
back-off after a long cut is not exercised; and in a one-way cut, established connections go on delivering
in the other direction, whereas real ones would stall for lack of acknowledgements.

Looking for free ports races with other tests. Each testbed takes a range of 127.0.0.0/8 instead.
