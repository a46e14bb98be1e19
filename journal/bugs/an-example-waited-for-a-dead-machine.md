# An example waited for a dead machine

**Found by** an independent test of the clients. `pay.py` still waited 95 s after its instance's machine had lost power under the call.

**Cause.** psycopg has no timeout for an answer, and keepalives would not notice a paused process.

**Fix.** A timer shuts the socket down after 15 s, and the outcome counts as unknown. It costs a thread for each attempt.

**Test.** `clients::the_example_in_python_turns_from_an_instance_that_falls_silent`.
