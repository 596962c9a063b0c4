# flags: long
"""`force-new-group --append-log` succeeds, and replaces an acknowledged commit with entries that the source had truncated.

Trigger: the source has lost its manifest and the segment that replaced those entries, and its next segment starts a new epoch.
Cause: ReconstructManifest takes the gap in the segment numbers for an empty segment. --control keeps the segment.
"""
import contextlib
import threading

import psycopg2

from consensus_support import (IS_CONTROL, check_equal, create_payments_table, execute_sql, exit_with_result, open_group,
                               read_payment_notes, require_result, run_command, wait_until)


def find_segment(node, note):
    return next((path for path in node.directory.glob("log/*.log") if note.encode() in path.read_bytes()), None)


def insert_payment(connection, note):
    with contextlib.suppress(psycopg2.Error):
        execute_sql(connection, "INSERT INTO payments VALUES (%s)", [note])


def restart_nodes(nodes):
    for node in group.nodes:
        node.stop_server()
    for node in nodes:
        node.start_server()
    group.wait_for_nodes(nodes)


with open_group(4, ["election_timeout_ms=3000"]) as group:
    create_payments_table(group)
    source = group.find_primary()
    replicas = [node for node in group.nodes if node is not source]
    connections = [group.connect() for _ in range(4)]
    for node in replicas:
        node.stop_server()
    for index, connection in enumerate(connections):
        threading.Thread(target=insert_payment, args=(connection, f"truncated {index}"), daemon=True).start()
        wait_until(lambda: find_segment(source, f"truncated {index}"), 1)
    require_result(find_segment(source, "truncated 1"), "the primary has not logged two uncommitted entries")
    restart_nodes(replicas)
    founder = next(node for node in replicas if node is not group.find_primary())
    founder.stop_server()
    source.start_server()
    group.commit_sql("INSERT INTO payments VALUES ('acknowledged')")
    restart_nodes([node for node in group.nodes if node is not founder])
    group.commit_sql("INSERT INTO payments VALUES ('last')")
    restart_nodes([])
    (source.directory / "log/manifest").unlink()
    if not IS_CONTROL:
        find_segment(source, "acknowledged").unlink()

    result = run_command("force-new-group", "--data-dir", founder.directory, "--confirm", "--append-log", source.directory,
                         check=IS_CONTROL)
    if result.returncode == 0:
        founder.start_server()
        check_equal("payments of the new group", read_payment_notes(founder), ["acknowledged", "last"])
    else:
        check_equal(f"the error names the gap ({result.stderr.strip()})", "do not continue this log" in result.stderr, True)
exit_with_result()
