# flags: long
"""One SELECT of a role without grants aborts a node whose memory_budget_mb is 16000, the default with 128 GB. Needs 10 GB of memory.

Cause: RecordSorter::StoreEntry (src/sql/executor/records/record_sorter.cc) casts the sizes of the key and the payload to uint32_t, and
Execution::EncodeSlots has no size limit. DecodeSlots then fails its CHECK on the truncated payload. --control sorts a record of 400 MB.
"""
import resource

import psycopg2

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql
from followup_support import IS_CONTROL, read_server_log

COLUMN_COUNT, VALUE_SIZE_BYTES = 430, 1_000_000 if IS_CONTROL else 10_000_000
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
targets = ", ".join(f"coalesce(payload, '{index}') AS column_{index}" for index in range(COLUMN_COUNT))
sizes = ", ".join(f"octet_length(column_{index})" for index in range(COLUMN_COUNT))
statement = f"""SELECT greatest({sizes}) FROM (SELECT * FROM (SELECT id, {targets} FROM
    (SELECT id, repeat('x', {VALUE_SIZE_BYTES} + id) AS payload FROM generate_series(1, 1) id OFFSET 0) narrow OFFSET 0) wide
    ORDER BY id OFFSET 0) sorted"""

with open_group(15600, 1, ["memory_budget_mb=16000"]) as group:
    execute_sql(group.connect(), "CREATE ROLE analyst LOGIN PASSWORD 'analyst'")
    connection = psycopg2.connect(host="127.0.0.1", port=group.base_port, user="analyst", password="analyst", dbname="tallydb")
    result = try_sql(connection, statement)
    if result == "disconnected":
        print(*read_server_log(group)[-3:], sep="\n")
    check_equal(f"the sort is answered or refused (result={result})", result in ([(VALUE_SIZE_BYTES + 1,)], "53200", "54000", "53100"), True)
exit_with_result()
