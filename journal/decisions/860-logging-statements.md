# 860. A session logs its own statements, by the batch

**Problem.** `log_statement` and `log_min_duration_statement` were accepted and logged nothing. A statement may run on its session's instance, at a hub, in a chain, and several times.

**Options.** None was timed.

| where to log | why, or why not |
|---|---|
| In the executor, as each statement runs | It has exact durations. But a hub would need the settings, the user and the parameters as text, which is a new message. Each second run would log again. |
| In the session, after the answers | It logs just what ran. But a statement that hangs, or commits as its instance dies, leaves no line, and those are the ones that an auditor asks for. |
| **In the session, before a batch runs, and its duration after** | One place and no format. It also logs statements that an earlier error skips, and statements that run together share a duration. |

**Chains.** A chain may leave any of its calls to be read again, so logging before it would log twice. `mod` and `all` therefore take the long way. The two settings that are usual in production keep their chains:
no chain has a change of schema, and a slow chain's messages are still in the connection's buffer when it ends.

**A log that is behind.** The log drops lines beyond 4,096, which a pipeline reaches at once, and an audit line might be among them. A quota, as for audit lines, would lose the statements that were asked for.
Waiting on the thread, as before a change of schema, would stall other sessions. So a logging session sleeps while the log is 256 lines behind, for 1 s a batch at most. What is dropped all the same is counted.

**Passwords.** Hiding all values of any text with the word "password" would let a comment defeat the log. So tokens decide: the string after the keyword is hidden, and all strings if one speaks of a role's password.
A role can still hide its values that way, or behind 16 KiB of comment, but the line shows that it has.

**`RAISE LOG`** is written where it runs. As a notice among the answers it would be logged once, at the origin. But a second run must repeat the answers, so a message with the time in it would bring 40001.
