import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import java.sql.SQLException;

/** Pays through a pool until its input ends, and prints the key and the seconds of each payment. */
public class Pool {
    static volatile boolean isStopped;

    public static void main(String[] arguments) throws Exception {
        var config = new HikariConfig(arguments[0]);
        config.setUsername(System.getenv("PGUSER"));
        config.setPassword(System.getenv("PGPASSWORD"));
        config.addDataSourceProperty("ApplicationName", "hikari");
        var pool = new HikariDataSource(config);
        for (int number = 0; number < pool.getMaximumPoolSize(); number++) {
            int bank = 1000 + number;
            new Thread(() -> payAll(pool, bank)).start();
        }
        System.in.read();
        isStopped = true;
    }

    static void payAll(HikariDataSource pool, int bank) {
        for (long reference = 0; !isStopped; reference++) {
            long began = System.nanoTime();
            while (!pay(pool, bank, reference)) {
                java.util.concurrent.locks.LockSupport.parkNanos(20_000_000);
            }
            System.out.println(bank + " " + reference + " " + (System.nanoTime() - began) / 1e9);
            java.util.concurrent.locks.LockSupport.parkNanos(20_000_000);
        }
    }

    static boolean pay(HikariDataSource pool, int bank, long reference) {
        try (var connection = pool.getConnection(); var call = connection.prepareStatement("CALL settle(?, ?, ?, ?, 1)")) {
            call.setInt(1, bank);
            call.setLong(2, reference);
            call.setLong(3, 1 + reference % 5);
            call.setLong(4, 6 + (bank + reference) % 95);
            call.execute();
            return true;
        } catch (SQLException error) {
            // An earlier try may have committed.
            return "23505".equals(error.getSQLState());
        }
    }
}
