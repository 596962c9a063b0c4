# flags: open
"""A running stream sends a regclass value as the publisher's number if its table is newer than START_REPLICATION.

A PostgreSQL subscriber accepts that number as one of its own, and so silently stores another or no table. An audit
trigger that stores TG_RELID meets this with each new partition. regtype and regnamespace have the same fault, and a
renamed table keeps its old name. PostgreSQL 15 sends the name at the time of the change.

Promise: S141 (a subscription applies the changes), S142.
Cause: PgoutputEncoder::AppendTuple (pgoutput_encoder.cc) formats with the session's EvaluationContext, whose catalog
was last refreshed in ReplicationSession::TryRunCommand, instead of the encoder's catalog_.
--control creates the partition before the stream starts.
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_group, wait_until
from publisher_support import make_dsn, open_postgresql

IS_CONTROL = "--control" in sys.argv
SCHEMA = """CREATE TABLE audit_events (id int PRIMARY KEY, source_table regclass);
    CREATE TABLE transfers (day int PRIMARY KEY) PARTITION BY LIST (day)"""
PARTITION = "CREATE TABLE transfers_2 PARTITION OF transfers FOR VALUES IN (2)"
QUERY = "SELECT source_table::text FROM audit_events WHERE id = 2"

with open_group(24000, 1) as group, open_postgresql() as connect_postgresql:
    source, target = group.connect(), connect_postgresql()
    execute_sql(source, f"{SCHEMA}; CREATE PUBLICATION capture FOR TABLE audit_events")
    execute_sql(target, f"{SCHEMA}; {PARTITION}")
    if IS_CONTROL:
        execute_sql(source, PARTITION)
    execute_sql(target, "CREATE SUBSCRIPTION capture CONNECTION %s PUBLICATION capture WITH (copy_data = false)", [make_dsn(source)])
    execute_sql(source, "INSERT INTO audit_events VALUES (1, 'transfers')")
    assert wait_until(lambda: execute_sql(target, "TABLE audit_events"))
    if not IS_CONTROL:
        execute_sql(source, PARTITION)
    execute_sql(source, "INSERT INTO audit_events VALUES (2, 'transfers_2')")
    check_equal("source_table on the subscriber", wait_until(lambda: execute_sql(target, QUERY)), execute_sql(source, QUERY))
exit_with_result()
