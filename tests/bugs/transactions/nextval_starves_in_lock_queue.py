# flags: long
"""nextval waits for the lock of its sequence while any number of later requests are granted.

Trigger: the queue of that lock needs over 250 ms. Here each sync takes 20 ms, and 40 clients repeat setval.
Calls of nextval alone have the same effect on a sequence that commits each value, such as MAXVALUE 99 CYCLE.

Cause: AcquireCounterLock (src/sql/catalog/sequence_allocator.cc) joins the end of the queue again every 250 ms.

--control uses one client for setval.
"""
import concurrent.futures
import sys
import threading

from history_support import connect_primary, enter_private_namespaces, open_cluster

CLIENT_COUNT = 1 if "--control" in sys.argv else 40
MAXIMUM_CALL_COUNT = 10


def repeat_setval(client):
    """Returns True if nextval has ended before `client` has completed MAXIMUM_CALL_COUNT calls."""
    for _ in range(MAXIMUM_CALL_COUNT):
        if nextval_ended.is_set():
            return True
        client.require_query("SELECT setval('numbers', 5)")
        setval_ended.set()
    return False


enter_private_namespaces()
setval_ended, nextval_ended = threading.Event(), threading.Event()
SETTINGS = ["memory_budget_mb=256", "sql_thread_count=3", "max_primary_delay_ms=1000"]
with open_cluster(SETTINGS, uses_power_loss_disks=True) as cluster:
    nextval_client, *setval_clients = [connect_primary() for _ in range(CLIENT_COUNT + 1)]
    nextval_client.socket.settimeout(120)
    nextval_client.require_query("CREATE SEQUENCE numbers")
    for node in cluster.members:
        node.send_disk_command("add_rule", action="delay", operations=["sync"], pattern="*", delay_ms=20)
    with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
        results = executor.map(repeat_setval, setval_clients)
        if not setval_ended.wait(30):
            raise RuntimeError("no setval has ended within 30 s")
        nextval_client.require_query("SELECT nextval('numbers')")
        nextval_ended.set()
        finished_client_count = list(results).count(False)
    if finished_client_count:
        print(f"FAIL expected grants in request order; {finished_client_count} clients have each sent "
              f"{MAXIMUM_CALL_COUNT} consecutive calls of setval during one nextval")
        sys.exit(1)
