# Pipelines as chains, and the short way for a call

**Problem.** A connection waited for each commit before it read on, so it settled about 600 payments a second however many it had sent.
And each prepared call was turned into steps and a `Script` at its origin, only to be sent away.

## What was chosen

The calls that have arrived go to their home as one message, even if that is this instance. Each commits by itself, with no wait for the log, and the answers return together.
Their bytes stay in the socket's buffer until then. So whatever is declined or left over is read again, and the long way needed no second entrance.

| question | chosen | rejected by argument; none was built |
|---|---|---|
| How many chains are under way for a connection? | One. | Two would hide the wait for the log. But the second would have to be void whenever the first ends early, also across a hub's death. |
| Where do an instance's own calls run? | In its workers, as others' do. | In the connection's task. That saves a message, but loses the groups and the shared wait for the log, and is a second loop. |
| Who predicts? | Both sides, after making it cheap: 1,400 instructions for a payment. | Sending the keys would cost about as much to encode and decode, and triple the message. |
| What if a call must wait for a lock? | After 20 ms it goes back to its session. | Waiting in the chain holds back earlier answers, which the client may need in order to release that very lock. |
| Which statements are chained? | Those whose last three runs on the connection never asked for the session. | All. A declined run has drawn its serial keys, so a trigger that reads a setting would leave a gap at every insert. |
| After 08007? | The connection is always closed. | Closing only one that has pipelined. Its first overlapping call may be on the wire just then. |

## Figures

One machine of 32 cores with the clients on it, 8 instances, 24 disks, *customers*. Each is 5 s, three times, on a ledger that grew to over ten million transfers; the books verified.
The first two runs had noisy neighbours. They include the hub's workers and the work on trees and the executor up to then. The old release was not run in turn.

| | transfers a second | p99, ms |
|---|---|---|
| 16 connections, offered 100,000 | 99,900; 100,100; 100,100 | 18; 23; 17 |
| 16 connections, offered 300,000 | 224,000; 278,000; 288,000 | 1,638; 442; 255 |
| 64 pipelines of 200, flat out | 230,000; 320,000; 330,000 | 112; 67; 64 |
| 3,000 connections with single calls, flat out | 142,000; 133,000; 184,000 | 36; 43; 29 |

The hub was the limit, with all its 12 threads busy. In pipelines each origin used about half a core.

| instructions in wire and session, both sides, on one instance | single transfer | point read | pipelined transfer |
|---|---|---|---|
| chains, with a new `Script` for each call on the hub | 26,600 | 25,800 | 19,500 |
| with the hub's workers, a quicker encoder, and no draws in most answers | 19,200 | 18,500 | 11,100 |

The aim was 8,000, and is missed. Of a single transfer's, the origin's task has 14,000 with its share of the runtime, and no part above 1,400: prediction, the sockets, the message and the answer
take about 1,000 to 1,400 each, and arguments 1,200. In a pipeline 5,500 are left.

## Wrong guesses

- **Chains alone made a lone instance's calls dearer:** a read went from 42,000 instructions to 54,000, since the `Script` was still made, only behind a queue.
- **A chain that the hub ends early wastes all that was prepared behind it.** Under callgrind each call was prepared twice. The next chain now has half as many more calls as the last had answers, not twice as many.
- **The unnamed statement** changes only when a chain is answered, which a later `Bind` in that chain [did not know](../bugs/a-chain-ran-an-old-unnamed-statement.md).
- **A call that was sent again began its 10 s anew.**

## Left

A transaction of several `Sync`s, as drivers send `BEGIN`, takes the long way. A declined call begins its `statement_timeout` anew. `top` counts a chain as one request.
