# flags: long 0.3.0
"""`fleet status` counts a node of release 0.1.0 as serving after `upgrade finalize`, although it receives no
further entry.

Cause: SummarizeGroup (src/cli/fleet_command.cc) uses only the role that the node reports.
--control upgrades that node too.
The script uses release 0.3.0, the oldest that can share a group with this one.
"""
import os
import signal
import time

from audit_support import check_equal, execute_sql, exit_with_result, run_command, wait_until
from upgrade_support import (IS_CONTROL, NEW_EXECUTABLE, RELEASE_3_EXECUTABLE, finalize_upgrade,
                             open_release_group, start_nodes)


def get_serving_column():
    return run_command("fleet", "status", "--topology", topology_path, check=False).stdout.split("\n")[1].split()[2]


with open_release_group(RELEASE_3_EXECUTABLE, 23480, node_count=4) as group:
    # The command finds the other members through the one that the topology lists.
    topology_path = group.root / "topology.toml"
    topology_path.write_text('data_directory = "nodes"\nsecrets_directory = "."\n[machines]\ndb1 = "127.0.0.1"\n'
                             f'[groups]\nwallets = {{ port = {group.base_port}, machines = ["db1"] }}\n')
    (group.root / "wallets.pem").symlink_to(group.get_node_directory(0) / "group.pem")
    execute_sql(group.connect(), "CREATE TABLE accounts (balance int)")
    for index in range(4 if IS_CONTROL else 3):
        group.stop_node(index, signal.SIGTERM)
        start_nodes(group, NEW_EXECUTABLE)
    check_equal("4/4 before the finalization", wait_until(lambda: get_serving_column() == "4/4"), True)
    os.kill(group.get_pid(3), signal.SIGSTOP)
    time.sleep(4)
    finalize_upgrade(group)
    os.kill(group.get_pid(3), signal.SIGCONT)
    execute_sql(group.connect(), "INSERT INTO accounts VALUES (0)")
    time.sleep(5)
    check_equal("serving members", get_serving_column(), "4/4" if IS_CONTROL else "3/4")
exit_with_result()
