# flags: long
"""`pg_restore --jobs` of a dump of TallyDB deadlocks if tables reference each other, exits with 1, and omits foreign keys.

Promise: S66, pg_dump works in both directions, also with --jobs. PostgreSQL's dump of the same schema restores in each run.

Cause: pg_depend (src/sql/system/dependency_tables.cc) has no row from a foreign key to the columns of its referenced table, but
only one to the referenced index. So the archive's FK CONSTRAINT entry lacks the dependency on that TABLE, from which pg_restore
derives the entry's locks, and pg_restore adds the keys of a cycle concurrently. `pg_restore --list --verbose` shows the dependencies.

--control dumps the same schema from PostgreSQL. Both archives are restored into TallyDB.
"""
import subprocess
import sys

import psycopg2

from audit_support import check_equal, execute_sql, exit_with_result, open_group
from servers import POSTGRESQL_BIN, PostgresServer

IS_CONTROL = "--control" in sys.argv
TABLE_COUNT, RESTORE_COUNT = 6, 10
KEY_COUNT_QUERY = "SELECT count(*) FROM pg_constraint WHERE contype = 'f'"


def create_schema(connection):
    """Each table references the next two, and the previous one."""
    for number in range(TABLE_COUNT):
        execute_sql(connection, f"""CREATE TABLE table{number} (id bigint PRIMARY KEY, a bigint, b bigint, c bigint);
                                    INSERT INTO table{number} SELECT i, i, i, i FROM generate_series(1, 5000) i""")
    for number in range(TABLE_COUNT):
        for column, distance in ("a", 1), ("b", 2), ("c", -1):
            execute_sql(connection, f"ALTER TABLE table{number} ADD FOREIGN KEY ({column}) REFERENCES table{(number + distance) % TABLE_COUNT}")


with PostgresServer(17390) as oracle, open_group(17400, 1) as group:
    target_dsn = f"host=127.0.0.1 port={group.base_port} user=tallydb dbname=tallydb password={group.password}"
    source_dsn = oracle.create_database("tallydb") if IS_CONTROL else target_dsn
    source = psycopg2.connect(source_dsn)
    source.autocommit = True
    create_schema(source)
    subprocess.run([POSTGRESQL_BIN / "pg_dump", "--format=directory", "--jobs=4", "--file", group.root / "dump", source_dsn], check=True)
    target = group.connect()
    for attempt in range(RESTORE_COUNT):
        execute_sql(target, "DROP TABLE IF EXISTS " + ", ".join(f"table{number}" for number in range(TABLE_COUNT)))
        result = subprocess.run([POSTGRESQL_BIN / "pg_restore", "--jobs=6", "--dbname", target_dsn, group.root / "dump"], capture_output=True, text=True)
        check_equal(f"restore {attempt}: exit code, foreign key count and first error",
                    (result.returncode, execute_sql(target, KEY_COUNT_QUERY)[0][0], result.stderr.partition("\n")[0]), (0, 3 * TABLE_COUNT, ""))
exit_with_result()
