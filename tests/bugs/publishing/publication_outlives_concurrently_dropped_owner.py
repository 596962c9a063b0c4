# flags: open
"""CREATE PUBLICATION succeeds after it has waited for the DROP ROLE of its own role. Every later pg_dump then fails.

The error is "role with OID ... does not exist". CREATE TABLE in the same position, and PostgreSQL 18, fail with 42704.

Promises: S66 (pg_dump works); a role that owns an object cannot be dropped.
Cause: CreatePublication (src/sql/ddl/publication_statements.cc) locks its owner, but does not check afterwards that it exists.
--control rolls the DROP ROLE back.
"""
import subprocess
import time

from access_controls_support import IS_CONTROL, PASSWORD, execute_checked, exit_with_failures, format_connection_string, open_session, run_group
from servers import POSTGRESQL_BIN

with run_group() as group:
    administrator = open_session(group)
    execute_checked(administrator, f"""CREATE ROLE connectors; GRANT CREATE ON DATABASE tallydb TO connectors;
        CREATE USER connector_1 PASSWORD '{PASSWORD}' IN ROLE connectors""")
    connector = open_session(group, "connector_1")
    execute_checked(administrator, "BEGIN; DROP ROLE connector_1")
    connector.send_query("CREATE PUBLICATION wallets")
    time.sleep(0.5)
    execute_checked(administrator, "ROLLBACK" if IS_CONTROL else "COMMIT")
    result = connector.receive_result(20)
    dump = subprocess.run([POSTGRESQL_BIN / "pg_dump", format_connection_string(group)], capture_output=True, text=True)
exit_with_failures([f"after {result}: {dump.stderr.strip()}"] * (dump.returncode != 0))
