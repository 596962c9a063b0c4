# flags: long 0.1.0
"""A REPEATABLE READ transaction on the primary reads other system table rows after `upgrade finalize`.

Trigger: a direct upgrade from 0.1.0, and a snapshot from before the finalization, as that of a running
pg_dump. Cause: on a primary, CatalogCache::GetCatalog decodes the snapshot's catalog with the current group
format. That catalog does not store has_version1_origin yet, so it gets the locale and the OIDs of a new
group. --control omits the finalization.
"""
from audit_support import check_equal, execute_sql, exit_with_result
from upgrade_support import (IS_CONTROL, NEW_EXECUTABLE, OLD_EXECUTABLE, finalize_upgrade, open_release_group,
                             restart_nodes)

STATEMENTS = ["SELECT datctype FROM pg_database",
              "SELECT relname FROM pg_class JOIN watched_relations ON relation = oid"]

with open_release_group(OLD_EXECUTABLE, 23000) as group:
    execute_sql(group.connect(), """CREATE TABLE watched_relations (relation regclass);
        INSERT INTO watched_relations VALUES ('information_schema.tables')""")
    restart_nodes(group, NEW_EXECUTABLE)
    reader = group.connect()
    execute_sql(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE watched_relations")
    expected_results = [execute_sql(reader, statement) for statement in STATEMENTS]
    if not IS_CONTROL:
        finalize_upgrade(group)
    for statement, expected in zip(STATEMENTS, expected_results):
        check_equal(statement, execute_sql(reader, statement), expected)
exit_with_result()
