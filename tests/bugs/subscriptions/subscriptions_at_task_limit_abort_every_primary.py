# flags: open
"""Subscriptions that reach the node's task limit abort the primary, and then each node that is elected after it.

Each subscription starts about 19 threads, and more for its copy; their number has no limit. The definitions are replicated,
so the group stays down, also after a restart, until the operator raises the limit. Here the three nodes are allowed 250
threads each (RLIMIT_NPROC; TasksMax and a container's pids limit act alike). Needs root.

Promise: no crash. The known issues name only a seed and a backup at the task limit; CHANGELOG.md lists the abort as fixed.
Cause: RowPrefetcher, StreamReceiver, SubscriptionWorker, CopyRound and RunOnSource (src/sql/session/apply/,
src/sql/ddl/subscription_statements.cc) construct std::jthread, and nothing catches its std::system_error.
An error for the statement or the subscription passes. --control sets no limit.
"""
import contextlib
import os
import pathlib
import shutil
import tempfile
import time
import types

from access_controls_support import IS_CONTROL, execute_checked, exit_with_failures, format_connection_string, open_session, run_group
from servers import Session
from support.server_node import PASSWORD, ServerNode
from support.waiting import wait_until

TASK_LIMIT, SUBSCRIPTION_COUNT = 250, 15
FIRST_USER_ID = 200_000 + int.from_bytes(os.urandom(2), "big") * 4  # RLIMIT_NPROC counts the threads of a user.


def start_nodes(root):
    (root / "password").write_text(PASSWORD)
    (root / "password").chmod(0o644)
    executable = shutil.copy(os.environ["TALLYDB"], root)
    group = types.SimpleNamespace(root=root, settings=["memory_budget_mb=256", "sql_thread_count=1"], credentials_path=root / "node0/group.pem")
    nodes = [ServerNode(group, index) for index in range(3)]
    for node in nodes:
        node.executable = executable
        if node is nodes[0]:
            node.initialize_directory("--password-file", root / "password", "--found-with", ",".join(other.peer_address for other in nodes[1:]))
        else:
            node.initialize_joining_node(nodes[:1])
        user_id = FIRST_USER_ID + node.index
        for path in [node.directory, *node.directory.rglob("*")]:
            os.chown(path, user_id, user_id)
        node.command_prefix = ["prlimit", "--core=0", *([] if IS_CONTROL else [f"--nproc={TASK_LIMIT}"]),
                               "setpriv", f"--reuid={user_id}", f"--regid={user_id}", "--clear-groups"]
        node.start_server()
    return nodes


def connect_to_primary(nodes):
    ports = ",".join(str(node.sql_port) for node in nodes)
    return wait_until(lambda: Session(f"host=127.0.0.1,127.0.0.1,127.0.0.1 port={ports} user=tallydb password={PASSWORD} "
                                      "target_session_attrs=read-write"), "a primary answers", ignored_errors=ConnectionError)


with run_group() as source, tempfile.TemporaryDirectory() as directory:
    os.chmod(directory, 0o755)
    nodes = start_nodes(pathlib.Path(directory))
    publisher, subscriber = open_session(source), connect_to_primary(nodes)
    for index in range(SUBSCRIPTION_COUNT):
        execute_checked(publisher, f"CREATE TABLE t{index} (id integer PRIMARY KEY); CREATE PUBLICATION p{index} FOR TABLE t{index}")
        execute_checked(subscriber, f"CREATE TABLE t{index} (id integer PRIMARY KEY)")
        execute_checked(subscriber, f"CREATE SUBSCRIPTION s{index} CONNECTION '{format_connection_string(source)}' "
                                    f"PUBLICATION p{index} WITH (enabled = false)")
    print(subscriber.execute("; ".join(f"ALTER SUBSCRIPTION s{index} ENABLE" for index in range(SUBSCRIPTION_COUNT))))
    time.sleep(6)
    failures = [f"node{node.index} exited with {node.process.poll()}: {node.log_path.read_text(errors='replace').splitlines()[-1][:200]}"
                for node in nodes if not node.is_running()]
    for node in nodes:
        if not node.is_running():
            node.start_server()
    time.sleep(6)
    if aborted_indexes := [node.index for node in nodes if not node.is_running()]:
        failures.append(f"after a restart, the nodes {aborted_indexes} have ended again")
    for node in nodes:
        with contextlib.suppress(OSError):
            node.stop_server()
exit_with_failures(failures)
