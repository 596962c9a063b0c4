# flags: long race
"""A SELECT from a sequence returns its start value if ALTER SEQUENCE commits during the read.

Cause: the commit deletes the row of the old counter, and the reader's catalog does not include that commit yet.
No release has this bug; the first fix of sequence_read_waits_for_prepared_alter had it.
"""
from audit_support import check_equal, execute_sql, exit_with_result
from transactions_support import executor, open_server

ALTER_COUNT = 300

with open_server(21000, node_count=1) as connect:
    reader, migrator = connect(), connect()
    execute_sql(migrator, "CREATE SEQUENCE numbers; SELECT setval('numbers', 10)")
    migration = executor.submit(lambda: [execute_sql(migrator, "ALTER SEQUENCE numbers INCREMENT 1") for _ in range(ALTER_COUNT)])
    values = set()
    while not values or not migration.done():
        values.update(execute_sql(reader, "SELECT last_value FROM numbers"))
    migration.result()
    check_equal("last_value", values, {(10,)})
exit_with_result()
