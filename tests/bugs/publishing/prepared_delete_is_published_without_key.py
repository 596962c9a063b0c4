# flags: open
"""A prepared DELETE is published without its key after DROP INDEX CONCURRENTLY of the replica identity.

Promises: S141, S142 (a prepared transaction is sent when it commits), S21.

Trigger: a table has REPLICA IDENTITY USING INDEX. A DELETE is prepared, DROP INDEX CONCURRENTLY removes that index without a wait,
and the DELETE commits. Its message has only NULLs, so a consumer cannot find the row, and a subscription is disabled.
PostgreSQL 15 sends the key, and so does TallyDB for an open transaction, for which the drop waits.

Cause: ChangeRecorder checks the identity at the write, but PublishedRelation::Compile takes it from the catalog of the commit, and
WaitForIndexUsers (concurrent_index.cc) exempts the prepare.

--control drops another index.
"""
import sys
import threading
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql, wait_until

TABLE = "CREATE TABLE holds (id int PRIMARY KEY, code int NOT NULL); CREATE UNIQUE INDEX holds_code ON holds (code)"
with open_group(24700, 1) as source_group, open_group(24800, 1) as target_group:
    source, target = source_group.connect(), target_group.connect()
    execute_sql(source, f"""{TABLE}; CREATE INDEX holds_other ON holds (code, id); ALTER TABLE holds REPLICA IDENTITY USING INDEX holds_code;
        INSERT INTO holds VALUES (1, 10), (2, 20); CREATE PUBLICATION holds FOR TABLE holds""")
    execute_sql(target, TABLE)
    dsn = f"host=127.0.0.1 port={source_group.base_port} user=tallydb dbname=tallydb password={source_group.password}"
    execute_sql(target, f"CREATE SUBSCRIPTION holds CONNECTION '{dsn}' PUBLICATION holds")
    assert wait_until(lambda: execute_sql(target, "SELECT state FROM tallydb_subscriptions") == [("streaming",)])
    execute_sql(source, "BEGIN; DELETE FROM holds WHERE id = 1; PREPARE TRANSACTION 'release'")
    index = "holds_other" if "--control" in sys.argv else "holds_code"
    drop = threading.Thread(target=try_sql, args=(source_group.connect(), f"DROP INDEX CONCURRENTLY {index}"))
    drop.start()
    time.sleep(1.5)  # A drop that waits for the prepare, or fails, is also valid.
    execute_sql(source, "COMMIT PREPARED 'release'")
    drop.join()
    execute_sql(source, "ALTER TABLE holds REPLICA IDENTITY DEFAULT")
    wait_until(lambda: execute_sql(target, "SELECT id FROM holds") == [(2,)], timeout_seconds=5)
    print(execute_sql(target, "SELECT state, error_message FROM tallydb_subscriptions"))
    check_equal("rows of the subscriber", execute_sql(target, "SELECT id FROM holds ORDER BY id"), [(2,)])
exit_with_result()
