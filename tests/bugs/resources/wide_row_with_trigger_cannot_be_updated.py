# flags: long
"""With default settings and 1 GiB of memory, a BEFORE UPDATE trigger makes a stored row of 4.5 MB read-only.

UPDATE of another column fails with 53200 on an idle node. Cause: the trigger holds four copies of the
row, but the limit of large values is three times the message size or the widest row. The script mocks a
control group in its own mount namespace. --control omits the trigger.
"""
import os
import subprocess
import sys
from pathlib import Path

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql

if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--in-namespace"])
subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/sys/fs/cgroup"], check=True)
for directory in (Path("/sys/fs/cgroup"), Path("/sys/fs/cgroup/memory")):
    directory.mkdir(exist_ok=True)
    (directory / "memory.max").write_text(str(1 << 30))

with open_group(15600, 1, []) as group:
    connection = group.connect()
    execute_sql(connection, """
        CREATE TABLE documents (id int PRIMARY KEY, state text, updated_at timestamptz, body text);
        CREATE FUNCTION set_updated_at() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN NEW.updated_at := now(); RETURN NEW; END'""")
    if "--control" not in sys.argv:
        execute_sql(connection, "CREATE TRIGGER set_updated_at BEFORE UPDATE ON documents "
                                "FOR EACH ROW EXECUTE FUNCTION set_updated_at()")
    execute_sql(connection, "INSERT INTO documents VALUES (1, 'new', now(), repeat('x', 4500000))")
    result = try_sql(connection, "UPDATE documents SET state = 'settled' WHERE id = 1")
    check_equal("row count of UPDATE", result, 1)
exit_with_result()
