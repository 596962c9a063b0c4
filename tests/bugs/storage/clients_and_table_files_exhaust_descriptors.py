"""Clients within their documented limit stop a node whose table files take more than a quarter of the open file limit (C63).

The limit of sockets ignores the table files, so the next flush fails with EMFILE. --control opens 10 connections.
"""
import contextlib
import resource

import psycopg2

from audit_support import check_equal, execute_sql, exit_with_result, open_connection, open_group, try_sql, wait_until
from storage_support import IS_CONTROL, read_server_log

resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256))
with open_group(15600, 1, ["memory_budget_mb=128", "sql_thread_count=1", "engine_sync_interval_ms=100"]) as group:
    def list_table_files():
        return set(group.get_node_directory(0).glob("engine/*.sst"))

    def list_errors():
        return [line for line in read_server_log(group) if "stops serving" in line]

    connection = group.connect()
    for load_number in range(6):
        execute_sql(connection, ";".join(
            f"CREATE TABLE events_{load_number}_{number} AS SELECT repeat('x', 1000) FROM generate_series(1, 500)" for number in range(15)))
    assert len(list_table_files()) >= 90, "the loads were not ingested as files"
    clients = []
    with contextlib.suppress(psycopg2.OperationalError):
        while len(clients) < (10 if IS_CONTROL else 256):
            clients.append(open_connection([group.base_port], group.password))
    print("connections:", len(clients))
    previous_files = list_table_files()
    check_equal("inserted rows", try_sql(connection, "INSERT INTO events_0_0 VALUES ('y')"), 1)
    assert wait_until(lambda: list_errors() or list_table_files() - previous_files), "no flush"
    check_equal("errors of the node", list_errors(), [])
exit_with_result()
