import java.sql.*;
import java.util.*;

/** Prints what JDBC's metadata calls return. The arguments are a URL, a user and a password. */
public class Metadata {
    static void show(String call, ResultSet rows, String... columns) throws SQLException {
        List<String> values = new ArrayList<>();
        while (rows.next()) {
            for (String column : columns) {
                values.add(rows.getString(column));
            }
        }
        System.out.println(call + " " + values);
    }

    public static void main(String[] args) throws SQLException {
        try (Connection connection = DriverManager.getConnection(args[0], args[1], args[2])) {
            DatabaseMetaData meta = connection.getMetaData();
            show("catalogs", meta.getCatalogs(), "TABLE_CAT");
            show("schemas", meta.getSchemas(), "TABLE_SCHEM");
            show("tables", meta.getTables(null, "public", "req%", new String[] {"TABLE", "VIEW"}), "TABLE_NAME", "TABLE_TYPE");
            show("columns", meta.getColumns(null, null, "requests", "%s%"), "COLUMN_NAME", "TYPE_NAME", "ORDINAL_POSITION");
            show("types", meta.getTypeInfo(), "TYPE_NAME");
            show("keys", meta.getPrimaryKeys(null, "public", "requests"), "COLUMN_NAME");
            show("references", meta.getImportedKeys(null, "public", "requests"), "FK_NAME");
            show("indexes", meta.getIndexInfo(null, "public", "requests", false, false), "INDEX_NAME");
            show("functions", meta.getFunctions(null, "public", "%"), "FUNCTION_NAME");
            System.out.println("schema " + connection.getSchema());

            connection.setAutoCommit(false);
            PreparedStatement statement = connection.prepareStatement(
                    "SELECT status, row_number() OVER (ORDER BY time) AS n FROM requests WHERE status = ANY(?) AND time > ? ORDER BY n");
            statement.setFetchSize(2);
            statement.setArray(1, connection.createArrayOf("int4", new Integer[] {200, 503}));
            statement.setTimestamp(2, new Timestamp(0));
            for (int i = 0; i < 7; i++) { // The driver prepares it on the server after five runs.
                show("run " + i, statement.executeQuery(), "status", "n");
            }
            ResultSetMetaData result = statement.getMetaData();
            System.out.println("result " + result.getColumnTypeName(1) + " " + result.getColumnTypeName(2));
        }
    }
}
