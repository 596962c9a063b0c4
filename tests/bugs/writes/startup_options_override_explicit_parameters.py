"""The startup parameter `options` overrides an explicit parameter, so pgJDBC writes to another schema.

Trigger: a URL with currentSchema and with options=-c search_path=..., or with options=-c TimeZone=...
PostgreSQL applies `options` first. Cause: ApplyInitialSettings (src/sql/session/database.cc) applies the
parameters in the order of the packet, where pgJDBC puts `options` last. --control omits `options`.
AUDIT_ORACLE_PORT selects PostgreSQL, and JDBC_JAR the driver.
"""
import os
import pathlib
import subprocess
import sys
import tempfile

from audit_support import check_equal, execute_sql, exit_with_result, open_database

OPTIONS = "" if "--control" in sys.argv else "&options=-c%20search_path=fallback%20-c%20TimeZone=UTC"
SOURCE = """
public class InsertPosting {
  public static void main(String[] arguments) throws Exception {
    java.sql.DriverManager.getConnection(arguments[0], "tallydb", arguments[1]).createStatement()
        .execute("INSERT INTO postings VALUES (timestamptz '2024-03-31 20:00+00')");
  }
}
"""

with open_database(27800) as connect, tempfile.TemporaryDirectory() as source_directory:
    connection = connect()
    for schema in ("tenant", "fallback"):
        execute_sql(connection, f"CREATE SCHEMA {schema}; CREATE TABLE {schema}.postings (booking_date date)")
    source_path = pathlib.Path(source_directory, "InsertPosting.java")
    source_path.write_text(SOURCE)
    url = f"jdbc:postgresql://127.0.0.1:{connection.info.port}/tallydb?currentSchema=tenant{OPTIONS}"
    subprocess.run(["java", "-Xmx256m", "-Duser.timezone=Asia/Tokyo",
                    "-cp", os.environ.get("JDBC_JAR", "/usr/share/java/postgresql.jar"),
                    source_path, url, connection.info.password], check=True, timeout=120)
    check_equal("schema and booking_date of the posting",
                execute_sql(connection, "SELECT 'tenant', booking_date::text FROM tenant.postings UNION ALL "
                                        "SELECT 'fallback', booking_date::text FROM fallback.postings"),
                [("tenant", "2024-04-01")])
    execute_sql(connection, "DROP SCHEMA tenant, fallback CASCADE")
exit_with_result()
