# flags: open long
"""After a replica's seed, a psycopg2 connection to it fails every statement with 25P02, although the node is healthy again.

While the replica installs its seed, the driver's BEGIN fails with 57P03. PostgreSQL stays idle after a failed BEGIN, so psycopg2
assumes that no transaction is open, and `rollback()` sends nothing. TallyDB enters a failed block instead, which nothing ends:
each later BEGIN fails with 25P02. The connection is open and the driver reports no error at `rollback()`, so a pool keeps it.
`BEGIN READ WRITE` on a replica also leaves a failed block.

Promises: S31 (BEGIN behaves as in PostgreSQL), S62 (psycopg2 works) and docs/clients.md (57P03: retry after a
short pause).

Cause: TransactionBlock::Begin (src/sql/session/transaction_block.cc) sets kFailed if the transaction cannot start, so that the
statements of a script do not commit one by one. A fix that keeps this is to end the connection after such a BEGIN.

--control sends no statement between the replica's isolation and the end of its seed.
"""
import subprocess
import time

import psycopg2

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql, wait_until
from clients_support import IS_CONTROL

SETTINGS = ["memory_budget_mb=256", "log_segment_size_mb=1", "log_retention_size_mb=4", "log_retention_seconds=1"]
BATCH_COUNT = 30


def read_row_count():
    """Does what a pool does for one request. Returns the SQLSTATE of an error."""
    global reader
    if reader.closed:
        reader = group.connect(replica_index)
        reader.autocommit = False
    result = try_sql(reader, "SELECT count(*) FROM batches")
    try:
        reader.rollback()
    except psycopg2.Error:
        reader.close()
    return result


with open_group(27500, settings=SETTINGS) as group:
    primary = group.connect()
    replica_index = (group.get_primary_index() + 1) % group.node_count
    execute_sql(primary, "CREATE TABLE batches (id int PRIMARY KEY); CREATE TABLE notes (body text)")
    reader = group.connect(replica_index)
    reader.autocommit = False
    assert wait_until(lambda: read_row_count() == [(0,)])

    subprocess.run(["nft", "add table inet cut; add chain inet cut output { type filter hook output priority 0; }; "
                    f"add rule inet cut output tcp dport {group.base_port + 10 + replica_index} reject with tcp reset"], check=True)
    for batch_id in range(BATCH_COUNT):
        execute_sql(primary, "INSERT INTO notes SELECT md5(random()::text) FROM generate_series(1, 15000); INSERT INTO batches VALUES (%s)", [batch_id])
        time.sleep(0.2)
    time.sleep(3)
    subprocess.run(["nft", "delete table inet cut"], check=True)

    sqlstates = {}
    deadline = time.monotonic() + 15
    while time.monotonic() < deadline:
        result = None if IS_CONTROL else read_row_count()
        if isinstance(result, str):
            sqlstates[result] = sqlstates.get(result, 0) + 1
        time.sleep(0.001)
    assert wait_until(lambda: execute_sql(group.connect(replica_index), "SELECT count(*) FROM batches") == [(BATCH_COUNT,)])
    read_row_count()
    check_equal(f"the pooled connection's result once a new connection works, after the errors {sqlstates}", read_row_count(), [(BATCH_COUNT,)])
exit_with_result()
