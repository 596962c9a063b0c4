"""A consumer that follows "Starting from a copy" (docs/log-dump.md) gets wrong rows for a table without a primary key.

The stream identifies such a row only by row_id, also if the table has a NOT NULL UNIQUE column or REPLICA IDENTITY
FULL, and no SQL returns a row_id (ctid gives 0A000). An UPDATE of a copied row is thus a `put` with an unknown row_id,
like an INSERT, and a DELETE has no values. The procedure now copies tallydb_row_id. --control gives the table a primary key.
"""
from audit_support import check_equal, execute_sql, exit_with_result, open_group, wait_for_stream
from payments_support import IS_CONTROL, list_committed_rows, start_stream

with open_group(17100, 1) as group:
    connection = group.connect()
    execute_sql(connection, f"""CREATE TABLE postings (transfer_id bigint {'PRIMARY KEY' if IS_CONTROL else ''}, amount bigint);
        ALTER TABLE postings REPLICA IDENTITY FULL; INSERT INTO postings VALUES (1, 100), (2, 200)""")
    path = start_stream(group, connection)
    copy_index = execute_sql(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT tallydb_applied_index()")[0][0]
    amounts = dict(execute_sql(connection, f"SELECT {'transfer_id::text' if IS_CONTROL else 'tallydb_row_id'}, amount FROM postings"))
    execute_sql(connection, "COMMIT; UPDATE postings SET amount = 110 WHERE transfer_id = 1; DELETE FROM postings WHERE transfer_id = 2")
    for row in list_committed_rows(wait_for_stream(connection, path), "postings", copy_index):
        print(row)
        key = row["row_id"] if "row_id" in row else row["values"]["transfer_id"]
        amounts[key] = int(row["values"]["amount"]) if row["operation"] == "put" else 0
    check_equal("the consumer's total", sum(amounts.values()), int(execute_sql(connection, "SELECT sum(amount) FROM postings")[0][0]))
exit_with_result()
