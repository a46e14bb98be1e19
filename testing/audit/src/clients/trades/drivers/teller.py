"""Books one ticket for each line of its input through psycopg, and prints what an application would conclude.

mod.rs describes the work and the verdicts.
"""

import logging
import sys

import psycopg

BOOK = "INSERT INTO audit_bookings VALUES (%s, %s)"


def book(connection: psycopg.Connection, ticket: int) -> None:
    """Does all but commit."""
    connection.execute(BOOK, (ticket, 1))
    with connection.cursor("tills") as tills:
        tills.itersize = 3
        cash = [row[0] for row in tills.execute("SELECT cash FROM audit_tills ORDER BY id")]
    if len(cash) != 8 or sum(cash) != 0:
        raise ValueError(f"the tills have {cash}")
    for step in (1, 2):
        try:
            with connection.transaction():
                connection.execute("CALL audit_move_cash(%s)", (ticket,))
                connection.execute(BOOK, (ticket, step))
        except psycopg.errors.UniqueViolation:
            pass
        except (psycopg.errors.SerializationFailure, psycopg.errors.CannotConnectNow):
            # An application skips a payment that fails, and commits the others.
            return


def main() -> None:
    logging.getLogger("psycopg").setLevel(logging.ERROR)
    connection = None
    for line in sys.stdin:
        verdict = "absent"
        try:
            connection = connection or psycopg.connect(prepare_threshold=0)
            verdict = "abandoned"
            book(connection, int(line))
            verdict = "unknown"
            connection.commit()
            verdict = "committed"
        except psycopg.Error as error:
            if error.sqlstate and not error.sqlstate.startswith("08"):
                verdict = f"refused {error.sqlstate} {error.diag.message_primary}"
        except ValueError as error:
            verdict = str(error)
        if connection and verdict != "committed":
            connection.close()
            connection = None
        print(verdict, flush=True)


main()
