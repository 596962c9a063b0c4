# flags: long 0.2.0
"""`force-new-group --append-log` does not report that a source of release 0.2.0 can have lost its last batch.

Cause: ReportLostEndMarker (src/cli/force_new_group_command.cc) reports only a marker that once existed.
"""
import os

from consensus_support import (check_equal, corrupt_log_entry, create_payments_table, execute_sql,
                               exit_with_result, open_group, run_command)

with open_group(0) as group:
    source, founder, _ = nodes = [group.create_node() for _ in range(3)]
    for node in nodes:
        node.executable = os.environ["TALLYDB_0_2_0"]
    group.found_group(nodes)
    create_payments_table(group)
    group.promote_node(source)
    founder.stop_server()
    connection = group.connect()
    for note in ("first payment", "last payment"):
        execute_sql(connection, "INSERT INTO payments VALUES (%s)", [note])
    for node in nodes:
        node.stop_server()
    corrupt_log_entry(source, b"last payment")

    result = run_command("force-new-group", "--data-dir", founder.directory, "--confirm",
                         "--append-log", source.directory, "--accept-missing-end-marker", check=False)
    print(result.stdout, result.stderr)
    check_equal("exit code of force-new-group", result.returncode, 0)
    check_equal("the output reports a possible loss", "no usable end marker" in result.stdout, True)
exit_with_result()
