# flags: open
"""A source that asks for very many SCRAM iterations makes CREATE SUBSCRIPTION ignore its timeout, and stalls other subscriptions.

100 million iterations take about 45 s, and the maximum about 16 minutes. Any role of the source can store such a verifier for itself.

Promises: statement_timeout ends a statement; S155 (a subscription applies the source's transactions).
Cause: ScramClient::HandleServerFirst (src/base/scram.cc) derives the keys without a bound or a stop token. RunOnSource waits for it, and
StartSubscriptionService (src/sql/session/apply/subscription_service.cc) joins a stopped worker before it starts any other.
A refusal passes. --control uses 4,096 iterations.
"""
import base64
import time

from access_controls_support import (IS_CONTROL, execute_checked, exit_with_failures, format_connection_string, open_session,
                                     run_group, wait_for_subscription)
from support.waiting import wait_until

ITERATION_COUNT, MAXIMUM_DELAY_SECONDS = 4096 if IS_CONTROL else 30_000_000, 4
KEY = base64.b64encode(bytes(32)).decode()

with run_group() as source, run_group() as target:
    publisher, subscriber = open_session(source), open_session(target)
    for session in (publisher, subscriber):
        execute_checked(session, "CREATE TABLE transfers (id integer PRIMARY KEY)")
    execute_checked(publisher, f"""CREATE PUBLICATION wallets FOR TABLE transfers;
        CREATE USER capture REPLICATION PASSWORD 'SCRAM-SHA-256${ITERATION_COUNT}:{KEY}${KEY}:{KEY}'""")
    execute_checked(subscriber, f"CREATE SUBSCRIPTION healthy CONNECTION '{format_connection_string(source)}' PUBLICATION wallets")
    wait_for_subscription(subscriber)
    creation = f"CREATE SUBSCRIPTION slow CONNECTION '{format_connection_string(source, 'capture')}' PUBLICATION wallets"
    delays_seconds, start_time = {}, time.monotonic()
    execute_checked(subscriber, "SET statement_timeout = '1s'")
    assert subscriber.execute(creation, timeout_seconds=120).sqlstate
    delays_seconds["CREATE SUBSCRIPTION with statement_timeout = 1 s"] = time.monotonic() - start_time
    execute_checked(subscriber, f"{creation} WITH (connect = false); ALTER SUBSCRIPTION slow ENABLE")
    time.sleep(0.5)
    execute_checked(subscriber, "ALTER SUBSCRIPTION slow DISABLE; ALTER SUBSCRIPTION healthy SET (copy_workers = 2)")
    start_time = time.monotonic()
    execute_checked(publisher, "INSERT INTO transfers VALUES (1)")
    wait_until(lambda: execute_checked(subscriber, "TABLE transfers"), "the row is applied", 120)
    delays_seconds["a row of the other subscription"] = time.monotonic() - start_time
exit_with_failures([f"{name} took {seconds:.0f} s" for name, seconds in delays_seconds.items() if seconds > MAXIMUM_DELAY_SECONDS])
