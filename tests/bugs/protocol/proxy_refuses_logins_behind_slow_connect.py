# flags: long
"""A node's host name has an IPv6 address whose packets are dropped, and a working IPv4 address. libpq reaches the node, but the proxy refuses
every login of a client that retries. A resolver that needs --timeout seconds has the same path.

Promise (S70): drivers find the primary through the proxy as they do without it.
Cause: the reply timer of Forwarder includes the connection to the node, and equals the timeout of its first address. The connection then
succeeds without a client, and closes after kIdleTimeout, while the retry uses the next link. --control drops no packet.
"""
import socket
import subprocess

import psycopg2

from audit_support import check_equal, exit_with_result, open_group, wait_until
from clients_support import IS_CONTROL

with open_group(24700, 1) as group:
    (group.root / "hosts").write_text("127.0.0.1 localhost\n::1 db1\n127.0.0.1 db1\n")
    subprocess.run(["mount", "--bind", group.root / "hosts", "/etc/hosts"], check=True)  # In the mount namespace of this script.
    if not IS_CONTROL:
        subprocess.run(["nft", "-f", "-"], text=True, check=True,
                       input="table ip6 faults {\nchain input {\ntype filter hook input priority 0; drop\n}\n}\n")
    listen_port = group.base_port + 50
    group.start_process(["proxy", "--host", "db1", "--port", group.base_port, "--listen-port", listen_port, "--timeout", 2], group.root / "proxy.log")
    assert wait_until(lambda: socket.create_connection(("127.0.0.1", listen_port)).close() or True, 5), "the proxy does not listen"

    def try_login(**options):
        try:
            psycopg2.connect(user="tallydb", password=group.password, dbname="tallydb", **options).close()
            return "connected"
        except psycopg2.OperationalError as error:
            return str(error).split("FATAL:")[-1].strip()

    assert try_login(host="db1", port=group.base_port, connect_timeout=2) == "connected"
    check_equal("results of six logins", {try_login(host="127.0.0.1", port=listen_port) for _ in range(6)}, {"connected"})
exit_with_result()
