# flags: long
"""While only the A queries of dual-stack names fail, a reset of the peer connections stops the group (C44).

Trigger: each name has an A and an AAAA record, and the nodes listen on IPv4. The script's own DNS server
answers the A queries with SERVFAIL.
Cause: AddressResolver::State::RunQuery replaces the cached addresses with the partial answer, so a
reconnection does not try the address that last worked.
--control answers both query types with SERVFAIL.
"""
import socket
import struct
import subprocess
import threading
import time

from consensus_support import (IS_CONTROL, check_equal, execute_sql, exit_with_result, open_connection,
                               open_group, wait_until)

TYPE_A, TYPE_AAAA, SERVFAIL = 1, 28, 2
failing_types = set()


def serve_queries(server):
    """Resolves dbN.test to 127.0.10.(N + 1) and to ::1."""
    while True:
        query, client_address = server.recvfrom(512)
        name_end = query.index(b"\0", 12) + 1
        query_type = int.from_bytes(query[name_end:name_end + 2], "big")
        record = b""
        if query[12:15] == b"\3db" and query_type not in failing_types:
            address = (bytes([127, 0, 10, int(query[15:16]) + 1]) if query_type == TYPE_A
                       else socket.inet_pton(socket.AF_INET6, "::1"))
            record = struct.pack(">HHHIH", 0xC00C, query_type, 1, 0, len(address)) + address
        header = struct.pack(">5H", 0x8180 | (0 if record else SERVFAIL), 1, bool(record), 0, 0)
        server.sendto(query[:2] + header + query[12:name_end + 4] + record, client_address)


with open_group(0) as group:
    dns_server = socket.socket(type=socket.SOCK_DGRAM)
    dns_server.bind(("127.0.0.1", 53))
    threading.Thread(target=serve_queries, args=(dns_server,), daemon=True).start()
    resolver_path = group.root / "resolv.conf"
    resolver_path.write_text("nameserver 127.0.0.1\n")
    # The mount exists only in this script's mount namespace.
    subprocess.run(["mount", "--bind", resolver_path, "/etc/resolv.conf"], check=True)
    nodes = [group.create_node() for _ in range(4)]
    for node in nodes:
        node.host = f"db{node.index}.test"

        def initialize_directory(*options, node=node, initialize=node.initialize_directory):
            initialize(*options)
            node.update_settings(sql_listen_address=f"0.0.0.0:{node.sql_port}", http_address="",
                                 peer_listen_address=f"0.0.0.0:{node.sql_port + 10}")
        node.initialize_directory = initialize_directory
    group.found_group(nodes)
    for node in nodes:  # Each node resolves every peer's name.
        group.promote_node(node)
        time.sleep(0.5)
    for node in nodes:
        node.host = "127.0.0.1"  # The SQL client does not depend on DNS.
    connection = group.connect()
    execute_sql(connection, "CREATE TABLE payments (amount int)")

    failing_types.update([TYPE_A, TYPE_AAAA] if IS_CONTROL else [TYPE_A])
    time.sleep(3)
    port_filter = " or ".join(f"dport = :{node.sql_port + 10}" for node in nodes)
    # Closes sockets only in this script's network namespace.
    subprocess.run(["ss", "--kill", "--tcp", port_filter], check=True, capture_output=True)
    time.sleep(3)
    row_count = wait_until(
        lambda: execute_sql(open_connection(nodes, "read-write"), "INSERT INTO payments VALUES (1)"), 15)
    check_equal("row count of an INSERT after the reset", row_count, 1)
exit_with_result()
