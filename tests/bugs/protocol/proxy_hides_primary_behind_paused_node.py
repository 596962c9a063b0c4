# flags: open long
"""Through `tallydb proxy`, pgJDBC never reaches the new primary while the former one is paused.

The URL is that of docs/clients.md. Without the proxy, pgJDBC skips the paused node after 5 s (sslResponseTimeout). With the
proxy, getConnection blocks until the node resumes, and `--timeout` has no effect. With the `socketTimeout` that
docs/deployment.md recommends, each attempt blocks for over 30 s.

Promises: S70 (drivers find the primary as they do without the proxy) and S72 (57P03 for an unreachable node).

Cause: Forwarder::ReadStartupHeader (src/proxy/forwarder.cc) answers SSLRequest itself, which ends the driver's only default
timeout, and opens a channel on an existing multiplexed connection. The kernel of the paused node answers its keepalives, and
nothing limits the wait for the first reply. A fix is to answer 57P03 if a new channel has no reply within `--timeout`.

--control connects to the nodes directly.
"""
import os
import signal
import subprocess

from audit_support import check_equal, exit_with_result, open_connection, open_group, wait_until
from clients_support import IS_CONTROL, connect_to_port, start_group_proxy

CONNECTION_TIMEOUT_SECONDS = 25
PROGRAM = """
public class Connect {
  public static void main(String[] arguments) throws Exception {
    java.sql.DriverManager.getConnection(arguments[0]).close();
    System.out.print("connected");
  }
}"""

with open_group(27500) as group:
    proxy_ports = start_group_proxy(group)
    node_ports = [group.base_port + index for index in range(group.node_count)]
    primary_index = group.get_primary_index()
    # The idle connections of a pool keep the proxy's four connections to the primary open.
    pool = [connect_to_port(group, proxy_ports[primary_index]) for _ in range(4)]
    os.kill(group.get_pid(primary_index), signal.SIGSTOP)
    other_ports = [port for index, port in enumerate(node_ports) if index != primary_index]
    assert wait_until(lambda: open_connection(other_ports, group.password, "read-write")), "no other node became the primary"

    ports = node_ports if IS_CONTROL else proxy_ports
    addresses = ",".join(f"127.0.0.1:{port}" for port in ports[primary_index:] + ports[:primary_index])
    (group.root / "Connect.java").write_text(PROGRAM)
    try:
        outcome = subprocess.run(["java", "-cp", "/usr/share/java/postgresql.jar", group.root / "Connect.java",
                                  f"jdbc:postgresql://{addresses}/tallydb?targetServerType=primary&user=tallydb&password={group.password}"],
                                 stdout=subprocess.PIPE, text=True, timeout=CONNECTION_TIMEOUT_SECONDS).stdout
    except subprocess.TimeoutExpired:
        outcome = f"blocked for {CONNECTION_TIMEOUT_SECONDS} s"
    check_equal("pgJDBC's connection to the new primary", outcome, "connected")
exit_with_result()
