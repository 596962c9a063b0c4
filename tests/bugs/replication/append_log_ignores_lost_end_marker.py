"""`force-new-group --append-log` exits with 0 and no warning, and omits an acknowledged commit of its source.

Trigger: the source has lost log/end_marker, and its last batch is damaged.
Cause: a read-only Log::Open ignores a lost end marker, so the batch passes for a torn write.
AppendSurvivorLog (src/server/forced_group.cc) does not call Log::VerifyEndMarker for the source.
--control keeps the marker; the command then refuses the source.
"""
from consensus_support import (IS_CONTROL, check_equal, corrupt_log_entry, create_payments_table, execute_sql,
                               exit_with_result, open_group, read_payment_notes, run_command)

with open_group(3) as group:
    create_payments_table(group)
    source = group.find_primary()
    founder = next(node for node in group.nodes if node is not source)
    founder.stop_server()
    connection = group.connect()
    for note in ("first payment", "last payment"):
        execute_sql(connection, "INSERT INTO payments VALUES (%s)", [note])
    for node in (source, *group.nodes):
        node.stop_server()
    corrupt_log_entry(source, b"last payment")
    if not IS_CONTROL:
        (source.directory / "log/end_marker").unlink()

    result = run_command("force-new-group", "--data-dir", founder.directory, "--confirm",
                         "--append-log", source.directory, check=False)
    output = result.stdout + result.stderr
    print(output)
    if result.returncode == 0 and not any(word in output.lower() for word in ("warning", "marker")):
        founder.start_server()
        check_equal("payments of the new group", read_payment_notes(founder),
                    ["first payment", "last payment"])
exit_with_result()
