# Wide numbers still outlasted a timeout

**How it showed.** The audit saw a role without grants overrun a `statement_timeout` of 1 s by up to 28 s on a loaded machine, and then get
57P03 from a healthy instance, by casting a long array of `1e131071` to `numeric[]`. An independent review found six relatives that
were still running after 6 s: an array of such numbers as text, `1e-16383` cast to `numeric(5,2)[]`, and loops of casts that fail.

**Cause.** A wide number counted by the square of its size only when it stood alone. Work that left a short result, or an error, was
not counted at all. And a statement that ended with 54000 before its first pause was taken for one that a failure had blocked.

**Fix.**
- Wide numbers count by their square inside arrays, rows, `jsonb` and a plan's constants (`Value::handling_size`). What is stored is read regardless.
- Rounding a short number to a short result makes no wide power of ten.
- Powers, logarithms and exponentials of `numeric` count as effort, and costly ones are not folded while planning.
- A caught data exception, a conversion into a variable and the hashing of a password bring the next pause nearer.
- 54000 from an expression lifts the request's deadline, and so does counted work that passes the mark of a short request.

**Tests.** `interruptions::wide_numbers_are_counted_wherever_they_hide` and `a_loop_of_conversions_gives_its_thread_up`. The lifting of
the deadline has no test: computing takes no time in the simulator.

**Cost.** An array holds five numbers of 131,000 digits, where it held 300. A routine that catches 32 data exceptions, or a row with 64 logarithms, runs
at its origin and not on the hub.

**Left.** One call of a function was never interrupted. That is [mended](one-call-outlasts-a-cancel.md) too.
