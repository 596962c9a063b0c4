"""ALTER COLUMN TYPE of a partitioned table without a primary key removes the scale or length of a column that is the
primary key of a partition. The stream then identifies the old rows by another key text, so a consumer keeps a
deleted row and has an updated row twice.

Cause: TableEditor::SetTypes (src/sql/ddl/table_rewrite.cc) calls ChangesStreamKey only for the partitioned table,
and InheritColumns (table_inheritance.cc) copies the new type to each partition.
The statement must rewrite that partition. --control omits the ALTER TABLE.
"""
from audit_support import check_equal, execute_sql, exit_with_result, open_group, wait_for_stream
from backup_support import IS_CONTROL, read_tables, replay_lines, start_follower

CASES = {"prices": ("numeric(10,2)", "numeric"), "codes": ("char(5)", "bpchar")}
with open_group(17400, 1) as group:
    connection = group.connect()
    path = start_follower(group, "stream")
    for table, (old_type, new_type) in CASES.items():
        execute_sql(connection, f"""CREATE TABLE {table} (region int, id {old_type}, balance int) PARTITION BY LIST (region);
            CREATE TABLE {table}_1 PARTITION OF {table} (PRIMARY KEY (id)) FOR VALUES IN (1);
            INSERT INTO {table} VALUES (1, '1', 100), (1, '2', 100)""")
        if not IS_CONTROL:
            execute_sql(connection, f"ALTER TABLE {table} ALTER id TYPE {new_type}")
        execute_sql(connection, f"DELETE FROM {table} WHERE id = '1'; UPDATE {table} SET balance = 200")
    consumer_tables = replay_lines(wait_for_stream(connection, path)).get_tables()
    for table in CASES:
        check_equal(f"consumer's rows of {table}_1", consumer_tables[f"{table}_1"], read_tables(connection)[f"{table}_1"])
exit_with_result()
