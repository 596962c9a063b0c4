# flags: open
"""Three survivors of six voters hold every acknowledged commit between them, but the runbook "Lost majority" recovers only a part.

A full voter is down while one log-only voter is replaced, so the new log starts after the end of the full voter's. The other log-only voter
has the entries in between, but misses the last commits. The three other full voters are then lost. `force-new-group --append-log` refuses the
newest log, because it does not continue the full survivor's. With the other log, it exits with 0 and the new group lacks the last commits.

Promise O55: three survivors of six hold every acknowledged commit, and the runbook continues from them.
Cause: `--append-log` takes one directory, and only together with --confirm (InspectAndForce in src/cli/force_new_group_command.cc). A new
log-only voter starts at the primary's durable point (PipelineSupervisor::RequestLogStart), and so lacks entries that an absent engine needs.
The script passes if the newest log suffices, or if a repeated --append-log combines the logs. --control omits the replacement.
"""
import re
import shutil
import signal
import time

from operator_support import IS_CONTROL, exit_with_verdict, open_operated_group, require_result, run_tallydb, wait_until

with open_operated_group("log_segment_size_mb=1", "log_retention_seconds=1") as group:
    group.settings.remove("log_segment_size_mb=4")
    group.found_group(4, 2, has_zones=True)
    group.execute_sql("CREATE TABLE payments (id serial PRIMARY KEY); CREATE TABLE padding (payload text)")
    full_survivor = next(node for node in group.nodes[1:3] if node is not group.get_primary())
    other_full_nodes = [node for node in group.get_full_nodes() if node is not full_survivor]
    newest_log_node, older_log_node = group.nodes[4:]

    def insert_padding():
        for _ in range(12):
            group.execute_sql("INSERT INTO padding SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 8192)", other_full_nodes)

    def get_first_log_index():
        return int(re.search(r"primary +\S+ +\d+ +(\d+)\.\.", run_tallydb("status", "--data-dir", other_full_nodes[0].directory).stdout)[1])

    insert_padding()
    require_result(wait_until(lambda: get_first_log_index() > 1, 60), "the primary does not purge its log")
    full_survivor.stop_server(signal.SIGTERM)
    insert_padding()
    for node in other_full_nodes:  # A clean restart stores a durable point, as a periodic sync of the engine does.
        node.stop_server(signal.SIGTERM)
        node.start_server()
        group.wait_for_nodes([node])
    if not IS_CONTROL:
        newest_log_node.stop_server()
        shutil.rmtree(newest_log_node.directory)
        newest_log_node.initialize_joining_node(other_full_nodes, "--log-only")
        newest_log_node.start_server()
        run_tallydb("member", "add", "--data-dir", newest_log_node.directory)
    group.execute_sql("INSERT INTO payments DEFAULT VALUES", other_full_nodes)
    time.sleep(0.5)
    older_log_node.stop_server(signal.SIGTERM)
    for _ in range(9):
        group.execute_sql("INSERT INTO payments DEFAULT VALUES", other_full_nodes)
    for node in other_full_nodes:
        node.stop_server()
    newest_log_node.stop_server(signal.SIGTERM)

    for node in (full_survivor, older_log_node, newest_log_node):
        print(f"node{node.index}:", run_tallydb("force-new-group", "--data-dir", node.directory, check=False).stdout.splitlines()[0])
    for sources in ([newest_log_node], [older_log_node, newest_log_node], [older_log_node]):
        options = [word for node in sources for word in ("--append-log", node.directory)]
        result = run_tallydb("force-new-group", "--data-dir", full_survivor.directory, "--confirm", *options, check=False)
        print(f"--append-log of {[node.index for node in sources]} exits with {result.returncode}: {result.stderr.strip()}")
        if result.returncode == 0:
            break
    full_survivor.start_server()
    payment_count = group.execute_sql("SELECT count(*) FROM payments", [full_survivor])[0][0]
    exit_with_verdict(payment_count != 10 and f"the new group has {payment_count} of 10 acknowledged payments")
