# One executor, made cheaper

**Problem.** The SQL layers spent 48,000 instructions on a transfer. A prototype that lowers procedures to a program of its own spends 6,200.

**Options.** A second, lowered executor would state the rules of types, constraints, locks, triggers and rights again, or call them and pay for them after all.
By the profile, it would have saved about 4,000 more than the same changes to the one executor. That is an estimate: it was not built.

**Chosen:** change the one executor.

- Small expressions of integers, and conditions on them, have a shortcut that makes no `Value`. It calls the same functions as the evaluator.
- A list of expressions makes a future only once one of them must wait.
- Binding decides whether a change has a single row, and which instructions of a routine need no preparation.
- Programs are borrowed, a row's types are checked once, and a default has its sequence's key (rule S3).
- A prediction evaluates the common parts of its keys once.

Instructions in the SQL layers, by `scripts/instructions.py`, in builds without LTO:

| case | 0.2.0 | after the first four |
|---|---|---|
| transfer | 47,900 | 32,000 |
| read | 9,100 | 8,600 |
| statements | 44,600 | 36,400 |
| functions | 55,700 | 40,100 |
| with | 63,100 | 41,400 |
| wide | 69,100 | 52,800 |
| keys | 77,800 | 53,100 |
| triggers | 84,500 | 56,600 |
| uuid | 92,000 | 66,700 |
| legs | 106,600 | 80,000 |
| serial | 155,500 | 132,900 |
| text | 168,400 | 103,100 |

Those four were counted only together. The last lowered one prediction of `text` from 39,600 to 17,600. With the shortcut for `CASE` and
[decision 381](381-draws-without-shared-lines.md), `serial` fell to 90,100, but part of that is from fewer reruns (1.2 runs a payment, against 1.4).

**Wrong guess.** That this would halve the counts. It took off 14 to 39%, and **the aim of a twofold gain for each ledger is missed.** The profile is now flat:
no function of a transfer but the interpreter's own loop has over 5%. What is left is the breadth of the rules, spread over some forty functions.

**Left to do.** A forwarded call is now predicted twice, at its origin and on the hub. With computed keys that costs 13,000 (`uuid`) to 18,000 (`text`) more than the table shows.
