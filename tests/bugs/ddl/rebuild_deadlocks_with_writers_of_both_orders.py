# flags: open long
"""Replacing an indexed function fails with 40P01 beside writers that use its two tables in alternating orders.

No writer waits for another, and the statement names neither table.
Cause: LockTablesInAnyOrder (src/sql/ddl/index_rebinding.cc) returns the eighth deadlock. --control has six writers instead of twelve.
"""
from function_definitions import format_function
from schema_support import IS_CONTROL, execute_checked, is_blocked, report_failures, wait_until
from servers import Session, TallyServer

WRITER_COUNT = 6 if IS_CONTROL else 12
TABLE_NAMES = ["transfers", "accounts"]

with TallyServer(24640) as server:
    migrator, monitor, *writers = (Session(server.dsn) for _ in range(4))
    execute_checked(monitor, f"""{format_function("make_code(int)", "$1 + 1")}
        CREATE TABLE accounts (id int); CREATE INDEX ON accounts (make_code(id));
        CREATE TABLE transfers (id int); CREATE INDEX ON transfers (make_code(id))""")
    execute_checked(writers[0], f"BEGIN; INSERT INTO {TABLE_NAMES[0]} VALUES (1)")
    migrator.send_query(format_function("make_code(int)", "$1 + 2"))
    for writer_index in range(WRITER_COUNT):
        writer, next_writer = writers[writer_index % 2], writers[1 - writer_index % 2]
        insertion = f"INSERT INTO {TABLE_NAMES[1 - writer_index % 2]} VALUES (1)"
        if not wait_until(lambda: is_blocked(monitor, migrator), 5):
            break
        execute_checked(writer, insertion)
        if writer_index + 1 < WRITER_COUNT:
            execute_checked(next_writer, f"BEGIN; {insertion}")
        execute_checked(writer, "COMMIT")
    for writer in writers:
        execute_checked(writer, "COMMIT")
    result = migrator.receive_result(20)
assert result.sqlstate in (None, "", "40P01"), result
report_failures([f"expected success, actual={result}"] if result.sqlstate else [])
