# Deciding an epoch when vote disks can forget

**Problem.** Each epoch needs exactly one record, with no coordinator, while any node may pause between any
two steps. Paxos does that if acceptors never forget. Ours do: a vote disk may come back blank or as an
older copy of itself, and cannot tell.

**Decision** (e42c1cf). Paxos for each epoch, with a conditional write on each vote disk. The record of epoch
*e* names the *boot* of each vote disk, and those boots decide *e* + 1.

- Normally any majority of the named boots decides. A disk that has not restarted has forgotten nothing.
  One that has is a new acceptor, and votes from the first epoch that names it. "Catching up" is
  therefore an ordinary change of epoch, with no protocol of its own.
- If too few named boots are left, as after a power cut, restarted disks must count. Then *every* vote disk
  that answers and is not visibly old has to grant the ballot, and every disk gets 2 s to show a later record.

## Options (reasoned, then model-checked where marked)

- **Disk Paxos**, a block for each node on each disk. It needs no logic in the disk, but ours must compare
  epochs for the fence anyway, and a conditional write saves a read in each phase.
- **Any majority votes, restarted or not.** The model finds two records for one epoch in 12 steps.
- **A returning disk copies the registers of a majority first.** That is a second protocol, and it cannot
  run at a cold start, when there is no trusted majority to copy from.
- **Incarnations reserved on the vote disks before joining.** One more durable round, with the same trouble
  over forgetting. Instead the record hands them out and names a random token, so that of two processes
  asking for one incarnation only one believes that it got it.

A prepare carries the record that it follows. Otherwise a node could decide an epoch, prepare the next
before any disk was fenced, and die, leaving promises that block everyone and a record that nobody can read.

## What it does not survive

Among three vote disks, one that is old *and* another that the proposer cannot reach. The model shows two
records for one epoch, and a test keeps that counterexample. Refusing would mean that a cluster could never
start after a power cut with one vote disk dead, since the two cases look the same. The danger is narrower
than it sounds: if any disk that does answer shows that the old one lacks a stamp, the cluster waits.

## The model check

`crates/cluster/src/model.rs` drives the production verdict, electorate, ballot, register and fence code with
two nodes that each take the other for dead. At 7d5ed63, with no violation:

| bound | distinct states, over all fault mixes |
|---|---|
| two ballots, one epoch (every test run, 3 s) | 1.3 million |
| three ballots, one epoch | 9.7 million |
| two ballots, two epochs, and a move of the votes | 59.6 million |

The last two take two minutes on eight threads: `cargo test -p conclave-cluster --lib -- --ignored`.
It checks safety only; the simulator checks progress.

The first version of the model did not finish in two minutes: it hashed a dozen whole records for each
state, and decoded more for each step.
