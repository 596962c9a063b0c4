"""A transaction that alternates writes of a deferred unique key with DDL takes quadratic time.

Cause: DeferredChecks::CompleteUncontendedKeyChecks calls DeferredEvents::CreateSavepoint, which sets
has_savepoint_. RunEvents then never clears the queue, and each DROP, TRUNCATE or ALTER reads it from event 0.

The script counts the bytes that the server reads once the queue has spilled. --control makes the constraint immediate.
"""
import pathlib
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql

KEY_COUNT = 12000
KEY_SIZE_BYTES = 1000


def get_read_byte_count(pid):
    return int(pathlib.Path(f"/proc/{pid}/io").read_text().split()[1])


with open_group(27700, 1, ["memory_budget_mb=128"]) as group:
    session = group.connect()
    execute_sql(session, f"""BEGIN;
        CREATE TABLE payments (id text UNIQUE {"" if "--control" in sys.argv else "INITIALLY DEFERRED"});
        INSERT INTO payments SELECT lpad(n::text, {KEY_SIZE_BYTES}) FROM generate_series(1, {KEY_COUNT}) n;
        DROP TABLE IF EXISTS batch""")
    read_byte_counts = []
    for payment_id in range(10):
        initial_byte_count = get_read_byte_count(group.get_pid(0))
        execute_sql(session, f"INSERT INTO payments VALUES ({payment_id}); DROP TABLE IF EXISTS batch")
        read_byte_counts.append(get_read_byte_count(group.get_pid(0)) - initial_byte_count)
    check_equal(f"the minimum of read_byte_counts={read_byte_counts} is below a tenth of the queue",
                min(read_byte_counts) < KEY_COUNT * KEY_SIZE_BYTES // 10, True)
    check_equal("a duplicate after completed and discarded events", try_sql(session, """
        SAVEPOINT s; INSERT INTO payments VALUES (10); ROLLBACK TO s;
        INSERT INTO payments VALUES (11), (0); DROP TABLE IF EXISTS batch; COMMIT"""), "23505")
exit_with_result()
