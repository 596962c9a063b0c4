# flags: long guest
"""A primary that returns to a memory snapshot before any election omits an acknowledged commit from a read that a replica has confirmed.

The node is not isolated: its reply waits for a replica's response. EpochProber::MakeResponse holds only the epoch and the boot nonce,
so IsConfirmation accepts it although that replica has entries of this epoch which the primary has forgotten.
election_timeout_ms exceeds the duration of loadvm. --control omits loadvm. virtual_machine_support.py lists the required packages.
With --lagging-witness, only one replica responds, which has not received the commit.
"""
import signal
import subprocess
import sys
import threading
import time

from recovery_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, require_result, try_sql
from virtual_machine_support import GUEST_ADDRESS, HOST_ADDRESS, start_virtual_machine

QUERY = "SELECT note FROM payments ORDER BY 1"
HAS_LAGGING_WITNESS = "--lagging-witness" in sys.argv


def signal_replicas(signal_number):
    for replica in replicas:
        replica.process.send_signal(signal_number)


with open_group(0, ["tls_mode=optional", "max_primary_delay_ms=5000", "election_timeout_ms=15000"]) as group:
    for command in ("tuntap add tap0 mode tap", f"address add {HOST_ADDRESS}/24 dev tap0", "link set tap0 up"):
        subprocess.run(["ip", *command.split()], check=True)
    *replicas, guest_node = [group.create_node() for _ in range(4)]
    for node in group.nodes:
        node.host = GUEST_ADDRESS if node is guest_node else HOST_ADDRESS
    monitors = []
    guest_node.start_server = lambda: monitors.append(start_virtual_machine(guest_node))
    group.found_group(group.nodes)
    run_monitor_command = monitors[0]
    group.commit_sql("CREATE TABLE payments (note text PRIMARY KEY)")
    group.promote_node(guest_node)
    connection, pooled_connection = group.connect([guest_node]), group.connect([guest_node])
    execute_sql(connection, "INSERT INTO payments VALUES ('1 before the snapshot')")
    require_result(group.wait_for_old_disk_tolerance(guest_node), "the group tolerates no old disk")
    execute_sql(pooled_connection, QUERY)
    time.sleep(2)
    if HAS_LAGGING_WITNESS:
        subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"""add table ip lag
            add chain ip lag input {{ type filter hook input priority 0; }}
            add rule ip lag input ip saddr {GUEST_ADDRESS} tcp dport {replicas[0].sql_port + 10} drop
            """)
    run_monitor_command("savevm snapshot")
    require_result(try_sql(connection, "INSERT INTO payments VALUES ('2 acknowledged')") == 1, "the snapshot caused a failover")
    time.sleep(0.2)

    signal_replicas(signal.SIGSTOP)  # Only shows that the reply waits for a replica.
    run_monitor_command("stop")
    if not IS_CONTROL:
        run_monitor_command("loadvm snapshot")
    run_monitor_command("cont")
    results = []
    reader = threading.Thread(target=lambda: results.append(try_sql(pooled_connection, QUERY)), daemon=True)
    reader.start()
    time.sleep(0.3)
    require_result(not results, f"the read did not wait for a replica: results={results}")
    if HAS_LAGGING_WITNESS:
        subprocess.run(["nft", "delete", "table", "ip", "lag"], check=True)
        replicas[0].process.send_signal(signal.SIGCONT)
        reader.join(10)
    signal_replicas(signal.SIGCONT)
    reader.join(40)
    require_result(results, "the read has no result")
    if isinstance(results[0], list):
        check_equal("rows on the primary", results[0], [("1 before the snapshot",), ("2 acknowledged",)])
    else:
        print(f"ok   the read has failed: {results[0]}")
exit_with_result()
