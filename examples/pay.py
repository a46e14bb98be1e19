"""Settles one payment exactly once, whichever instances fail meanwhile.

    eval "$(conclave env)"
    python3 examples/pay.py HOST:PORT,HOST:PORT BANK REFERENCE PAYER PAYEE CENTS

Needs psycopg 3 and the schema in workload/schema.sql.
"""

import contextlib
import os
import random
import socket
import sys
import threading
import time

import psycopg

# These may pass. Sending again is safe whatever has happened, because the key lets only one attempt in.
TRY_AGAIN = ("08", "25006", "40", "53", "55P03", "57")
# The ledger's own rules. It applies them only to a payment that it has not booked. No other error shows that.
BROKEN_RULES = ("22", "23514", "P0001")


@contextlib.contextmanager
def time_limit(connection, seconds):
    """A paused instance, or a machine without power, neither answers nor hangs up. psycopg would wait for ever."""
    with socket.socket(fileno=os.dup(connection.fileno())) as link:
        timer = threading.Timer(seconds, link.shutdown, [socket.SHUT_RDWR])
        timer.start()
        try:
            yield
        finally:
            timer.cancel()


def is_booked(connection, payment):
    same = "SELECT FROM transfers WHERE (bank, reference, payer, payee, amount) = (%s, %s, %s, %s, %s)"
    try:
        return connection.execute(same, payment).rowcount > 0
    except psycopg.errors.InsufficientPrivilege:
        # A bank's role has a function for this (docs/security.md).
        return connection.execute("SELECT WHERE is_booked(%s, %s, %s, %s, %s)", payment).rowcount > 0


def attempt(connection, payment):
    try:
        connection.execute("CALL settle(%s, %s, %s, %s, %s)", payment)
        return "settled"
    except psycopg.errors.UniqueViolation:
        # An earlier attempt got through, unless the key has been used for another payment.
        return "settled" if is_booked(connection, payment) else "refused: the reference is taken"


def pay(instances, payment, patience_seconds=60):
    deadline, is_in_doubt = time.monotonic() + patience_seconds, False
    while time.monotonic() < deadline:
        # In a new order each time, or an instance that is cut off would be asked for ever.
        hosts, is_sent = ",".join(random.sample(instances, len(instances))), False
        try:
            with psycopg.connect(f"postgresql://{hosts}", autocommit=True, connect_timeout=2) as connection:
                is_sent = True
                with time_limit(connection, seconds=15):
                    return attempt(connection, payment)
        except psycopg.Error as error:
            state = error.sqlstate or "08006"  # The connection has failed.
            # An attempt with an unknown outcome may take effect even after a later one has been refused.
            is_in_doubt |= is_sent and state.startswith("08")
            if state.startswith(BROKEN_RULES) and is_sent and not is_in_doubt:
                return f"refused: {error.diag.message_primary}"
            print(error, file=sys.stderr)
            if not state.startswith(TRY_AGAIN):
                break
            time.sleep(random.uniform(0.05, 0.25))
    return "unknown: send it again later, with the same reference"


if __name__ == "__main__":
    print(pay(sys.argv[1].split(","), tuple(map(int, sys.argv[2:7]))))
