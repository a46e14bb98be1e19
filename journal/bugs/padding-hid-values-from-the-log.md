# Padding hid a role's values from `log_statement`

**Found by** the review of that log in 0.6.0.

**How it showed.** Values behind 16 KiB of comment, or behind 256 blanks in a parameter, were cut. A long text with the word "password" lost all its strings, and so did any with `'the user has a new password'`.

**Cause.** A statement had one bounded line, and a text that was cut could not be searched for passwords by its tokens.

**Fix.** `log_statement` cuts nothing, and goes on in further lines. All strings are hidden only if they also have `ALTER`, `CREATE` or `password=`.
The last was left out at first, and an independent test found a connection string's password in the log. Parameters, which are no longer cut, are now judged by the same rule.

**Test.** `statement_log::no_padding_hides_a_value`. `a_line_has_no_password_and_no_second_line_and_is_bounded` now looks for `part` where it looked for `cut_bytes`, and keeps its bound on each line.

**Cost.** Large parameters fill the log, as in PostgreSQL.

**Still open.** A role can add a string that spells a change of password. No rule can mend that while the log promises to hide such passwords: one statement can use one parameter both as a password and as an amount.
