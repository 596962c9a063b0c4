# flags: long
"""A7: a copy of a replica that runs at another address votes as that replica while the original still runs.

With three voters a partition then gives two primaries that both commit. With four, the old primary answers a stale read,
which the original confirms. Cause: AddressBook::RecordSender accepts a new address after one election timeout of silence,
and replicas are always silent toward each other. With --control, the copy is not started.
"""
import contextlib
import time

import psycopg2

from consensus_support import (IS_CONTROL, check_equal, copy_stopped_node, create_payments_table, execute_sql,
                               exit_with_result, open_group, read_payment_notes)


def start_copy(group, original):
    copy = group.create_node()
    copy.restore_directory(copy_stopped_node(group, original))
    copy.change_port(copy.sql_port)
    if not IS_CONTROL:
        copy.start_server()
    return copy


def try_commit(group, nodes, note):
    """Returns a list of the note if its commit is acknowledged, and otherwise an empty list."""
    with contextlib.suppress(psycopg2.Error):
        if connection := group.try_connect(timeout_seconds=8, nodes=nodes):
            execute_sql(connection, "INSERT INTO payments VALUES (%s)", [note])
            return [note]
    return []


with open_group(3) as group:
    primary, original, third_node = group.nodes
    group.promote_node(primary)
    create_payments_table(group)
    copy = start_copy(group, original)
    time.sleep(3)
    group.isolate_nodes([primary, original])
    acknowledged_notes = try_commit(group, [third_node], "side-1") + try_commit(group, [primary], "side-2")
    copy.stop_server()
    group.heal_network()
    time.sleep(10)
    for node in group.nodes[:3]:
        check_equal(f"three voters: payments on node{node.index}", read_payment_notes(node), acknowledged_notes)
    print(group.get_status_text(primary))

with open_group(4, ["election_timeout_ms=3000"]) as group:  # The setting only widens the window of 0.6 timeouts.
    primary, original, *other_nodes = group.nodes
    group.promote_node(primary)
    create_payments_table(group)
    start_copy(group, original)
    time.sleep(8)
    connection = group.connect()
    group.isolate_nodes([primary, original])
    acknowledged_notes = try_commit(group, other_nodes, "acknowledged")
    with contextlib.suppress(psycopg2.Error):
        notes = [row[0] for row in execute_sql(connection, "TABLE payments")]
        check_equal("four voters: later read on a connection to the primary", notes, acknowledged_notes)
exit_with_result()
