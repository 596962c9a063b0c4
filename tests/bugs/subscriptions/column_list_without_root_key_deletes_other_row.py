"""A group publishes a partitioned table through its root, with a column list that lacks a column of the primary key. Each partition has its
own replica identity within the list. The source accepts a DELETE, and the subscription silently deletes a row of another partition.

Promises: S155 (the subscription applies the source's transactions), S158 (a change that it cannot apply disables it).
Cause: the publisher checks the column list against the identity of the partition, but sends the listed part of the root's identity, here `id`.
The applier accepts that part as a key, and RowFinder::FindKey (src/sql/session/apply/row_finder.cc) returns the first match.
--control adds the partition column to the list.
"""
from reports_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, get_connection_string, open_group, try_sql, wait_until

QUERY = "SELECT id, reference FROM payments ORDER BY reference"


def wait_for_apply():
    [(lsn,)] = execute_sql(source, "SELECT pg_current_wal_flush_lsn()::text")
    return wait_until(lambda: execute_sql(target, f"""SELECT state, error_message FROM tallydb_subscriptions
                                                      WHERE state = 'failed' OR state = 'streaming' AND applied_lsn >= '{lsn}'"""))[0]


with open_group() as source, open_group() as target:
    execute_sql(source, "CREATE TABLE payments (id int, region int, reference text NOT NULL, PRIMARY KEY (id, region)) PARTITION BY LIST (region)")
    for region in (1, 2):
        execute_sql(source, f"""CREATE TABLE payments_{region} PARTITION OF payments FOR VALUES IN ({region});
                                CREATE UNIQUE INDEX reference_{region} ON payments_{region} (reference);
                                ALTER TABLE payments_{region} REPLICA IDENTITY USING INDEX reference_{region}""")
    execute_sql(source, f"""INSERT INTO payments VALUES (1, 1, 'kept'), (1, 2, 'deleted');
        CREATE PUBLICATION p FOR TABLE payments (id, reference{", region" if IS_CONTROL else ""}) WITH (publish_via_partition_root)""")
    execute_sql(target, "CREATE TABLE payments (id int, region int, reference text UNIQUE)")
    execute_sql(target, f"CREATE SUBSCRIPTION s CONNECTION '{get_connection_string(source)}' PUBLICATION p")
    wait_for_apply()
    print(try_sql(source, "DELETE FROM payments WHERE reference = 'deleted'"))
    state, error_message = wait_for_apply()
    print(f"{state=} {error_message=}")
    check_equal("rows", execute_sql(target, QUERY), [(1, "deleted"), (1, "kept")] if state == "failed" else execute_sql(source, QUERY))
exit_with_result()
