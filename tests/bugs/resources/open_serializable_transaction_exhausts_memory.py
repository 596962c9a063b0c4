# flags: open long
"""One open SERIALIZABLE transaction makes the primary's memory grow with every other serializable commit, until it is killed.

The open transaction is READ ONLY and has read one row, as a forgotten psql session or a long report does. The writers are small, and
memory_refusals_total does not protect the node.
Promise: C66 (private memory stays within 1.25 times memory_budget_mb plus 64 MB).
Cause: SerializableValidator::PruneWrites (transaction/isolation/serializable_validator.cc) coarsens only the keys before three
quarters of the interval since the oldest reader, and then doubles its threshold. So kMaximumRecordedKeyCount bounds nothing: at least a
quarter of all keys written since that reader began stay in key_write_indexes_, which no account covers.
With --control, the reader commits at once.
"""
import sys
import threading
import time

import psycopg
from limits_support import IS_CONTROL, LimitedGroup, print_event

BUDGET_MB = 128
BOUND_MB = BUDGET_MB * 1.25 + 64
inserted_counts = []


def insert_payments():
    with group.connect() as connection:
        while time.monotonic() < deadline and node.process.poll() is None:
            try:
                connection.execute("""
                    INSERT INTO payments (request_key)
                    SELECT lpad(nextval('request_numbers')::text, 500, '0') FROM generate_series(1, 100)""")
                inserted_counts.append(100)
            except psycopg.Error as error:
                if connection.closed:
                    return print_event("a writer failed:", str(error).splitlines()[0])


with LimitedGroup(node_count=1, cores_per_node=4, memory_mb=2 * BUDGET_MB + 64, volume_mb=4000, memory_budget_mb=BUDGET_MB,
                  max_message_size_mb=BUDGET_MB // 24) as group:
    node = group.nodes[0]
    group.execute_sql("""
        CREATE SEQUENCE request_numbers CACHE 1000;
        CREATE TABLE payments (id bigserial PRIMARY KEY, request_key text UNIQUE);
        CREATE TABLE currencies AS SELECT 'USD' AS code;
        ALTER ROLE tallydb SET default_transaction_isolation = serializable""")
    reader = group.connect()
    reader.execute("BEGIN READ ONLY; SELECT * FROM currencies" + ("; COMMIT" if IS_CONTROL else ""))
    deadline = time.monotonic() + 100
    writers = [threading.Thread(target=insert_payments) for _ in range(4)]
    for writer in writers:
        writer.start()
    peak_mb, report_time = 0, 0
    while any(writer.is_alive() for writer in writers):
        peak_mb = max(peak_mb, node.get_memory_mb())
        if time.monotonic() > report_time:
            report_time = time.monotonic() + 10
            print_event(f"{sum(inserted_counts)} rows, {node.get_memory_mb()} MB")
        if sum(inserted_counts) > 1_500_000:
            deadline = 0
        time.sleep(0.1)
    time.sleep(1)
    exit_code = node.process.poll()
if exit_code is not None or peak_mb > BOUND_MB:
    print(f"FAIL: after {sum(inserted_counts)} rows, private memory reached {peak_mb} MB (bound {BOUND_MB:.0f} MB); "
          f"the server's exit code is {exit_code}")
    sys.exit(1)
