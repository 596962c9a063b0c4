# flags: open long
"""After a failover at full load, the new primary starts about 12 logins a second, so nobody can connect for minutes.

Of 3,000 reconnecting clients, the first thousand saturate the SQL thread, and the others stay in `pending_logins`, also
beyond authentication_timeout_seconds. An operator, a coordinator or a cancel request queues behind them. Before the failover,
under the same load, a login takes under a second.
Promise: C63 (12,000 sessions, with a reserve for superusers; a login is pending for at most 30 s), C19, C67.
Cause: WireServer::ScheduleConnectionStarts (pgwire/wire_server.cc) starts four sockets, and then queues again at the end of
the low-priority FIFO, which holds the next transaction of every session. The time for n connections of one SQL thread
is about n * n / (8 * its commit rate).
With --control, the primary is not killed.
"""
import sys
import time

import psycopg
from limits_support import IS_CONTROL, LimitedGroup, print_event, wait_until

LOGIN_TIMEOUT_SECONDS = 20

with LimitedGroup(cores_per_node=2, volume_mb=3000, memory_budget_mb=1024, tls_mode="required") as group:
    group.run_benchmark(workload="mix", accounts=200000, duration=0)
    primary = group.wait_for_primary()
    group.start_benchmark(workload="mix", connections=3000, duration=1000, progress_interval=10)
    wait_until(lambda: primary.get_metrics().get("sessions", 0) >= 3000, "3,000 sessions")
    time.sleep(3)
    if not IS_CONTROL:
        primary.stop_server()
    time.sleep(3)
    primary = group.wait_for_primary()
    start_time, has_logged_in = time.monotonic(), True
    try:
        primary.connect(connect_timeout=LOGIN_TIMEOUT_SECONDS).close()
    except psycopg.OperationalError:
        has_logged_in = False
    metrics = primary.get_metrics()
    summary = f"{metrics['sessions']:.0f} sessions and {metrics['pending_logins']:.0f} pending logins"
    print_event(f"the login ended after {time.monotonic() - start_time:.1f} s, with {summary}")
if not has_logged_in:
    print(f"FAIL: a superuser could not log in within {LOGIN_TIMEOUT_SECONDS} s; the new primary has {summary}")
    sys.exit(1)
