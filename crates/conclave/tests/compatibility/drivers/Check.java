// The JDBC driver: batches, the switch to binary at the fifth run, fetch sizes, keys and savepoints.

import java.math.BigDecimal;
import java.sql.*;
import java.time.OffsetDateTime;

public class Check {
    public static void main(String[] arguments) throws SQLException {
        var environment = System.getenv();
        String url = "jdbc:postgresql://" + arguments[0] + "/" + environment.get("PGDATABASE");
        try (Connection connection = DriverManager.getConnection(url, environment.get("PGUSER"), environment.get("PGPASSWORD"))) {
            connection.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
            assert connection.getTransactionIsolation() == Connection.TRANSACTION_SERIALIZABLE && connection.isValid(30);
            connection.createStatement().execute("create table rows (id bigserial primary key, n numeric(12,2), s varchar(20) unique, at timestamptz, d date)");
            connection.setAutoCommit(false);

            var at = OffsetDateTime.parse("2027-01-04T09:00:00.000001Z");
            var insert = connection.prepareStatement("insert into rows (n, s, at, d) values (?, ?, ?, ?)", new String[] {"id"});
            for (int row = 1; row <= 2000; row++) {
                insert.setBigDecimal(1, BigDecimal.valueOf(row, 2));
                insert.setString(2, "row " + row);
                insert.setObject(3, at);
                insert.setDate(4, Date.valueOf("2027-01-04"));
                insert.addBatch();
            }
            assert insert.executeBatch().length == 2000 && insert.getGeneratedKeys().next();
            connection.commit();

            var listed = connection.prepareStatement("select count(*) from rows where id = any(?)");
            for (int run = 0; run < 7; run++) {
                listed.setArray(1, connection.createArrayOf("bigint", new Long[] {5L, null, 7L, -1L}));
                ResultSet count = listed.executeQuery();
                assert count.next() && count.getInt(1) == 2;
            }

            Savepoint savepoint = connection.setSavepoint();
            try {
                insert.executeUpdate();
                assert false : "a duplicate was accepted";
            } catch (SQLException error) {
                assert error.getSQLState().equals("23505") : error;
                connection.rollback(savepoint);
            }

            var select = connection.prepareStatement("select n, at, d from rows where n >= ? and at <= ? order by n");
            select.setFetchSize(300);
            for (int run = 0; run < 7; run++) {
                select.setInt(1, 0);
                select.setTimestamp(2, Timestamp.from(at.toInstant()));
                ResultSet rows = select.executeQuery();
                assert rows.getMetaData().getScale(1) == 2;
                int count = 0;
                while (rows.next()) {
                    assert rows.getBigDecimal(1).equals(BigDecimal.valueOf(++count, 2));
                    assert rows.getObject(2, OffsetDateTime.class).isEqual(at) && rows.getDate(3).toString().equals("2027-01-04");
                }
                assert count == 2000;
            }
            connection.commit();

            connection.setAutoCommit(true);
            var updatable = connection.createStatement(ResultSet.TYPE_FORWARD_ONLY, ResultSet.CONCUR_UPDATABLE)
                    .executeQuery("select id, s, n + 1 from rows where id = 1");
            var columns = updatable.getMetaData();
            assert columns.getTableName(1).equals("rows") && columns.getTableName(3).isEmpty();
            assert columns.isAutoIncrement(1) && !columns.isAutoIncrement(2);
            assert columns.isNullable(1) == ResultSetMetaData.columnNoNulls && updatable.next();
            updatable.updateString("s", "changed");
            updatable.updateRow();
            assert connection.createStatement().executeQuery("select from rows where id = 1 and s = 'changed'").next();

            connection.createStatement().execute("create function twice(n int) returns int language sql as 'select 2 * n'");
            var call = connection.prepareCall("{? = call twice(?)}");
            call.registerOutParameter(1, Types.INTEGER);
            call.setInt(2, 21);
            call.execute();
            assert call.getInt(1) == 42;

            connection.createStatement().execute("create table paid (id int primary key, at time);"
                    + "create procedure pay(inout id int) language plpgsql as 'begin insert into paid values (id); commit; end'");
            var limited = connection.prepareStatement("call pay(1)");
            limited.setMaxRows(10);
            assert limited.executeQuery().next();

            try (Connection saving = DriverManager.getConnection(url + "?autosave=always", environment.get("PGUSER"), environment.get("PGPASSWORD"))) {
                saving.setAutoCommit(false);
                saving.createStatement().execute("select at from paid where id = 1");
                var payment = saving.prepareStatement("insert into paid values (2, ?)");
                payment.setTime(1, Time.valueOf("16:30:00"));
                payment.execute();
                connection.createStatement().execute("update paid set at = '09:00' where id = 1");
                boolean hasCommitted = true;
                try { saving.createStatement().execute("insert into paid values (3)"); } catch (SQLException skipped) {}
                try { saving.commit(); } catch (SQLException error) { hasCommitted = false; }
                assert hasCommitted == connection.createStatement().executeQuery("select from paid where id = 2").next();
            }
        }
    }
}
