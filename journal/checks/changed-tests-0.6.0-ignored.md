# Tests that changed with what was accepted and ignored

None is a fault test, and none was deleted.

## An independent reading

| test | change | verdict |
|---|---|---|
| compatibility `peer.rs` | Every comparison now includes each column's number in its table. | Stricter. It does not compare which table that is; `Check.java` does. |
| session `connection.rs` | It counts both forms of a description. | As strict. |
| `wire/src/audit.rs` | A constant has moved. | As strict. |
