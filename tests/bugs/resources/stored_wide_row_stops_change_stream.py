# flags: long 0.4.0
"""A row that release 0.4.0 stored and streamed is still streamed after the upgrade (docs/limits.md: "A wider row that is already stored can be
read and updated, with memory beyond the bound").

The node has default settings and 2 GiB. After the upgrade, each START_REPLICATION ends at the same UPDATE: the node closes the connection without
an error message or a log line, and memory_refusals_total rises. No later commit reaches the consumer.

Cause: the sender never calls RecordRowSize, so its guarantee does not cover the copies of the row. Its check of interrupts during a blocked
write gets 53200 from the governor, and the failed flush closes the connection. --control uses a row of 1 MB.
"""
import os
import signal
import sys
import time

import psycopg

import limits_support
from limits_support import IS_CONTROL, LimitedGroup, print_event

NEW_EXECUTABLE, limits_support.EXECUTABLE = limits_support.EXECUTABLE, os.environ["TALLYDB_0_4_0"]
EXPECTED_TYPES = "BRUCBIC"


def read_message_types(group):
    """Confirms nothing, so each call starts at the same position."""
    connection, message_types = group.connect(replication="database"), ""
    connection.pgconn.exec_(b"START_REPLICATION SLOT consumer LOGICAL 0/0 (proto_version '1', publication_names 'changes')")
    try:
        while message_types.count("C") < 2:
            size_bytes, message = connection.pgconn.get_copy_data(0)
            if size_bytes < 0:
                return f"{message_types}, then {connection.pgconn.get_result().error_message}"
            if bytes(message[:1]) == b"w":
                message_types += bytes(message[25:26]).decode()
    except psycopg.Error as error:
        return f"{message_types}, then {str(error).splitlines()[0]}"
    finally:
        connection.close()
        time.sleep(1)
    return message_types


with LimitedGroup(node_count=1, memory_mb=2048) as group:
    node = group.nodes[0]
    group.execute_sql("CREATE TABLE documents (id int PRIMARY KEY, version int, body text); CREATE PUBLICATION changes FOR TABLE documents")
    group.execute_sql(f"INSERT INTO documents VALUES (1, 1, repeat('x', {1_000_000 if IS_CONTROL else 60_000_000}))")
    group.execute_sql("SELECT pg_create_logical_replication_slot('consumer', 'pgoutput')")
    group.execute_sql("UPDATE documents SET version = 2")
    group.execute_sql("INSERT INTO documents VALUES (2, 1, 'narrow')")
    for executable in (limits_support.EXECUTABLE, NEW_EXECUTABLE):
        node.stop_server(signal.SIGTERM)
        limits_support.EXECUTABLE = executable
        node.start_server()
        group.wait_for_primary()
        results = [read_message_types(group) for _ in range(5)]
        print_event(executable, results, f"memory_refusals_total={node.get_metrics().get('memory_refusals_total')}")
    if failure_count := sum(result != EXPECTED_TYPES for result in results):
        print(f"FAIL {failure_count} of 5 streams ended at the wide row")
        sys.exit(1)
