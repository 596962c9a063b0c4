# flags: long
"""The host of `cutover` loses its power or its network while the source is fenced. PostgreSQL keeps the command's idle session, and with
it the advisory lock, until its TCP keepalive expires (over 2 hours by default). Until then both sides refuse writes, and each repetition,
cutover in the other direction and `finish` fails with "another command is changing migration", without naming the session.

Promise: no failure leaves both sides fenced without a command that ends it; docs/migration.md ("if the command was killed, repeat it";
"Each step can be repeated after an interruption"); O123, O128.
Cause: MigrationSide::Connect (src/cli/migration_side.cc) sets no tcp_keepalives_* or tcp_user_timeout for its PostgreSQL session, and
the session setup disables idle_session_timeout and idle_in_transaction_session_timeout. client_connection_check_interval needs a FIN.
--control kills the command without dropping its packets.
"""
import signal
import subprocess
import time

from migration_support import (IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, start_migrate,
                               try_migrate, wait_until)

RECOVERY_TIMEOUT_SECONDS = 150
INSERT = "INSERT INTO transfers (amount) VALUES (2)"

with open_postgresql() as source, open_group() as target:
    source.execute_sql("CREATE TABLE transfers (id bigserial PRIMARY KEY, amount int); INSERT INTO transfers (amount) VALUES (1)")
    run_migrate("start", source, target)
    with source.connect() as connection:
        connection.execute("BEGIN; SELECT nextval('transfers_id_seq')")  # Keeps the cutover behind its fence for 1 s.
        process = start_migrate("cutover", source, target)
        [(client_port,)] = wait_until(lambda: source.execute_sql(
            "SELECT client_port FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query LIKE 'ALTER SEQUENCE%'"))
        process.send_signal(signal.SIGSTOP)
    time.sleep(0.5)  # The kernel acknowledges the last reply of the server.
    if not IS_CONTROL:
        subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"""table inet lost_host {{ chain input {{
            type filter hook input priority 0; tcp sport {client_port} drop; tcp dport {client_port} drop; }}; }}""")
    process.kill()
    process.wait()
    deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
    results = []
    while 1 not in results and time.monotonic() < deadline:
        for step, first_side, second_side in [("cutover", source, target), ("cutover", target, source), ("finish", source, target)]:
            try_migrate(step, first_side, second_side)
            results = [side.try_sql(INSERT) for side in (source, target)]
            if 1 in results:
                break
    check_equal(f"sides that accept writes after {RECOVERY_TIMEOUT_SECONDS} s", results.count(1), 1)
exit_with_result()
