"""psycopg 3: every type in both formats, nested transactions, pipelines, COPY and cancel."""

import datetime
import decimal
import threading
import uuid

import psycopg

ROW = (
    -3, 2**31 - 1, -(2**63), decimal.Decimal("-12345678901234567890.120"), 0.1, True, "é'\\", b"\0\xff", uuid.uuid4(),
    datetime.date(2027, 1, 4), datetime.datetime(1999, 12, 31, 23, 59, 59, 5),
    datetime.datetime(2027, 1, 4, tzinfo=datetime.timezone.utc), datetime.timedelta(days=-2, seconds=5), None,
)


def count(connection):
    return connection.execute("select count(*) from keys").fetchone()[0]


with psycopg.connect() as connection:
    connection.execute(
        "create table kinds (a smallint, b int, c bigint, d numeric, e float8, f bool, g text, h bytea, i uuid,"
        " j date, k timestamp, l timestamptz, m interval, n varchar(3)); create table keys (k int primary key)"
    )
    for style in "sssssssbt":  # Often enough for the statement to be prepared.
        connection.execute(f"insert into kinds values ({', '.join(['%' + style] * len(ROW))})", ROW)
    for binary in (False, True):
        assert connection.execute("select * from kinds", binary=binary).fetchall() == [ROW] * 9
    connection.commit()

    with connection.transaction():
        connection.cursor().executemany("insert into keys values (%s)", [(k,) for k in range(100)])
        try:
            with connection.transaction():
                connection.execute("insert into keys values (100), (%s)", [0])
        except psycopg.errors.UniqueViolation as error:
            assert (error.diag.constraint_name, error.diag.table_name) == ("keys_pkey", "keys")
    assert count(connection) == 100
    for style in "stb":
        for column, values in [("c", [1, ROW[2]]), ("g", ['"', ROW[6], None]), ("i", [ROW[8]]), ("j", [ROW[9]])]:
            assert connection.execute(f"select count(*) from kinds where {column} = any(%{style})", [values]).fetchone() == (9,)
    connection.rollback()

    connection.autocommit = True
    with connection.pipeline():
        cursors = [connection.execute("update keys set k = -k where k = %s returning k", [k]) for k in (1, 2)]
    assert [cursor.fetchone() for cursor in cursors] == [(-1,), (-2,)]

    with connection.cursor().copy("copy keys from stdin") as copy:
        for k in range(1000, 51000):
            copy.write_row([k])
    with connection.cursor().copy("copy keys to stdout (format binary)") as copy:
        copy.set_types(["int4"])
        assert sum(1 for _ in copy.rows()) == count(connection) == 50100
    assert sum(1 for _ in connection.cursor().stream("select * from keys")) == 50100

    cancelled = threading.Event()
    canceller = threading.Thread(target=lambda: [connection.cancel() for _ in iter(lambda: cancelled.wait(0.1), True)])
    canceller.start()
    try:
        connection.execute("select pg_sleep(60)")
        raise AssertionError("it was not cancelled")
    except psycopg.errors.QueryCanceled:
        pass
    finally:
        cancelled.set()
        canceller.join()
