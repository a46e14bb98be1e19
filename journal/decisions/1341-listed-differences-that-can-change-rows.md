# The listed differences that can change rows

**The problem.** The manual lists six differences after which other rows may be stored than in PostgreSQL. Each must give PostgreSQL's answer or an error, unless PostgreSQL itself leaves it undefined.

| difference | PostgreSQL 15 | verdict |
|---|---|---|
| `min(ctid)` among duplicates is the lowest key. | Run: after a delete and a `VACUUM`, it picks the newer duplicate. | Undefined there. Stays. |
| `ADD COLUMN … bigserial` numbers by key. | Run: on that table it numbers the newer row first. | Undefined there. Stays. |
| A prepared time literal keeps its first value. | Run: it keeps it after `SET TimeZone` too, and changes it at the next `ANALYZE`. | Undefined there. Stays. |
| A change in `WITH` may be completed early. | Its manual calls the order unpredictable. | Undefined there. Stays. |
| Text sorts by its bytes. | It does so in the locale C.UTF-8, with which the compatibility tests run. | PostgreSQL's answer. |
| A query reads the old rows beside an open `TRUNCATE`. | It waits. Had the query come a moment sooner, it would have read them too. | A serial order, as [decided before](602-differences-that-have-a-serial-order.md). |

Refusing the first two was considered. They are the usual ways to remove duplicates and to give a table a key, and their results are among those that PostgreSQL may give.

Two differences of the protocol that no page had are now listed, and not mended: the place of a deferred trigger's notice, and when a failed block reports `application_name`. Neither changes a row or a result.
