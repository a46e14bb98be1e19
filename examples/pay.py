"""Settles one payment exactly once, whichever instances fail meanwhile.

    eval "$(conclave env)"
    python3 examples/pay.py HOST:PORT,HOST:PORT BANK REFERENCE PAYER PAYEE CENTS

Needs psycopg 3 and the schema in workload/schema.sql.
"""

import random
import sys
import time

import psycopg

# The first three had no effect. After the last the outcome is unknown, as it is when the
# connection is lost. Sending again is safe either way, because the key lets only one attempt in.
TRY_AGAIN = {"40001", "40P01", "57P03", "08007"}


def attempt(connection, payment):
    try:
        connection.execute("CALL settle(%s, %s, %s, %s, %s)", payment)
        return "settled"
    except psycopg.errors.UniqueViolation:
        # An earlier attempt got through, unless the key has been used for another payment.
        booked = connection.execute(
            "SELECT payer, payee, amount FROM transfers WHERE bank = %s AND reference = %s", payment[:2]
        ).fetchone()
        return "settled" if booked == payment[2:] else "refused: the reference is taken"


def pay(instances, payment, patience_seconds=60):
    deadline = time.monotonic() + patience_seconds
    while time.monotonic() < deadline:
        # In a new order each time, or an instance that is cut off would be asked for ever.
        hosts = ",".join(random.sample(instances, len(instances)))
        try:
            with psycopg.connect(f"postgresql://{hosts}", autocommit=True, connect_timeout=2) as connection:
                return attempt(connection, payment)
        except psycopg.Error as error:
            if error.sqlstate is not None and error.sqlstate not in TRY_AGAIN:
                return f"refused: {error.diag.message_primary}"
            print(f"trying again: {error}", file=sys.stderr)
            time.sleep(random.uniform(0.05, 0.25))
    return "unknown: send it again later, with the same reference"


if __name__ == "__main__":
    print(pay(sys.argv[1].split(","), tuple(map(int, sys.argv[2:7]))))
