# Two instances that followed the wrong hub

**Problem.** On eight machines *customers* settled 3,900 and 13,200 of 40,000 a second, where the same code had settled all. `top` gave 96% of the time to page transfers,
and showed instance 7 committing 2,200 a second although it forwarded everything of its own. That was the sum of what instances 1 and 4 sent. `status --json` confirmed it for 1: it took 7 for the hub, and 7 followed 8.
Once those two were restarted, all 40,000 were settled.

**Cause.** A new member that hears of no hub supposes that it is the last member of its view, and an earlier guess outranks a later one. Members that start together guess from different
views. 1 and 4 guessed 7 before 8 had joined. 7 never thought so itself, and so never announced anything; and 8's announcements lost to the guess, for ever. No answer was wrong,
as the page locks do not care who runs a transaction. The simulator had only ever asked for right answers here.

**A wrong guess** was that the work had been spread (`spread.rs`), as it came after a large load.

**Options.** A guess could rank below every announcement, but a member that guesses *itself* must then be told apart from one that was named. Chosen (c5e1bd0): whoever gets a report
and is not the hub answers with the one that it follows. That heals any such chain, whatever made it, and costs nothing otherwise.

Without it, 18 of 40 seeds never agree when five instances start up to 1.2 s apart. So **any earlier figure from a cluster that had just been started may have suffered from this.**

```sh
cargo test -p conclave-instance --test simulation members_that_start
```
