import java.sql.*;
import java.util.*;

/** Prints what DatabaseMetaData says of the objects of bank.sql. */
public class Metadata {
    static void print(ResultSet rows, String... columns) throws SQLException {
        while (rows.next()) {
            var values = new ArrayList<String>();
            for (String column : columns) values.add(rows.getString(column));
            System.out.println(String.join("|", values));
        }
    }

    public static void main(String[] arguments) throws SQLException {
        var env = System.getenv();
        var url = "jdbc:postgresql://" + env.get("PGHOST") + ":" + env.get("PGPORT") + "/" + env.get("PGDATABASE");
        try (var connection = DriverManager.getConnection(url, env.get("PGUSER"), env.get("PGPASSWORD"))) {
            var it = connection.getMetaData();
            print(it.getSchemas(), "TABLE_SCHEM");
            print(it.getTables(null, "public", "%", new String[] {"TABLE", "VIEW"}), "TABLE_NAME", "TABLE_TYPE", "REMARKS");
            print(it.getColumns(null, "ledger", "accounts", "%"), "COLUMN_NAME", "DATA_TYPE", "COLUMN_SIZE", "IS_AUTOINCREMENT");
            print(it.getPrimaryKeys(null, "public", "entries"), "COLUMN_NAME", "PK_NAME");
            print(it.getImportedKeys(null, "public", "entries"), "PKTABLE_NAME", "FKCOLUMN_NAME", "DELETE_RULE", "DEFERRABILITY");
            print(it.getIndexInfo(null, "ledger", "accounts", false, false), "INDEX_NAME", "NON_UNIQUE", "ASC_OR_DESC");
            print(it.getProcedureColumns(null, "public", "freeze%", "%"), "COLUMN_NAME", "COLUMN_TYPE", "TYPE_NAME");
            print(it.getFunctions(null, "public", "%"), "FUNCTION_NAME", "FUNCTION_TYPE");
            print(it.getUDTs(null, "public", "pair", null), "TYPE_NAME", "DATA_TYPE");
            print(it.getBestRowIdentifier(null, "public", "entries", 0, false), "COLUMN_NAME");
            print(it.getTablePrivileges(null, "public", "entries"), "PRIVILEGE");
            System.out.println(it.getTypeInfo().next());
        }
    }
}
