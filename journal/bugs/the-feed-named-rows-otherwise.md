# The feed named rows otherwise than was asked

**Found by** an independent test of the feed, and a review of the manual.

**How it showed.** A generated column in a primary key stopped a PostgreSQL subscriber. `REPLICA IDENTITY USING INDEX` and `NOTHING` were taken for `FULL` and `DEFAULT`.

**Cause.** A row is named by its whole key or by all its columns.

**Fix.** All three get 0A000. Leaving the column out would only stop the subscriber at the first update, and slots hold the old definition. A table that is published already stays as it is.

**Test.** `written::publications`.

**Cost.** A dump with such an identity must be edited.
