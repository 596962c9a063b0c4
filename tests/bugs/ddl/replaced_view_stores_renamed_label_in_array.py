"""CREATE OR REPLACE VIEW commits an array literal with a renamed label, and the view is then unreadable.

Trigger: the replacement waits for ALTER TYPE ... RENAME VALUE. Cause: RefreshEnumLiterals
(src/sql/ddl/view_statement.cc) skips every literal whose type is not the enum itself.
--control rolls the rename back.
"""
from schema_support import IS_CONTROL, execute_checked, is_blocked, report_failures, wait_until
from servers import Session, TallyServer

failures = []
with TallyServer(24640) as server:
    client, migrator = Session(server.dsn), Session(server.dsn)
    execute_checked(migrator, """CREATE TYPE state AS ENUM ('open', 'held');
        CREATE VIEW active_states AS SELECT 'open'::state AS state""")
    execute_checked(migrator, "BEGIN; ALTER TYPE state RENAME VALUE 'open' TO 'pending'")
    client.send_query("CREATE OR REPLACE VIEW active_states AS"
                      " SELECT unnest('{open,held}'::state[]) AS state")
    assert wait_until(lambda: is_blocked(migrator, client))
    execute_checked(migrator, "ROLLBACK" if IS_CONTROL else "COMMIT")
    replacement = client.receive_result(30)
    if (result := client.execute("TABLE active_states")).sqlstate:
        failures.append(f"after {replacement}: {result}")
report_failures(failures)
