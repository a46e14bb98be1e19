# Parsing, compiling and wide expressions outlasted a cancel

**How it showed.** It was a known issue that parsing, compiling a stored routine and a cast into a variable see no cancel, and parsing was
thought to take under a second. For a role with no grants, an independent review found:

| request | took |
|---|---|
| `SELECT 1 INTO t;` 100,000 times | 72 s to parse |
| 250 numbers of 130,000 digits, also through `pg_get_expr` | 6 s |
| 40 `DO` blocks within each other, around a long string | 2.5 GiB |
| `RAISE` with 19 million `%`; many `PREPARE` of a type with a comment in its name; 500,000 statements | 0.6 to 1.2 GiB |
| `IN` with 200,000 items, or a like `CASE`, `INTO` or `EXCEPTION`, for each row or turn of a loop | over 4 s between two looks for a cancel, on a worker thread |

**Cause.** The parser burnt no fuel, counted parentheses from the start of the text, and gave each inner text limits of its own. An operand counted as
no work unless its value was long. Compiling was unstoppable because it fills a cache.

**Fix.** The parser burns fuel, and runs under a watch wherever a client gives the text. An inner text counts towards the outer one's tokens. Every operand
burns fuel. A routine is compiled under the watch, and is not kept if it was stopped; a hub and a prediction have a ration for it. So are conversions into
variables, and the functions of the catalog. If the parsing of a text that begins a block is stopped, the block has failed, as it would have in PostgreSQL.

**Tests.** `hostile::no_text_or_routine_outlasts_a_timeout_by_a_second` and `no_text_takes_much_memory_to_parse`. Both fail on the program before.

**Cost.** A text of over some 20,000 tokens is begun twice, and is not run on a hub. One text has at most 131,072 statements. An addition for each
expression that is evaluated, which was not measured.

**Later.** An instance that is not serving parsed unwatched, since it must find a `BEGIN` in what it refuses. It now stops for a cancel, a timeout or the end
of the session, or after a role's ration of work, and answers 57P03. Test: `rights::an_instance_that_is_not_serving_stops_parsing_for_a_session_that_is_to_end`.
