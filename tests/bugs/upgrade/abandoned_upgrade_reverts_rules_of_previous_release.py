# flags: long 0.1.0 0.2.0 0.3.0
"""A group that 0.2.0 has finalized returns to the rules of 0.1.0, if release 0.3.0 once ran it at format 1.

Trigger: 0.1.0, 0.3.0 with one GRANT on the schema public, a return, and then an upgrade through
0.2.0, which is finalized. Rows that 0.2.0 has stored then violate their CHECK, and lookups miss rows.
Cause: DecodeCatalogObject sets has_version1_origin at format 1, so every write of the database's row stores
it, as does a refused `upgrade finalize`. Releases 0.1.0 and 0.2.0 leave it there. --control omits the GRANT.
"""
import os

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from upgrade_support import (IS_CONTROL, NEW_EXECUTABLE, OLD_EXECUTABLE, RELEASE_3_EXECUTABLE,
                             open_release_group, restart_nodes, run_executable)

PREVIOUS_EXECUTABLE = os.environ["TALLYDB_0_2_0"]
STATEMENTS = ["SELECT count(*) FROM customers WHERE lower(name) = 'éva'", "UPDATE customers SET name = name"]

with open_release_group(OLD_EXECUTABLE, 23000) as group:
    execute_sql(group.connect(), """CREATE ROLE clerk;
        CREATE TABLE customers (name text, name_hash int CHECK (name_hash = hashtext(name)))""")
    restart_nodes(group, RELEASE_3_EXECUTABLE)
    if not IS_CONTROL:
        execute_sql(group.connect(), "GRANT CREATE ON SCHEMA public TO clerk")
    restart_nodes(group, OLD_EXECUTABLE)
    restart_nodes(group, PREVIOUS_EXECUTABLE)
    run_executable(PREVIOUS_EXECUTABLE, "upgrade", "finalize", "--dir", group.directory)
    execute_sql(group.connect(), "INSERT INTO customers VALUES ('Éva', hashtext('Éva'))")
    expected_results = [execute_sql(group.connect(), statement) for statement in STATEMENTS]
    restart_nodes(group, NEW_EXECUTABLE)
    for statement, expected in zip(STATEMENTS, expected_results):
        check_equal(statement, try_sql(group.connect(), statement), expected)
exit_with_result()
