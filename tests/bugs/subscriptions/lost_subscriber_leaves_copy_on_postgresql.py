# flags: open long
"""The host of a subscriber is lost during a copy from PostgreSQL. Each session with unacknowledged data keeps
its snapshot and its table lock until the kernel stops retransmitting, by default after about 15 minutes.

Promise (S157): the source keeps neither a long log nor an old snapshot.
Cause: OpenConnection sets the TCP keepalive, which does not apply to a socket with unsent data, and no tcp_user_timeout.
--control sets that on the source.
"""
import subprocess

from migration_support import IS_CONTROL, Database, check_equal, exit_with_result, open_group, open_postgresql, wait_until

HOST = "10.77.0.1"
SNAPSHOT_QUERY = "SELECT state, wait_event FROM pg_stat_activity WHERE application_name = 'wallets' AND backend_xmin IS NOT NULL"

subprocess.run(["ip", "address", "add", f"{HOST}/32", "dev", "lo"], check=True)
with open_postgresql(15, "-c listen_addresses=*" + " -c tcp_user_timeout=20s" * IS_CONTROL) as source, open_group() as target:
    with open(source.server.directory / "data/pg_hba.conf", "a") as rules:
        rules.write(f"host all all {HOST}/32 scram-sha-256\n")
    source.execute_sql("SELECT pg_reload_conf()")
    for side in (source, target):
        side.execute_sql("CREATE TABLE wallets (id int PRIMARY KEY, note text)")
    source.execute_sql("INSERT INTO wallets SELECT generate_series(1, 1000000), repeat('x', 100); CREATE PUBLICATION wallets FOR TABLE wallets")
    target.execute_sql(f"CREATE SUBSCRIPTION wallets CONNECTION '{Database(source.server, host=HOST).connection_string}' PUBLICATION wallets")
    assert wait_until(lambda: target.execute_sql("SELECT 1 FROM wallets WHERE id > 200000 LIMIT 1")), "the copy has not started"
    subprocess.run(["nft", "-f", "-"], text=True, check=True,
                   input=f"table ip faults {{\nchain input {{\ntype filter hook input priority 0; ip daddr {HOST} drop\n}}\n}}\n")
    wait_until(lambda: not source.execute_sql(SNAPSHOT_QUERY), 120)
    check_equal("sessions with a snapshot, 120 s after the loss", source.execute_sql(SNAPSHOT_QUERY), [])
    check_equal("DDL on the source", source.try_sql("SET lock_timeout = '2s'; ALTER TABLE wallets ALTER id SET DEFAULT 0"), -1)
exit_with_result()
