# flags: long
"""nextval ignores statement_timeout and a cancel request while it reserves a range of values.

Trigger: the disks of all replicas hang, so the reservation cannot commit. One call waits for that commit, and a
second call of the same sequence for the first.

Cause: SequenceAllocator (src/sql/catalog/sequence_allocator.cc) waits on a connection of its own.
"""
from audit_support import check_equal, exit_with_result
from history_support import connect_primary, encode_query, enter_private_namespaces, open_cluster

enter_private_namespaces()
with open_cluster(["memory_budget_mb=256", "sql_thread_count=3", "disk_timeout_ms=20000"],
                  uses_power_loss_disks=True) as cluster:
    first_client, second_client, timed_client = connect_primary(), connect_primary(), connect_primary()
    first_client.require_query("CREATE SEQUENCE shared_numbers; CREATE SEQUENCE other_numbers")
    timed_client.require_query("SET statement_timeout = '700ms'")
    replicas = [node for node in cluster.nodes if node.index != first_client.node_index]
    for replica in replicas:
        replica.send_disk_command("add_rule", action="hang", operations=["write", "sync"], pattern="*")
    for client, sequence in (first_client, "other_numbers"), (second_client, "shared_numbers"):
        client.send_bytes(encode_query("SELECT nextval('shared_numbers')"))
        sqlstate = timed_client.run_query(f"SELECT nextval('{sequence}')").sqlstate
        check_equal(f"timeout of {sequence}", sqlstate, "57014")
        if sqlstate != "57014":
            exit_with_result()
    for client in second_client, first_client:
        client.send_cancel()
        check_equal("cancellation", client.read_reply().sqlstate, "57014")
    for replica in replicas:
        replica.send_disk_command("clear_rules", fails_held_requests=False)
    query = "SELECT count(DISTINCT nextval('shared_numbers')) FROM generate_series(1, 1000)"
    check_equal("distinct values", int(first_client.require_query(query).get_value()), 1000)
exit_with_result()
