"""`pg_restore --clean` fails for a partitioned table with a primary key. With --single-transaction it restores nothing.

Promise: S66 and S1. PostgreSQL 15 accepts the same archive, and its `ALTER TABLE ONLY transfers DROP CONSTRAINT transfers_pkey`.

Cause: ALTER TABLE refuses ONLY with DROP CONSTRAINT on a table that has partitions ("this change must be applied to the partitions
too"). PostgreSQL refuses that only for a check; for a primary key or unique constraint it also drops those of the partitions.

--control restores the same archive twice into PostgreSQL.
"""
import subprocess
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_group
from servers import POSTGRESQL_BIN, PostgresServer

with PostgresServer(17390) as oracle, open_group(17400, 1) as group:
    source_dsn = f"host=127.0.0.1 port={group.base_port} user=tallydb dbname=tallydb password={group.password}"
    target_dsn = oracle.create_database("tallydb") if "--control" in sys.argv else source_dsn
    execute_sql(group.connect(), """
        CREATE TABLE transfers (day date, id bigint, PRIMARY KEY (day, id)) PARTITION BY RANGE (day);
        CREATE TABLE transfers_2027 PARTITION OF transfers FOR VALUES FROM ('2027-01-01') TO ('2028-01-01');
        INSERT INTO transfers VALUES ('2027-01-10', 1)""")
    subprocess.run([POSTGRESQL_BIN / "pg_dump", "--format=custom", "--file", group.root / "dump", source_dsn], check=True)
    for attempt in range(2):
        result = subprocess.run([POSTGRESQL_BIN / "pg_restore", "--clean", "--if-exists", "--single-transaction", "--dbname", target_dsn,
                                 group.root / "dump"], capture_output=True, text=True)
        check_equal(f"restore {attempt}: exit code and error text", (result.returncode, result.stderr), (0, ""))
exit_with_result()
