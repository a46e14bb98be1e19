"""Choosing a host for psycopg, with pg_service.conf; see docs/connecting.md. Other users of libpq can do the same.

libpq's own list is tried in order, and remembers nothing: each new connection would wait for a silent host again.
"""

import random
import time
from typing import Any

import psycopg

HOSTS = ["db1", "db2", "db3"]
ANY, HUB_OR_ANY = [5433], [6333, 5433]
SILENCE_SECONDS, SHUNNED_SECONDS = 0.9, 5

shunned_until: dict[str, float] = {}


def shun(host: str) -> None:
    """Call this when a connection to it has been lost."""
    shunned_until[host] = time.monotonic() + SHUNNED_SECONDS


def connect(ports: list[int] = ANY, **options: Any) -> psycopg.Connection[tuple[Any, ...]]:
    untried = [(host, port) for port in ports for host in random.sample(HOSTS, len(HOSTS))]
    while True:
        began = time.monotonic()
        host, port = next((it for it in untried if shunned_until.get(it[0], 0) < began), untried[0])
        untried.remove((host, port))
        try:
            return psycopg.connect("service=conclave", host=host, port=port, **options)
        except psycopg.OperationalError:
            if time.monotonic() - began > SILENCE_SECONDS:
                shun(host)
            if not untried:
                raise
