import java.sql.*;
import java.util.*;

/** The same as teller.py, through JDBC, which sets a savepoint before each statement by itself. */
class Teller {
    static void run(Connection connection, String sql, long ticket) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            statement.setLong(1, ticket);
            statement.execute();
        }
    }

    /** Does all but commit. */
    static void book(Connection connection, long ticket) throws SQLException {
        run(connection, "INSERT INTO audit_bookings VALUES (?, 1)", ticket);
        List<Long> cash = new ArrayList<>();
        try (PreparedStatement tills = connection.prepareStatement("SELECT cash FROM audit_tills ORDER BY id")) {
            tills.setFetchSize(3);
            for (ResultSet rows = tills.executeQuery(); rows.next();) cash.add(rows.getLong(1));
        }
        if (cash.size() != 8 || cash.stream().mapToLong(it -> it).sum() != 0) {
            throw new IllegalStateException("the tills have " + cash);
        }
        for (int step = 1; step <= 2; step++) {
            try {
                run(connection, "INSERT INTO audit_bookings VALUES (?, " + step + ")", ticket);
                run(connection, "CALL audit_move_cash(?)", ticket);
            } catch (SQLException error) {
                if (List.of("40001", "57P03").contains(error.getSQLState())) return;
                if (!"23505".equals(error.getSQLState())) throw error;
            }
        }
    }

    static Connection connect() throws SQLException {
        Map<String, String> all = System.getenv();
        String url = "jdbc:postgresql://%s:%s/%s?autosave=always&prepareThreshold=1"
            .formatted(all.get("PGHOST"), all.get("PGPORT"), all.get("PGDATABASE"));
        Connection connection = DriverManager.getConnection(url, all.get("PGUSER"), all.get("PGPASSWORD"));
        connection.setAutoCommit(false);
        return connection;
    }

    public static void main(String[] arguments) throws SQLException {
        Connection connection = null;
        for (Scanner input = new Scanner(System.in); input.hasNextLine();) {
            long ticket = Long.parseLong(input.nextLine());
            String verdict = "absent";
            try {
                if (connection == null) connection = connect();
                verdict = "abandoned";
                book(connection, ticket);
                verdict = "unknown";
                connection.commit();
                verdict = "committed";
            } catch (SQLException error) {
                if (connection != null && !error.getSQLState().startsWith("08")) {
                    verdict = "refused " + error.getSQLState() + " " + error.getMessage().replace('\n', ' ');
                }
            } catch (IllegalStateException error) {
                verdict = error.getMessage();
            }
            if (connection != null && !verdict.equals("committed")) {
                connection.close();
                connection = null;
            }
            System.out.println(verdict);
        }
    }
}
