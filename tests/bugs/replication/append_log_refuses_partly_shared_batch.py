# flags: long
"""`--append-log` refuses a log whose only damaged entry the other survivor holds, so a commit is lost.

Trigger: the more recent survivor caught up after a restart, and wrote an entry that both survivors hold and
a later one in one batch. One byte of the former is damaged. Cause: Log::ReadSegment and ScanSegment skip
whole batches, and never take the intact entries of a damaged one. --control omits the restart.
"""
import concurrent.futures
import signal
import time

from consensus_support import (IS_CONTROL, check_equal, corrupt_log_entry, create_payments_table, execute_sql,
                               exit_with_result, open_group, read_payment_notes, run_command)

with open_group(4, ["election_timeout_ms=3000"]) as group:
    create_payments_table(group)
    primary = group.find_primary()
    recent_node, lagging_node, lost_node = [node for node in group.nodes if node is not primary]
    connection = group.connect()
    execute_sql(connection, "INSERT INTO payments VALUES ('first_payment')")
    read_payment_notes(recent_node)
    if not IS_CONTROL:
        recent_node.stop_server(signal.SIGTERM)
    execute_sql(connection, "INSERT INTO payments VALUES ('second_payment')")
    read_payment_notes(lagging_node)
    lagging_node.stop_server(signal.SIGTERM)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        insertion = executor.submit(execute_sql, connection, "INSERT INTO filler VALUES (1)")
        time.sleep(0.1)
        if not IS_CONTROL:
            recent_node.start_server()
        insertion.result()
    execute_sql(connection, "INSERT INTO payments VALUES ('third_payment')")
    primary.stop_server()
    lost_node.stop_server()
    recent_node.stop_server(signal.SIGTERM)
    corrupt_log_entry(recent_node, b"second_payment")

    for founder, options in ((recent_node, []), (lagging_node, ["--append-log", recent_node.directory]),
                             (lagging_node, [])):
        result = run_command("force-new-group", "--data-dir", founder.directory, "--confirm", *options,
                             check=False)
        print(f"node{founder.index}: exit_code={result.returncode} {result.stderr.strip()}")
        if result.returncode == 0:
            break
    founder.start_server()
    check_equal("payments of the new group", read_payment_notes(founder),
                ["first_payment", "second_payment", "third_payment"])
exit_with_result()
