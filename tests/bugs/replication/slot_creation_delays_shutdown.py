# flags: long
"""A replica that stops waits until its session's slot creation has timed out behind a prepared writer.

Cause: PublicationGroupAccess::ForwardSlotRequest cannot be interrupted, because the primary would still create the slot.
"""
import concurrent.futures
import os
import signal

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql, wait_until

with open_group(24720, 2) as group, concurrent.futures.ThreadPoolExecutor() as executor:
    connection, replica_index = group.connect(), 1 - group.get_primary_index()
    execute_sql(connection, "CREATE TABLE accounts (id int PRIMARY KEY)")
    execute_sql(connection, "BEGIN; INSERT INTO accounts VALUES (1); PREPARE TRANSACTION 'payment'")
    execute_sql(connection, "CREATE PUBLICATION wallets FOR ALL TABLES")
    creation = executor.submit(try_sql, group.connect(replica_index),
                               "SELECT FROM pg_create_logical_replication_slot('wallets', 'pgoutput')")
    assert wait_until(lambda: execute_sql(connection, "SELECT FROM pg_locks WHERE NOT granted"))
    os.kill(group.get_pid(replica_index), signal.SIGTERM)
    check_equal("exit before the creation's timeout of 10 s", wait_until(lambda: group.get_pid(replica_index) is None, 7), True)
    print("result of the creation:", creation.result())
exit_with_result()
