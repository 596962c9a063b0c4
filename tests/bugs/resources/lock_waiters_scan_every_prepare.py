# flags: open long
"""Sessions that wait for a row with many prepared holders stop the whole node: no other commit, and no login.

50,000 prepared payments hold the foreign key lock of one merchant. 3,000 sessions then wait with FOR UPDATE for that row.
Payments on other tables, which share no row with them, stop until the waiters are gone.
Promise: C59 (a forgotten prepare delays only the requests that conflict with it), C65, B5.
Cause: each waiter repeats DetectDeadlock every kDeadlockSearchInterval, and RowTable::ListBlockers (transaction/locks/row_table.cc)
visits every holder, also the prepared ones that it then omits. That is waiters * holders steps in each interval, on the event
loop and under the shard's mutex.
With --control, the sessions wait for a row that one prepare holds.
"""
import json
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from limits_support import IS_CONTROL, LimitedGroup, print_event

PREPARE_COUNT, WAITER_COUNT, THREAD_COUNT, RATE = 50000, 3000, 16, 1000


def prepare_payments(first_id):
    with group.connect() as connection:
        for payment_id in range(first_id, PREPARE_COUNT, THREAD_COUNT):
            connection.execute(f"BEGIN; INSERT INTO payouts VALUES ({payment_id}, {1 if payment_id else 2}); "
                               f"PREPARE TRANSACTION 'payout-{payment_id}'")


with LimitedGroup(cores_per_node=2, volume_mb=3000, memory_budget_mb=1024) as group:
    group.run_benchmark(accounts=20000, duration=0)
    group.execute_sql("""
        CREATE TABLE merchants (id bigint PRIMARY KEY);
        CREATE TABLE payouts (id bigint PRIMARY KEY, merchant_id bigint REFERENCES merchants);
        INSERT INTO merchants VALUES (1), (2)""")
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        list(executor.map(prepare_payments, range(THREAD_COUNT)))
        waiters = list(executor.map(lambda _: group.connect(), range(WAITER_COUNT)))
    print_event("prepared")
    benchmark = group.start_benchmark(connections=64, rate=RATE, warmup=0, duration=1000, progress_interval=3, no_check=True)
    time.sleep(3)
    for waiter in waiters:
        waiter.pgconn.send_query(f"SELECT FROM merchants WHERE id = {2 if IS_CONTROL else 1} FOR UPDATE".encode())
    time.sleep(15)
    benchmark.send_signal(signal.SIGINT)
    for waiter in waiters:
        waiter.pgconn.finish()
    intervals = json.loads(benchmark.communicate()[0])["intervals"][2:5]
    group.print_warnings()
commit_rate = sum(interval["commits_per_second"] for interval in intervals) / len(intervals)
if commit_rate < RATE / 2:
    print(f"FAIL: unrelated payments fell from {RATE} to {commit_rate:.0f} a second")
    sys.exit(1)
