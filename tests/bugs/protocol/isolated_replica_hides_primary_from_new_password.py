# flags: open
"""While one replica is cut off from its peers, clients with a new role or password cannot reach the healthy primary.

The replica precedes the primary in the host list, and still has the earlier roles. It refuses the login with 28P01, after which
libpq tries no other host. The credential rotation of docs/security.md therefore stops every new connection of an application
for as long as the isolation lasts, although the replica knows that it has lost the primary, and fails its health check. A
lagging PostgreSQL standby has the same effect, but host lists are how this manual's clients find the primary.

Promises: S67 (a list of hosts with target_session_attrs=read-write finds the primary) and P6 in docs/guarantees.md.

Cause: RunScramExchange (src/pgwire/startup.cc) reports 28P01 from a catalog of any age. A fix is to answer 57P03 for a failed
login while the replica's lag is unknown or above that of its health check.

--control omits the isolation.
"""
import subprocess
import time

import psycopg2

from audit_support import check_equal, execute_sql, exit_with_result, open_group
from clients_support import IS_CONTROL

with open_group(27500) as group:
    primary_index = group.get_primary_index()
    replica_index = (primary_index + 1) % group.node_count
    group.connect(replica_index).close()
    if not IS_CONTROL:
        subprocess.run(["nft", "add table inet cut; add chain inet cut output { type filter hook output priority 0; }; "
                        f"add rule inet cut output tcp dport {group.base_port + 10 + replica_index} drop"], check=True)
    execute_sql(group.connect(primary_index), "CREATE USER payments_2 PASSWORD 'other secret'")
    time.sleep(7)
    try:
        psycopg2.connect(host="127.0.0.1,127.0.0.1", port=f"{group.base_port + replica_index},{group.base_port + primary_index}",
                         user="payments_2", password="other secret", dbname="tallydb", target_session_attrs="read-write").close()
        outcome = "connected"
    except psycopg2.OperationalError as error:
        outcome = str(error).strip()
    check_equal("the new role's connection to the primary, 7 s after its creation", outcome, "connected")
exit_with_result()
