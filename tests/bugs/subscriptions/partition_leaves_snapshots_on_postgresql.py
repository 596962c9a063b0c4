# flags: long
"""A network partition of 7 s interrupts a subscription's copy from PostgreSQL. The copy then completes, but the sessions of the first attempt
stay idle in their transactions until the source's TCP keepalive, by default for over two hours. They stop VACUUM, and block DDL on the table.

Promise (S157): a copy resumes after an interruption, and the source keeps neither a long log nor an old snapshot.
Cause: the subscriber's keepalive closes its sockets after 4 s, which the source cannot see during the partition. kSessionSetup disables
idle_in_transaction_session_timeout, and sets no tcp_keepalives_idle. --control omits the partition.
"""
import subprocess
import time

from migration_support import IS_CONTROL, Database, check_equal, exit_with_result, open_group, open_postgresql, wait_until

HOST = "10.77.0.1"
SNAPSHOT_QUERY = "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'wallets' AND state = 'idle in transaction'"

subprocess.run(["ip", "address", "add", f"{HOST}/32", "dev", "lo"], check=True)  # The subscriber uses no keepalive on loopback.
with open_postgresql(15, "-c listen_addresses=* -c wal_sender_timeout=5s -c idle_in_transaction_session_timeout=10s") as source, open_group() as target:
    with open(source.server.directory / "data/pg_hba.conf", "a") as rules:
        rules.write(f"host all all {HOST}/32 scram-sha-256\n")
    source.execute_sql("SELECT pg_reload_conf()")
    for side in (source, target):
        side.execute_sql("CREATE TABLE wallets (id int PRIMARY KEY)")
    source.execute_sql("INSERT INTO wallets SELECT generate_series(1, 2000000); CREATE PUBLICATION wallets FOR TABLE wallets")
    target.execute_sql(f"CREATE SUBSCRIPTION wallets CONNECTION '{Database(source.server, host=HOST).connection_string}' PUBLICATION wallets")
    assert wait_until(lambda: target.execute_sql("SELECT 1 FROM wallets LIMIT 1")), "the copy has not started"
    if not IS_CONTROL:
        subprocess.run(["nft", "-f", "-"], text=True, check=True,
                       input=f"table ip faults {{\nchain input {{\ntype filter hook input priority 0; ip daddr {HOST} drop\n}}\n}}\n")
        time.sleep(7)
        subprocess.run(["nft", "flush", "ruleset"], check=True)
    assert wait_until(lambda: target.execute_sql("SELECT 1 FROM tallydb_subscriptions WHERE state = 'streaming'"), 120), "the copy has not ended"
    wait_until(lambda: source.execute_sql(SNAPSHOT_QUERY) == [(0,)], 90)
    check_equal("open transactions of the copy, 90 s after its end", source.execute_sql(SNAPSHOT_QUERY), [(0,)])
    check_equal("DDL on the source", source.try_sql("SET lock_timeout = '2s'; ALTER TABLE wallets ALTER id SET STATISTICS 10, ALTER id SET DEFAULT 0"), -1)
exit_with_result()
