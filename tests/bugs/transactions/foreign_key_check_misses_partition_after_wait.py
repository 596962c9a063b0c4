"""An insertion fails with 23503 although every committed state has its parent row.

Trigger: its foreign key check waits for a transaction that splits the default partition of the parent table:
it deletes rows from that partition, creates a partition for them, and inserts them again.

Cause: PartitionScan::Open (src/sql/executor/operators/partition_scan.cc) calls SelectPartitionIds before it waits for
the partitions' locks, and does not select again after a wait, as LockScannedPartitions does for other scans.

--control commits the split before the insertion. --postgresql runs the schedule on PostgreSQL 15.
"""
from audit_support import check_equal, execute_sql, exit_with_result
from constraints_support import IS_CONTROL, open_server, start_statement

with open_server(node_count=1) as server:
    migrator, writer = server.connect(), server.connect()
    execute_sql(migrator, """
        CREATE TABLE accounts (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE other_accounts PARTITION OF accounts DEFAULT;
        CREATE TABLE postings (account_id int REFERENCES accounts);
        INSERT INTO accounts VALUES (1)""")
    execute_sql(migrator, """
        BEGIN;
        DELETE FROM other_accounts;
        CREATE TABLE first_accounts PARTITION OF accounts FOR VALUES FROM (0) TO (10);
        INSERT INTO accounts VALUES (1)""")
    if IS_CONTROL:
        execute_sql(migrator, "COMMIT")
    insertion = start_statement(writer, "INSERT INTO postings VALUES (1)", 0.5)
    execute_sql(migrator, "COMMIT")
    check_equal("row count of the insertion", insertion.result(), 1)
exit_with_result()
