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
import java.util.Set;

public class Pay {
    record Payment(int bank, long reference, long payer, long payee, long cents) {}

    // These had no effect. After class 08, a lost connection included, the outcome is unknown.
    // Sending again is safe either way, because the key lets only one attempt in.
    static final Set<String> NO_EFFECT = Set.of("40001", "40P01", "57P03");

    static PreparedStatement prepare(Connection connection, String sql, Payment payment) throws SQLException {
        PreparedStatement statement = connection.prepareStatement(sql);
        statement.setInt(1, payment.bank());
        statement.setLong(2, payment.reference());
        statement.setLong(3, payment.payer());
        statement.setLong(4, payment.payee());
        statement.setLong(5, payment.cents());
        return statement;
    }

    static String attempt(Connection connection, Payment payment) throws SQLException {
        try (var call = prepare(connection, "CALL settle(?, ?, ?, ?, ?)", payment)) {
            call.execute();
            return "settled";
        } catch (SQLException error) {
            if (!"23505".equals(error.getSQLState())) throw error;
        }
        // An earlier attempt got through, unless the key has been used for another payment.
        String same = "SELECT FROM transfers WHERE (bank, reference, payer, payee, amount) = (?, ?, ?, ?, ?)";
        try (var lookup = prepare(connection, same, payment); ResultSet booked = lookup.executeQuery()) {
            return booked.next() ? "settled" : "refused: the reference is taken";
        }
    }

    static String pay(String instances, Payment payment) throws InterruptedException {
        String url = "jdbc:postgresql://" + instances + "/" + System.getenv("PGDATABASE")
                + "?loadBalanceHosts=true&connectTimeout=2&socketTimeout=15";
        for (Instant deadline = Instant.now().plusSeconds(60); Instant.now().isBefore(deadline); ) {
            try (var connection = DriverManager.getConnection(url, System.getenv("PGUSER"), System.getenv("PGPASSWORD"))) {
                return attempt(connection, payment);
            } catch (SQLException error) {
                String state = String.valueOf(error.getSQLState());
                if (!NO_EFFECT.contains(state) && !state.startsWith("08")) return "refused: " + error.getMessage();
                System.err.println("trying again: " + error.getMessage());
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
