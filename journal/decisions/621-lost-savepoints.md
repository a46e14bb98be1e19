# A transaction that is lost with its savepoints says so until it ends

**Problem.** PostgreSQL loses a savepoint only with its connection. So drivers heed neither an error of `ROLLBACK TO` nor the tag of `COMMIT`.
Here a conflict or an eviction takes the whole transaction, and its commit [seemed to succeed](../bugs/commit-succeeded-without-its-savepoints.md).

**Options.**

- Keep the savepoints. After an eviction there is nothing to keep, and after a diverged replay the earlier answers no longer hold.
- Close the connection. That is safe, but makes a known outcome unknown, and a retry loop never sees its 40001.
- Fail the `COMMIT` of every failed block. That differs from PostgreSQL after any ordinary error.
- Fail `ROLLBACK TO` and `COMMIT` with the first error, if there were savepoints or an eviction. Chosen: it differs only where PostgreSQL cannot be.

A savepoint command can itself wait here, for a replay, and so time out. JDBC gives all its savepoints one name, and would go back to the one before.
To name each place that may fail such a command would leave one out. So the session looks at which step has failed, and gives the transaction up.
