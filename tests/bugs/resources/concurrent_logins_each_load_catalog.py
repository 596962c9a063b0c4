# flags: long
"""After a failover, each reconnecting client loads its own copy of the catalog, which takes a node far above its memory bound (C66, C19).

Cause: CatalogCache::GetCatalog (src/sql/catalog/catalog_cache.cc) does not share a load in progress, LoadEntry yields, and a node loads
the catalog only when a session needs it. A login is never refused. --control lets one client log in before the others.
The script kills a node at MEMORY_CAP_MB.
"""
import os
import select
import time

import psycopg2

from audit_support import check_equal, execute_sql, exit_with_result, open_group, wait_until
from followup_support import IS_CONTROL, read_server_log

BUDGET_MB, MEMORY_CAP_MB = 512, 6000
PARTITION_COUNT, CLIENT_COUNT = int(os.environ.get("PARTITION_COUNT", 365)), int(os.environ.get("CLIENT_COUNT", 3000))

with open_group(15600, 4, [f"memory_budget_mb={BUDGET_MB}", "max_message_size_mb=16", "sql_thread_count=4"]) as group:
    connection = group.connect()
    execute_sql(connection, """CREATE TABLE transfers (id bigint, day int, debit_account bigint NOT NULL, credit_account bigint NOT NULL,
        amount numeric CHECK (amount > 0), reference text, created_at timestamptz DEFAULT now(), PRIMARY KEY (day, id)) PARTITION BY RANGE (day);
        CREATE INDEX ON transfers (debit_account); CREATE INDEX ON transfers (credit_account)""")
    for day in range(PARTITION_COUNT):
        execute_sql(connection, f"CREATE TABLE transfers_{day} PARTITION OF transfers FOR VALUES FROM ({day}) TO ({day + 1})")
    old_index = group.get_primary_index()
    group.stop_node(old_index)
    index = wait_until(lambda: [index for index in range(4) if index != old_index
                                and any("elected as the primary" in line for line in read_server_log(group, index))])[0]
    if IS_CONTROL:
        execute_sql(group.connect(index), "TABLE transfers_0")

    start_time, peak_mb, login_seconds, errors = time.monotonic(), 0, [], []
    poller, pending_clients, connected_clients, started_count = select.epoll(), {}, [], 0
    while (pending_clients or started_count < CLIENT_COUNT) and time.monotonic() < start_time + 60 and peak_mb < MEMORY_CAP_MB:
        for _ in range(min(CLIENT_COUNT - started_count, 500)):
            client = psycopg2.connect(host="127.0.0.1", port=group.base_port + index, user="tallydb", password=group.password, dbname="tallydb",
                                      sslmode="disable", gssencmode="disable", async_=True)
            pending_clients[client.fileno()] = client
            poller.register(client.fileno(), select.EPOLLOUT)
            started_count += 1
        for descriptor, _ in poller.poll(0.02):
            poller.unregister(descriptor)
            try:
                state = pending_clients[descriptor].poll()
            except psycopg2.Error as error:
                errors.append(str(error))
                del pending_clients[descriptor]
                continue
            if state == psycopg2.extensions.POLL_OK:
                login_seconds.append(round(time.monotonic() - start_time, 2))
                connected_clients.append(pending_clients.pop(descriptor))
            else:
                poller.register(descriptor, select.EPOLLIN if state == psycopg2.extensions.POLL_READ else select.EPOLLOUT)
        peak_mb = max(peak_mb, group.get_memory_mb(index))
    group.stop_node(index)
    print(f"elapsed_seconds={time.monotonic() - start_time:.1f}, login_count={len(login_seconds)}, first and last login_seconds={login_seconds[:1] + login_seconds[-1:]}")
    check_equal(f"failed logins ({errors[:1]})", len(errors), 0)
    check_equal(f"peak_mb={peak_mb} is within the bound", peak_mb <= 1.25 * BUDGET_MB + 64, True)
exit_with_result()
