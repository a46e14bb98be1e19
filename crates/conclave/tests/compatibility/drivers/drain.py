"""Pays through psycopg and asyncpg until the instance drains, and prints how many rows were acknowledged.

It fails unless every client is told 57P01.
"""

import asyncio

import asyncpg
import psycopg

CLIENTS_OF_A_KIND = 4


def through_psycopg(client: int, batch: int) -> int:
    paid = 0
    connection = psycopg.connect(autocommit=True)
    try:
        while True:
            if batch == 1:
                connection.execute("INSERT INTO paid VALUES (%s)", (client,))
            else:
                connection.cursor().executemany("INSERT INTO paid VALUES (%s)", [(client,)] * batch)
            paid += batch
    except psycopg.errors.AdminShutdown:
        return paid


async def through_asyncpg(client: int, batch: int) -> int:
    paid = 0
    connection = await asyncpg.connect()
    try:
        while True:
            await connection.executemany("INSERT INTO paid VALUES ($1)", [(client,)] * batch)
            paid += batch
    except asyncpg.AdminShutdownError:
        return paid


async def main() -> None:
    clients = []
    for number in range(CLIENTS_OF_A_KIND):
        batch = 50 if number else 1
        clients += [asyncio.to_thread(through_psycopg, number, batch), through_asyncpg(-1 - number, batch)]
    print(sum(await asyncio.gather(*clients)))


asyncio.run(main())
