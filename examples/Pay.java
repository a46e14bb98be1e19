// Settles one payment exactly once, whichever instances fail meanwhile.
//
//     eval "$(conclave env)"
//     java -cp postgresql.jar examples/Pay.java HOST:PORT,HOST:PORT BANK REFERENCE PAYER PAYEE CENTS
//
// Needs the PostgreSQL JDBC driver and the schema in workload/schema.sql.

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.util.Arrays;

public class Pay {
    record Payment(int bank, long reference, long payer, long payee, long cents) {}

    // These may pass. Sending again is safe whatever has happened, because the key lets only one attempt in.
    static final String TRY_AGAIN = "08...|25006|40...|53...|55P03|57...";
    // The ledger's own rules. It applies them only to a payment that it has not booked. No other error shows that.
    static final String BROKEN_RULES = "22...|23514|P0001";

    static PreparedStatement prepare(Connection connection, String sql, Payment payment) throws SQLException {
        PreparedStatement statement = connection.prepareStatement(sql);
        statement.setInt(1, payment.bank());
        statement.setLong(2, payment.reference());
        statement.setLong(3, payment.payer());
        statement.setLong(4, payment.payee());
        statement.setLong(5, payment.cents());
        return statement;
    }

    static boolean finds(Connection connection, String sql, Payment payment) throws SQLException {
        try (var lookup = prepare(connection, sql, payment); ResultSet rows = lookup.executeQuery()) {
            return rows.next();
        }
    }

    static boolean isBooked(Connection connection, Payment payment) throws SQLException {
        try {
            return finds(connection, "SELECT FROM transfers WHERE (bank, reference, payer, payee, amount) = (?, ?, ?, ?, ?)", payment);
        } catch (SQLException error) {
            if (!"42501".equals(error.getSQLState())) throw error;
        }
        // A bank's role has a function for this (docs/security.md).
        return finds(connection, "SELECT WHERE is_booked(?, ?, ?, ?, ?)", payment);
    }

    static String attempt(Connection connection, Payment payment) throws SQLException {
        try (var call = prepare(connection, "CALL settle(?, ?, ?, ?, ?)", payment)) {
            call.execute();
            return "settled";
        } catch (SQLException error) {
            if (!"23505".equals(error.getSQLState())) throw error;
        }
        // An earlier attempt got through, unless the key has been used for another payment.
        return isBooked(connection, payment) ? "settled" : "refused: the reference is taken";
    }

    static String pay(String instances, Payment payment) throws InterruptedException {
        String url = "jdbc:postgresql://" + instances + "/" + System.getenv("PGDATABASE")
                + "?loadBalanceHosts=true&connectTimeout=2&socketTimeout=15";
        boolean isInDoubt = false;
        for (Instant deadline = Instant.now().plusSeconds(60); Instant.now().isBefore(deadline); ) {
            boolean isSent = false;
            try (var connection = DriverManager.getConnection(url, System.getenv("PGUSER"), System.getenv("PGPASSWORD"))) {
                isSent = true;
                return attempt(connection, payment);
            } catch (SQLException error) {
                String state = String.valueOf(error.getSQLState());
                // An attempt with an unknown outcome may take effect even after a later one has been refused.
                isInDoubt |= isSent && state.startsWith("08");
                if (state.matches(BROKEN_RULES) && isSent && !isInDoubt) return "refused: " + error.getMessage();
                System.err.println(error.getMessage());
                if (!state.matches(TRY_AGAIN)) break;
                Thread.sleep(50 + (long) (200 * Math.random()));
            }
        }
        return "unknown: send it again later, with the same reference";
    }

    public static void main(String[] arguments) throws InterruptedException {
        long[] numbers = Arrays.stream(arguments, 1, 6).mapToLong(Long::parseLong).toArray();
        System.out.println(pay(arguments[0], new Payment(Math.toIntExact(numbers[0]), numbers[1], numbers[2], numbers[3], numbers[4])));
    }
}
