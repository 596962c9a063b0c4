"""A worker that runs the LISTEN recipe of docs/sql-sessions.md in one transaction never learns of a job that arrives meanwhile.

LISTEN takes effect at COMMIT, after the snapshot of the SELECT, as in PostgreSQL, whose manual says to commit it first.
psycopg and every other driver without autocommit put both statements into one transaction, and FOR UPDATE needs one.
"""
import re
from pathlib import Path

from audit_support import check_equal, execute_sql, exit_with_result, open_group, wait_until
from payments_support import IS_CONTROL, read_code_block

statements = [text for text in read_code_block("sql-sessions.md", "LISTEN jobs").split(";") if text.strip()]
section = re.search(r"## Notifications.*?```", Path("docs/sql-sessions.md").read_text(), re.S)[0]
if IS_CONTROL or re.search(r"commit (it|that|the|`LISTEN`)|its own transaction|autocommit", section):
    statements.insert(1, "COMMIT")
with open_group(17100, 1) as group:
    producer, worker = group.connect(), group.connect()
    execute_sql(producer, "CREATE TABLE jobs (id bigint PRIMARY KEY, state text); INSERT INTO jobs VALUES (1, 'new')")
    worker.autocommit = False
    print([execute_sql(worker, statement) for statement in statements])
    execute_sql(producer, "INSERT INTO jobs VALUES (2, 'new'); NOTIFY jobs")
    worker.commit()
    check_equal("job 2 is notified", bool(wait_until(lambda: worker.poll() or worker.notifies, 3)), True)
exit_with_result()
