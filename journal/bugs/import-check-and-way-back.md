# The import's check omitted differences, and valid databases did not move in or back

**How it showed.** An independent test of the connectors found each with plain use.

| case | cause | fix |
|---|---|---|
| The server's time zone and date order were not listed, nor the encoding. | Only the defaults of roles and databases were read. | The settings of a new session are compared on both sides. |
| A table went to the administrator in silence. | `OWNER TO` a missing role does that, so that dumps load. | A missing owner is refused, unless it is a superuser. |
| A valid row broke a check in local time. | Rows were written in UTC. | They are written in the source's zone and date order. |
| The way back stopped at an update of a table with an identity index. | The feed sent only the primary key. | Such a table gets `REPLICA IDENTITY FULL`. The check names the tables that cannot go back. |
| On release 18 the source refused updates, and the fence stopped the way back's `TRUNCATE`. | Generated columns were not published. The fence called a function that a table's owner may not. | They are published. The fence knows a subscription by its having no query. Releases after 18 are refused. |
| A database of release 14 was refused, and so was its dump. | Its dump revokes the use of `public`, and then grants all. | From level 7 on `public` can be closed like any schema. The catalog keeps one flag for it, so an open one costs no lookup. |

**Tests.** `the_check_names_settings_owners_and_what_cannot_go_back` and `checks_in_local_time_hold_and_an_identity_index_goes_back`, in `import/switches.rs`; `written::closed_public`.
CI has only release 15. The others are tested by running the import's tests with `POSTGRES_BIN`, as CONTRIBUTING.md says.

**Cost.** Owners must exist in the cluster, and the import's role must own the sequences too. While `public` is closed, any DDL makes all statements be planned again.
