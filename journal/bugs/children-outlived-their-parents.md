# Children outlived their parents

**Found** by an independent review, with `psql`. Naming a retention column verified only the valid keys that refer *to* the table. So a child could move to a column
with later values, or have a key that is `NOT VALID`, and the next horizon made orphans. **Mended:** every key with an expiring parent is verified, in both directions.

Also, a batch looked at its transaction's own writes without their horizon, and gave 23505 for a key that was free again.
