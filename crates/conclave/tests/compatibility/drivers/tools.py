"""Frameworks that read the catalog and migrate it, run against the objects of bank.sql."""

import asyncio
import datetime
import io
import os
import select
import sys


def check_sqlalchemy():
    import sqlalchemy as sa
    from alembic.autogenerate import compare_metadata
    from alembic.migration import MigrationContext
    from alembic.operations import Operations

    engine = sa.create_engine("postgresql+psycopg://")
    found = sa.MetaData()
    found.reflect(engine, views=True)
    accounts, entries = found.tables["ledger.accounts"], found.tables["entries"]
    assert accounts.c.state.type.enums == ["open", "frozen", "closed"]
    assert accounts.c.id.identity.start == 100 and accounts.c.code.comment == "shown to customers"
    assert {index.name for index in accounts.indexes} == {"accounts_email", "accounts_open"}
    [key] = entries.foreign_key_constraints
    assert (key.referred_table, key.ondelete, key.initially) == (accounts, "CASCADE", "DEFERRED")
    assert "sum" in sa.inspect(engine).get_view_definition("totals")

    wanted = sa.MetaData()
    cards = sa.Table(
        "cards",
        wanted,
        sa.Column("id", sa.BigInteger, primary_key=True),
        sa.Column("kind", sa.Enum("debit", "credit", name="card_kind"), index=True),
        sa.Column("limits", sa.ARRAY(sa.Numeric(10, 2)), comment="daily, monthly"),
        sa.Column("details", sa.JSON),
    )
    with engine.begin() as connection:
        is_ours = lambda name, kind, _: kind != "table" or name == "cards"
        context = MigrationContext.configure(connection, opts={"include_name": is_ours})
        wanted.create_all(connection)
        assert compare_metadata(context, wanted) == []
        rows = [{"kind": "debit", "limits": [1, 2], "details": {"a": n}} for n in range(3)]
        assert connection.scalars(cards.insert().returning(cards.c.id), rows).all() == [1, 2, 3]
        assert connection.scalar(sa.select(cards.c.id).where(cards.c.details["a"].as_integer() == 1)) == 2
        migrate = Operations(context)
        migrate.add_column("cards", sa.Column("pin", sa.Integer, server_default="0"))
        migrate.alter_column("cards", "pin", type_=sa.BigInteger, nullable=False)
        assert [change[0] for change in compare_metadata(context, wanted)] == ["remove_column"]
        streamed = connection.execution_options(stream_results=True, max_row_buffer=2)
        assert len(streamed.execute(cards.select()).all()) == 3
    wanted.drop_all(engine)


def check_asyncpg():
    import asyncpg

    async def check():
        async with asyncpg.create_pool(min_size=1, max_size=2) as pool:
            row = await pool.fetchrow("select * from ledger.accounts where id = any($1) order by id", [100, 7])
            assert (row["state"], row["tags"]) == ("open", ["a", "b c", None])
            assert tuple(await pool.fetchval("select note from entries where id = 1")) == (1, "x y")
            assert await pool.fetchval("select $1::ledger.mood[]", ["closed"]) == ["closed"]
            async with pool.acquire() as connection, connection.transaction():
                await connection.execute("create table copied (n int, at date); select pg_advisory_lock(1)")
                await connection.copy_records_to_table("copied", records=[(1, datetime.date.min), (2, None)])
                assert [row["n"] async for row in connection.cursor("select n from copied order by n")] == [1, 2]

    asyncio.run(check())


def check_django():
    import django
    from django.conf import settings
    from django.core.management import call_command

    settings.configure(
        DATABASES={"default": {"ENGINE": "django.db.backends.postgresql", "NAME": os.environ["PGDATABASE"]}},
        INSTALLED_APPS=[f"django.contrib.{name}" for name in ["contenttypes", "auth", "sessions", "sites"]],
        USE_TZ=True,
    )
    django.setup()
    from django.contrib.auth.models import Group, User
    from django.db import transaction
    from django.db.models import Count

    call_command("migrate", verbosity=0)
    users = User.objects.bulk_create([User(username=f"user{n}") for n in range(5)])
    with transaction.atomic():
        Group.objects.get_or_create(name="tellers")[0].user_set.add(*users[:2])
        User.objects.select_for_update().filter(username__iexact="USER4").update(is_staff=True)
    assert Group.objects.annotate(size=Count("user")).get().size == 2
    assert [user.is_staff for user in User.objects.order_by("id").iterator(2)] == [False] * 4 + [True]
    assert User.objects.filter(username__endswith="0", date_joined__year__gt=2000).delete()[0] == 2
    models = io.StringIO()
    call_command("inspectdb", stdout=models)
    assert "class AuthUserGroups" in models.getvalue() and "Unable" not in models.getvalue(), models.getvalue()
    call_command("flush", interactive=False)
    call_command("migrate", "contenttypes", "zero", verbosity=0)


def check_completion():
    """psql asks the catalog when Tab is pressed at a terminal."""
    import pty

    child, terminal = pty.fork()
    if child == 0:
        os.execvpe("psql", ["psql", "-X"], {**os.environ, "TERM": "dumb", "PSQL_HISTORY": os.devnull})
    for typed, completed in [
        ("", "=#"),
        ("select * from ent\t", "entries"),
        (" where amo\t", "amount"),
        ("\x15drop table ledger.acc\t", "ledger.accounts"),
        ("\x15call free\t", "freeze_account"),
        ("\x15alter type ledger.mood rename value 'fr\t", "frozen"),
    ]:
        os.write(terminal, typed.encode())
        shown = ""
        while completed not in shown:
            assert select.select([terminal], [], [], 60)[0], (typed, shown)
            shown += os.read(terminal, 4096).decode().replace("\a", "")


globals()[f"check_{sys.argv[1]}"]()
