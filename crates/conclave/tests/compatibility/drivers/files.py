"""psycopg 3: banks' files, other encodings, notifications, and a statement that a migration has outdated."""

import datetime

import psycopg


def load(connection, options, data):
    connection.execute("truncate lines")
    try:
        with connection.cursor().copy(f"copy lines from stdin ({options})") as copy:
            for byte in data:
                copy.write(bytes([byte]))
    except psycopg.Error as error:
        return error.sqlstate
    return connection.execute("select * from lines order by 1").fetchall()


with psycopg.connect(autocommit=True) as connection:
    connection.execute("create table lines (name text, day date); set datestyle = 'ISO, DMY'")
    day = datetime.date(2027, 2, 1)
    for encoding, codec, name in [
        ("LATIN1", "latin1", "Müller"),
        ("LATIN9", "iso8859-15", "5 €"),
        ("WIN1250", "cp1250", "Dvořák"),
        ("WIN1252", "cp1252", "“Œuvre”"),
    ]:
        for end in ["\n", "\r\n", "\r"]:
            data = f"name;day{end}{name};01.02.27{end}".encode(codec)
            options = f"format csv, delimiter ';', header match, encoding '{encoding}'"
            assert load(connection, options, data) == [(name, day)]
        with connection.cursor().copy(f"copy lines (name) to stdout (encoding '{encoding}')") as copy:
            assert b"".join(copy) == f"{name}\n".encode(codec)
        with psycopg.connect(client_encoding=encoding) as other:
            for style in "tb":
                query = f"select name, name = '{name}' from lines where name = %{style}"
                assert other.execute(query, [name], binary=style == "b").fetchall() == [(name, True)]
    for data in [b"day,name\n", b"", b"\\.\n", b"name,day\n\\."]:
        assert load(connection, "format csv, header match", data) == "22P04"
    assert load(connection, "format csv, header", b"") == []
    assert load(connection, "encoding 'WIN1252'", b"\x81\t\\N\n") == "22P05"
    assert load(connection, "format csv, force_null (day), force_not_null (name)", b',""\n') == [("", None)]

    connection.execute("select * from lines", prepare=True)
    with psycopg.connect(autocommit=True) as other:
        other.execute("alter table lines add note text")
    try:
        connection.execute("select * from lines", prepare=True)
        raise AssertionError("its columns have changed")
    except psycopg.errors.FeatureNotSupported as error:
        # JDBC and asyncpg prepare it again if they find this.
        assert error.diag.source_function == "RevalidateCachedQuery"

    connection.execute("listen jobs")
    with psycopg.connect() as other:
        other.execute("select pg_notify('jobs', n::text) from generate_series(1, 3) n")
        sender = other.info.backend_pid
    heard = connection.notifies()
    assert [tuple(next(heard)) for _ in range(3)] == [("jobs", n, sender) for n in "123"]
    heard.close()

    # libpq hands over an error that arrives between two queries as a notice.
    told = []
    connection.add_notice_handler(lambda notice: told.append(notice.message_primary))
    with connection.transaction(), psycopg.connect(autocommit=True) as other:
        for _ in range(6):
            other.execute("select pg_notify('jobs', n || repeat('x', 7000)) from generate_series(1, 500) n")
    try:
        for _ in range(20):
            connection.execute("select 1")
        raise AssertionError("a busy listener has lost notifications, and goes on")
    except psycopg.OperationalError as error:
        assert "bytes of notifications behind" in f"{told} {error}", error
