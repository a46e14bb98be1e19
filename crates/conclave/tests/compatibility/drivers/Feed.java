import io.debezium.engine.DebeziumEngine;
import io.debezium.engine.format.Json;
import java.util.Properties;

/** Prints each event that Debezium reads from the server of the PG* variables. args[0] is its file of offsets, and any others are properties. */
public class Feed {
    public static void main(String[] args) {
        var properties = new Properties();
        properties.put("name", "feed");
        properties.put("topic.prefix", "ledger");
        properties.put("connector.class", "io.debezium.connector.postgresql.PostgresConnector");
        properties.put("plugin.name", "pgoutput");
        properties.put("offset.storage.file.filename", args[0]);
        properties.put("offset.flush.interval.ms", "0");
        properties.put("converter.schemas.enable", "false");
        properties.put("tombstones.on.delete", "false");
        properties.put("database.hostname", System.getenv("PGHOST"));
        properties.put("database.port", System.getenv("PGPORT"));
        properties.put("database.user", System.getenv("PGUSER"));
        properties.put("database.password", System.getenv("PGPASSWORD"));
        properties.put("database.dbname", System.getenv("PGDATABASE"));
        for (int next = 1; next < args.length; next += 2) {
            properties.put(args[next], args[next + 1]);
        }
        DebeziumEngine.create(Json.class)
            .using(properties)
            .using((succeeded, message, error) -> {
                new Exception(message, error).printStackTrace();
                System.exit(1);
            })
            .notifying(event -> System.out.println(event.value()))
            .build()
            .run();
    }
}
