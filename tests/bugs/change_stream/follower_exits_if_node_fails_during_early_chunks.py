# flags: long
"""`log dump --follow --dir --from-now` exits if its node stops while it prints the chunks of a transaction that precedes the stream.

A large prepare makes the run deterministic. Running uploads take the same path.
Promise: log-dump.md: "With --dir, the stream continues from another node after a failure".
Cause: StartStream sets is_writing_ around WriteOpenTransactions, which reads each chunk from the snapshot of one node, so Run retries no error.
--control stops the node after those chunks.
"""
import signal
import subprocess
import sys
import time

from audit_support import EXECUTABLE, check_equal, execute_sql, exit_with_result, open_group

IS_CONTROL = "--control" in sys.argv

with open_group(17400, 4, ["memory_budget_mb=512"]) as group:
    connection = group.connect()
    execute_sql(connection, "CREATE TABLE payments (id int PRIMARY KEY, document text)")
    execute_sql(connection, "BEGIN; INSERT INTO payments SELECT i, repeat(md5(i::text), 60) FROM generate_series(1, 10000) i; PREPARE TRANSACTION 'batch'")
    time.sleep(1)
    follower = subprocess.Popen([EXECUTABLE, "log", "dump", "--follow", "--dir", group.directory, "--from-now"], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    group.processes.append(follower)
    for line in follower.stdout:
        if not IS_CONTROL or '"type":"prepare"' in line:
            break
    for index in range(4):  # A rolling restart includes the node of the follower.
        group.stop_node(index, signal.SIGTERM)
        group.start_node(index)
        group.connect(index)
    execute_sql(group.connect(), "COMMIT PREPARED 'batch'")
    has_commit = any('"type":"commit_prepared"' in line for line in follower.stdout)
    follower.kill()
    check_equal("the stream has the commit, and its error text", (has_commit, follower.stderr.read()), (True, ""))
exit_with_result()
