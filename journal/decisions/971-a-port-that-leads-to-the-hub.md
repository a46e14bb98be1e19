# 971. A port that leads to the hub

**The problem.** A payment that is sent statement by statement to another instance pays a trip to the hub for each statement, while it holds its rows. The protocol has no way to redirect a client.

| option | against |
|---|---|
| Say that only the hub is writable, for `target_session_attrs` | Untrue, and a standby cluster needs that answer. |
| Close the connections that do such work elsewhere, with 57P01 | Each costs its client an error, and nothing tells it where to go. |
| A port that is closed on all but the hub | The first plan. But a cancel request goes to the address of its connection, so it would be lost once the hub had moved. That changes more than speed. And a port that is opened late may be taken. |
| **Chosen: a port that always listens, and refuses logins with 57P03 off the hub; and `GET /hub`** | A refusal costs a TLS handshake. |

Nothing after the login knows the port, so no answer can rest on it. Two instances may both take logins for a moment, or none may: that is why the usual ports come last in the list.

**Measured** with pgbench, 24 connections, `settle-interactive.pgbench` and `settle.pgbench`, prepared. Three instances, six disks in memory and the clients had 8 cores of a machine whose load was 60 to 100, so trust only the ratios.
Runs took 4 s, in turn, on one cluster of an optimised build without LTO. The books verified. Each cell has payments a second, and below them the instances' microseconds for each.

| case | spread over the usual ports | a list of the hub's ports | medians |
|---|---|---|---|
| statements, 20 accounts | 555, 780, 579<br>3,209, 2,560, 2,692 | 1,038, 1,092, 1,045<br>1,430, 1,351, 1,466 | +80% |
| statements, 200,000 skewed | 654, 653, 710<br>2,758, 2,460, 2,528 | 1,104, 1,054, 1,737<br>1,340, 1,298, 931 | +69% |
| statements, 200,000 even | 1,088, 1,234, 1,351<br>1,706, 1,552, 1,508 | 1,986, 2,087, 2,086<br>790, 735, 804 | +69% |
| whole calls, skewed | 9,130, 7,845, 8,674<br>105, 113, 111 | 9,121, 8,084, 8,667<br>92, 101, 104 | none |

**The limit** of this step is a client that is at the hub, and the port reaches it. What is left is the hub's own cost for each of seven statements: still seven times that of a whole call, and more.
The gain will shrink as forwarding becomes cheaper. Separate machines and several homes were not measured.
