"""The audit log shows a statement as committed although a rollback to a savepoint has undone it.

It also has no end for the transaction of a client that disconnects, and a long token hides the clauses after it.
"""
import json
import time

from access_support import MonitoredServer, execute_checked, exit_with_failures

PADDING = "x" * 17000
TEXTS_BY_STATEMENT = {
    f"ALTER ROLE teller PASSWORD 'secret{PADDING}' SUPERUSER": "ALTER ROLE teller PASSWORD $1 SUPERUSER",
    f"ALTER ROLE teller PASSWORD $a$secret'{PADDING}$a$SUPERUSER": "ALTER ROLE teller PASSWORD $1 SUPERUSER",
    f"ALTER ROLE teller PASSWORD E'a\\'secret'\n'secret' --{PADDING}\nLOGIN": "ALTER ROLE teller PASSWORD $1 LOGIN",
    f"ALTER{'/* /**/ */' * 2000}ROLE{' ' * 17000}teller LOGIN": "ALTER ROLE teller LOGIN",
    f'CREATE ROLE "{PADDING}" SUPERUSER': f'CREATE ROLE "{PADDING[:127]}" SUPERUSER'}

with MonitoredServer() as node:
    session = node.connect()
    execute_checked(session, "BEGIN; CREATE ROLE teller; SAVEPOINT changes")
    for statement in TEXTS_BY_STATEMENT:
        execute_checked(session, statement)
    execute_checked(session, "ROLLBACK TO changes; ROLLBACK TO changes")
    session.close()
    deadline = time.monotonic() + 10
    while "transaction_end" not in node.read_log() and time.monotonic() < deadline:
        time.sleep(0.01)
    records = [json.loads(line.removeprefix("AUDIT: ")) for line in node.read_log().splitlines()
               if line.startswith("AUDIT: ")]
actual = [(record["event"], record.get("statement") or record.get("statement_count") or record.get("outcome"))
          for record in records if record["event"] != "login"]
expected = [("role", "CREATE ROLE teller"), *[("role", text) for text in TEXTS_BY_STATEMENT.values()],
            ("savepoint_rollback", str(len(TEXTS_BY_STATEMENT))), ("transaction_end", "rollback")]
exit_with_failures([] if actual == expected else [f"expected={expected}, actual={str(actual)[:2000]}"])
