# flags: long
"""The group stays down after two nodes restart with each other's IP address and DNS follows two seconds later.

The peer addresses are host names and do not change, as with DHCP or rescheduled containers. Until DNS is updated, the two
running nodes connect "db2" to the process of db3 and "db3" to that of db2. TLS accepts that, because all nodes have the
same key. Cause: TcpTransport::GetConnection resolves a name only when it has no connection, and Raft::HandleMessage drops a
message for another recipient_id without closing its connection. So the misdirected connections are never replaced.
With --control, DNS is updated before the nodes start.
"""
import subprocess
import time

from consensus_support import IS_CONTROL, check_equal, exit_with_result, open_group, require_result

with open_group(0) as group:
    hosts_path = group.root / "hosts"
    nodes = [group.create_node() for _ in range(4)]
    ip_addresses = {node: f"127.0.10.{node.index + 1}" for node in nodes}

    def write_hosts_file():
        with open(hosts_path, "r+") as file:
            file.write("127.0.0.1 localhost\n" + "".join(f"{ip_addresses[node]} {node.host}\n" for node in nodes))

    for node in nodes:
        node.host, node.sql_port = f"db{node.index}.test", 20000
    hosts_path.touch()
    write_hosts_file()
    subprocess.run(["mount", "--bind", hosts_path, "/etc/hosts"], check=True)  # In this script's mount namespace only.
    group.found_group(nodes)
    group.promote_node(nodes[0])
    group.commit_sql("CREATE TABLE payments (id int PRIMARY KEY)")

    for node in nodes[2:]:
        node.stop_server()
    ip_addresses[nodes[2]], ip_addresses[nodes[3]] = ip_addresses[nodes[3]], ip_addresses[nodes[2]]
    if IS_CONTROL:
        write_hosts_file()
    time.sleep(3)
    for node in nodes[2:]:
        # Equivalent to 0.0.0.0 on a machine of its own.
        node.update_settings(sql_listen_address=f"{ip_addresses[node]}:20000", http_address="",
                             peer_listen_address=f"{ip_addresses[node]}:20010")
        node.start_server()
    time.sleep(2)
    write_hosts_file()
    has_primary = group.try_connect(timeout_seconds=60) is not None
    print(group.get_status_text(nodes[0]))
    require_result(all(node.is_running() for node in nodes), "a server has exited")
    check_equal("a primary exists within 60 s after all four nodes run and DNS is correct", has_primary, True)
exit_with_result()
