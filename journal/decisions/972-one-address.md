# 972. One address, and clients that notice a loss of power

**The problem.** By the manual, 4 of 12 threads of a pool still hung 38 s after an instance had lost power. `init` gave each host another port, which PgBouncer cannot use.
A balancer's name could not be in the certificate, and the audit log saw only the balancer.

## In the server

- **Ports.** Those for clients count the instances of one machine. Those between instances still count by id, since a command works out a newcomer's from its mesh address.
- **The PROXY protocol** is parsed by `ppp`. A listed address *must* send a header. If it were optional, a client behind a balancer that sends none could write its own.
  The header is read under the balancer's place in the lobby, and the login then takes one of the client's, so one flooding client pushes out only itself.
- **Cancel requests** were not in the plan. Behind one address most reach another instance than their session, and did nothing, in silence. They are now passed on with their secret, which the session's instance checks.
- **Evening out** is left to the pools' lifetimes. The server could only close connections, and a pool hands such a one to a payment before it notices.

## The clients' settings

The test freezes an instance and takes its address's route away, so nothing is acknowledged. A pause alone would not do: the kernel would go on answering the probes.
It cuts the hub, lets the connections even out, and cuts another. 54 clients pay through six ways at once, with TLS.

| tried | longest payment | why |
|---|---|---|
| HAProxy 2.6 with `tcp-ut` and `srvtcpka` | 7 to 9 s, until the machine's return | `ss` showed that idle connections ended, but not those with data in flight. `tcp-ut` had no effect on the servers' side, in `default-server` or on each line. |
| HAProxy with a plain `shutdown-sessions` | not run | It would cut the open transactions of an instance that drains, or that is no longer the hub. |
| **The same, with 503 as `L7OKC`** | 1.9 to 2.3 s | Only silence cuts. |
| PgBouncer 1.18 with `server_connect_timeout = 0.5` | never connects | It acts as zero. A first guess had blamed the certificate. |
| The same with `verify-full` | never connects | The handshake fails with "illegal parameter", presumably as the whole list of hosts is sent as the server's name. |
| **With 1 s and `verify-ca`** | 1.6 to 2.3 s | |
| libpq's own list, without the host that has failed | 4.3 s | A new connection knows of no failure, and psycopg 3.1 gives up the list at a silent host. psql goes on. |
| **One host at a time, shunning silent ones** | 1.9 to 2.4 s | |
| JDBC with `socketTimeout=1` and `connectTimeout=1` | 2.0 s, and 3.2 s on an overloaded machine | The timeout costs twice its length, presumably as Java waits again to close TLS. A pool that has lost all connections then waits a second for the silent host. |
| **With a socket factory that connects for 0.25 s** | 2.1 s | |

All of this was on one machine. JDBC cannot probe a peer, so its timeout also ends honest statements of over a second. Behind HAProxy it needs none.

## `pg_xact_status` is still refused

A final answer needs a durable record of each identifier's commit, and a way for the asker to bar a commit that has yet to land. A row for each would do both: the commit inserts it, the asker inserts "aborted" if it
finds neither that nor a live session, and the later one conflicts. But every payment whose trigger calls `txid_current()` would then write one more row at a rising key, the rows need a horizon that commits check, and
transactions that write nothing must be "committed" too. Nothing of that has been built. [Decision 1141](1141-the-outcome-of-a-shown-transaction.md) has since built it.
