// Usage: java JdbcClient.java MODE URL... ; test_jdbc.py describes the modes.

import bitronix.tm.BitronixTransactionManager;
import bitronix.tm.TransactionManagerServices;
import bitronix.tm.resource.jdbc.PoolingDataSource;
import java.math.BigDecimal;
import java.sql.*;
import java.time.OffsetDateTime;
import java.util.*;
import javax.transaction.Status;

public class JdbcClient {
  static final int HALT_EXIT_CODE = 42;

  public static void main(String[] arguments) throws Exception {
    if (arguments[0].equals("queries")) {
      runQueries(arguments[1]);
    } else {
      runTransactionManager(arguments[0], arguments[1], arguments[2]);
    }
  }

  static void checkEqual(Object actual, Object expected) {
    if (!Objects.equals(actual, expected)) {
      throw new AssertionError("actual=" + actual + ", expected=" + expected);
    }
  }

  static List<String> readColumn(ResultSet rows, String columnName) throws SQLException {
    List<String> values = new ArrayList<>();
    while (rows.next()) values.add(rows.getString(columnName));
    return values;
  }

  // The driver recognizes the error by its routine field, and prepares the statement again.
  static void checkStatementSurvivesNewColumn(String url) throws SQLException {
    try (Connection connection = DriverManager.getConnection(url)) {
      connection.createStatement().execute("CREATE TABLE fees ()");
      PreparedStatement select = connection.prepareStatement("SELECT *, 1 FROM fees");
      for (int execution = 0; execution < 7; ++execution) select.executeQuery();
      connection.createStatement().execute("ALTER TABLE fees ADD memo text");
      checkEqual(select.executeQuery().getMetaData().getColumnCount(), 2);
    }
  }

  static void checkCallEscapes(String url) throws SQLException {
    try (Connection connection = DriverManager.getConnection(url + "&escapeSyntaxCallMode=callIfNoReturn")) {
      connection.setAutoCommit(false);
      connection.createStatement().execute(
          "CREATE FUNCTION add_fee(amount numeric) RETURNS numeric LANGUAGE sql AS 'SELECT amount + 1';"
              + "CREATE PROCEDURE halve(OUT half bigint, amount bigint) LANGUAGE sql AS 'SELECT amount / 2';"
              + "CREATE FUNCTION open_report() RETURNS refcursor LANGUAGE plpgsql AS "
              + "'DECLARE report refcursor; BEGIN OPEN report FOR SELECT 7 AS total; RETURN report; END'");
      java.sql.CallableStatement call = connection.prepareCall("{? = call add_fee(?)}");
      call.registerOutParameter(1, java.sql.Types.NUMERIC);
      for (int amount = 0; amount < 7; ++amount) {  // The sixth call is prepared on the server.
        call.setInt(2, amount);
        call.execute();
        checkEqual(call.getBigDecimal(1).intValue(), amount + 1);
      }
      call = connection.prepareCall("{call halve(?, ?)}");
      call.registerOutParameter(1, java.sql.Types.BIGINT);
      call.setLong(2, 8);
      call.execute();
      checkEqual(call.getLong(1), 4L);
      call = connection.prepareCall("{? = call open_report()}");
      call.registerOutParameter(1, java.sql.Types.REF_CURSOR);
      call.execute();
      checkEqual(readColumn((ResultSet) call.getObject(1), "total"), List.of("7"));
      call = connection.prepareCall("{? = call upper(?)}");
      call.registerOutParameter(1, java.sql.Types.VARCHAR);
      call.setString(2, "eur");
      call.execute();
      checkEqual(call.getString(1), "EUR");
      connection.rollback();
    }
  }

  static void runQueries(String url) throws Exception {
    checkCallEscapes(url);
    try (Connection connection = DriverManager.getConnection(url)) {
      connection.createStatement().execute(
          "CREATE TABLE payments (id serial PRIMARY KEY, reference uuid UNIQUE, "
              + "amount numeric(12, 2), paid_at timestamptz)");
      connection.setAutoCommit(false);
      connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      OffsetDateTime time = OffsetDateTime.parse("2024-02-29T12:00:00.000001Z");
      PreparedStatement insert = connection.prepareStatement(
          "INSERT INTO payments (reference, amount, paid_at) VALUES (?, ?, ?)", new String[] {"id"});
      for (int i = 1; i <= 500; ++i) {
        insert.setObject(1, new UUID(0, i));
        insert.setBigDecimal(2, BigDecimal.valueOf(i, 2));
        insert.setObject(3, time);
        insert.addBatch();
      }
      insert.executeBatch();
      checkEqual(readColumn(insert.getGeneratedKeys(), "id").size(), 500);

      Savepoint savepoint = connection.setSavepoint();
      try {
        insert.executeUpdate();
        throw new AssertionError("a duplicate reference was accepted");
      } catch (SQLException error) {
        checkEqual(error.getSQLState(), "23505");
      }
      connection.rollback(savepoint);
      connection.commit();

      // The driver changes to a named statement and binary results at the fifth execution.
      PreparedStatement select =
          connection.prepareStatement("SELECT * FROM payments WHERE id <> ALL(?) ORDER BY id");
      select.setFetchSize(64);
      for (int execution = 0; execution < 7; ++execution) {
        select.setArray(1, connection.createArrayOf("int4", new Integer[] {500}));
        ResultSet rows = select.executeQuery();
        int rowCount = 0;
        while (rows.next()) {
          checkEqual(rows.getBigDecimal("amount"), BigDecimal.valueOf(++rowCount, 2));
          checkEqual(rows.getObject("reference"), new UUID(0, rowCount));
          checkEqual(rows.getObject("paid_at", OffsetDateTime.class), time);
        }
        checkEqual(rowCount, 499);
      }
      checkEqual(select.getMetaData().isAutoIncrement(1), true);
      checkStatementSurvivesNewColumn(url);

      DatabaseMetaData metadata = connection.getMetaData();
      checkEqual(readColumn(metadata.getTables(null, "public", "pay%", new String[] {"TABLE"}),
                     "TABLE_NAME"), List.of("payments"));
      checkEqual(readColumn(metadata.getColumns(null, "public", "payments", "%"), "TYPE_NAME"),
          List.of("serial", "uuid", "numeric", "timestamptz"));
      checkEqual(readColumn(metadata.getPrimaryKeys(null, "public", "payments"), "COLUMN_NAME"),
          List.of("id"));
      checkEqual(readColumn(metadata.getIndexInfo(null, "public", "payments", false, true),
                     "COLUMN_NAME"), List.of("id", "reference"));
      connection.createStatement().execute("CREATE TABLE refunds (payment int REFERENCES payments)");
      checkEqual(readColumn(metadata.getImportedKeys(null, "public", "refunds"), "PKTABLE_NAME"),
          List.of("payments"));
      checkEqual(readColumn(metadata.getSchemas(null, "public"), "TABLE_SCHEM"), List.of("public"));
      checkEqual(readColumn(metadata.getTypeInfo(), "TYPE_NAME").contains("numeric"), true);
      checkEqual(metadata.getSQLKeywords().contains("abort,"), true);
      checkEqual(connection.isValid(30), true);
    }
  }

  static PoolingDataSource openDataSource(String name, String url) {
    PoolingDataSource source = new PoolingDataSource();
    source.setClassName("org.postgresql.xa.PGXADataSource");
    source.setUniqueName(name);
    source.setMaxPoolSize(2);
    source.getDriverProperties().setProperty("url", url);
    source.init();
    return source;
  }

  static void runTransactionManager(String mode, String walletUrl, String merchantUrl)
      throws Exception {
    TransactionManagerServices.getConfiguration().setServerId("test").setDisableJmx(true);
    PoolingDataSource wallets = openDataSource("wallets", walletUrl);
    PoolingDataSource merchants = openDataSource("merchants", merchantUrl);
    // The manager recovers the branches of earlier runs as it starts.
    BitronixTransactionManager manager = TransactionManagerServices.getTransactionManager();
    manager.begin();
    // The manager calls the listener after it has logged the status.
    int haltStatus = Map.of("halt_before_decision", Status.STATUS_PREPARED, "halt_after_decision",
        Status.STATUS_COMMITTING).getOrDefault(mode, -1);
    manager.getCurrentTransaction().addTransactionStatusChangeListener((oldStatus, newStatus) -> {
      if (newStatus == haltStatus) Runtime.getRuntime().halt(HALT_EXIT_CODE);
    });
    addToBalance(wallets, -10);
    addToBalance(merchants, 10);
    manager.commit();
    manager.shutdown();
  }

  static void addToBalance(PoolingDataSource source, int amount) throws SQLException {
    try (Connection connection = source.getConnection()) {
      PreparedStatement update =
          connection.prepareStatement("UPDATE balances SET balance = balance + ? WHERE id = 1");
      update.setInt(1, amount);
      checkEqual(update.executeUpdate(), 1);
    }
  }
}
