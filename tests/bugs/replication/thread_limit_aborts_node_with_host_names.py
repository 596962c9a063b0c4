# flags: long
"""Every node whose peers have host names aborts if it cannot create a thread for one second.

Trigger: the server's user reaches RLIMIT_NPROC (or the unit reaches TasksMax) while the group is idle.
Cause: AddressResolver::ResolveAddress starts a std::thread for each query, which now repeats each second,
and nothing handles its std::system_error. With --control, the peer addresses are numeric.
"""
import os
import subprocess
import time

from consensus_support import IS_CONTROL, check_equal, exit_with_result, open_group

USER_ID = 1_000_000 + os.getpid()  # RLIMIT_NPROC does not apply to root.


def set_process_limit(node, soft_limit):
    subprocess.run(["prlimit", "--pid", str(node.process.pid), f"--nproc={soft_limit}:"], check=True,
                   user=USER_ID, group=USER_ID)


with open_group(0) as group:
    nodes = [group.create_node() for _ in range(3)]
    for node in nodes:
        node.host = "127.0.0.1" if IS_CONTROL else "localhost"
    group.found_group(nodes)
    for node in nodes:
        node.stop_server()
    subprocess.run(["chown", "-R", f"{USER_ID}:{USER_ID}", group.root], check=True)
    for node in nodes:
        with open(node.log_path, "ab") as output:
            node.process = subprocess.Popen([node.executable, "server", "--data-dir", node.directory],
                                            stdout=output, stderr=output, user=USER_ID, group=USER_ID)
    group.wait_for_nodes(nodes)
    group.commit_sql("CREATE TABLE payments (id int)")
    time.sleep(2)
    for node in nodes:
        set_process_limit(node, 1)
    time.sleep(3)
    print(nodes[0].log_path.read_text()[-1500:])
    check_equal("exit codes", [node.process.poll() for node in nodes], [None] * 3)
    if all(node.is_running() for node in nodes):
        check_equal("inserted row count", group.commit_sql("INSERT INTO payments VALUES (1)"), 1)
exit_with_result()
