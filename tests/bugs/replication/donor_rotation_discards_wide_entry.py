# flags: long
"""One entry that takes 3 s on the link ends the catch-up from a log donor, and the last engine outside the primary's zone is seeded.

Promise (zones.md): no such seed if another voter has the entries, unless the voter stores nothing for 6 election timeouts. The link delivers the entry in half of that.
Cause: LogOnlyCatchUp::RecordDeferral changes the donor after 2 election timeouts, and RaftRepair::HandleResponse discards the former donor's
valid response. Each new request adds another copy to the link.
--control writes the same bytes in eight rows.
"""
import os
import signal
import time

from catch_up_support import SEED_SETTINGS
from consensus_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, limit_peer_bandwidth, open_group, require_result, wait_until
from leads_zone_support import found_six_voters

PEER_BANDWIDTH = globals().get("PEER_BANDWIDTH", "100mbit")  # slow_entry_ends_catch_up_from_log_donor sets it.


def insert_documents(row_count, size_mb):
    for _ in range(row_count):
        execute_sql(connection, "INSERT INTO payments VALUES (repeat(%s, %s))", [os.urandom(1 << 19).hex(), size_mb])


def has_all_rows(node):
    return node.query_rows("SELECT count(*) FROM payments") == expected_rows


with open_group(0, [*SEED_SETTINGS, "log_retention_size_mb=4", "memory_budget_mb=1024", "audit_log=off"]) as group:
    founder, seeded_node, lagging_node, *_ = [group.create_node() for _ in range(6)]
    found_six_voters(group, full_voter_count=3)
    connection = group.connect([founder])
    execute_sql(connection, "CREATE TABLE payments (document text)")
    seeded_node.stop_server(signal.SIGTERM)
    insert_documents(16, 1)
    time.sleep(3)
    lagging_node.stop_server(signal.SIGTERM)
    insert_documents(*((8, 4) if IS_CONTROL else (1, 32)))
    expected_rows = execute_sql(connection, "SELECT count(*) FROM payments")
    time.sleep(2)
    seeded_node.start_server()
    require_result(wait_until(lambda: has_all_rows(seeded_node), 60), "the seed does not end")
    group.promote_node(seeded_node)
    founder.stop_server()
    time.sleep(1.5)
    limit_peer_bandwidth([lagging_node], PEER_BANDWIDTH)
    lagging_node.start_server()
    require_result(wait_until(lambda: has_all_rows(lagging_node), 60), "the lagging voter does not catch up")
    print(*lagging_node.log_path.read_text().splitlines()[-12:], sep="\n")
    check_equal("the lagging voter is seeded", "copying a seed" in lagging_node.log_path.read_text(), False)
exit_with_result()
