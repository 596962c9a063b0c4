"""`force-new-group` founds the group on a damaged table file, although the other survivor's engine is intact.

Trigger: the more recent survivor has a damaged block that no read or scrub has found. Step 1 of "Lost
majority" reports nothing, so the operator does not use --append-log, and the new credentials exclude the
only intact copy. Cause: ReadSurvivorState reads only the file `engine_damage`, and verifies no table file.
--control damages nothing.
"""
import os
import signal

from consensus_support import (IS_CONTROL, check_equal, commit_payment, create_payments_table,
                               exit_with_result, open_group, require_result, run_command, wait_until)

QUERY = "SELECT count(note) FROM payments"
with open_group(4) as group:
    create_payments_table(group)
    primary = group.find_primary()
    recent_node, lagging_node, lost_node = [node for node in group.nodes if node is not primary]
    group.commit_sql("INSERT INTO payments SELECT md5(id::text) FROM generate_series(1, 5000) id")
    require_result(wait_until(lambda: lagging_node.query_rows(QUERY) == [(5000,)]), "no replication")
    lagging_node.stop_server(signal.SIGTERM)
    commit_payment(group, "acknowledged")
    primary.stop_server()
    lost_node.stop_server()
    recent_node.stop_server(signal.SIGTERM)
    if not IS_CONTROL:
        path = max((recent_node.directory / "engine").glob("*.sst"), key=lambda path: path.stat().st_size)
        with path.open("r+b") as file:
            os.pwrite(file.fileno(), b"corrupted", path.stat().st_size // 2)

    result = run_command("force-new-group", "--data-dir", recent_node.directory, "--confirm", check=False)
    founder = recent_node
    if result.returncode != 0:
        founder = lagging_node
        run_command("force-new-group", "--data-dir", founder.directory, "--confirm",
                    "--append-log", recent_node.directory)
    founder.start_server()
    group.wait_for_nodes([founder])
    check_equal("row count of the new group", wait_until(lambda: founder.query_rows(QUERY), 5), [(5001,)])
    print(group.nodes[founder.index].log_path.read_text().count("checksum mismatch"), "checksum errors")
exit_with_result()
