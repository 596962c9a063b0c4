"""The runbook "Lost majority" fails for three survivors that hold every commit, because one of the two log-only survivors is not needed.

A full voter is down while one log-only voter is replaced, so the new log starts after the end of the full voter's. The other log-only voter has
every entry. The runbook says to repeat `--append-log` for each other survivor. The command then exits with 1 and reports that the entries do not
continue the log, unless the replaced voter's log is the newer one or, at equal positions, its path sorts last.

Promise O55: three survivors of six hold every acknowledged commit, and the runbook continues from them.
Cause: SortLogSources (src/cli/force_new_group_command.cc) orders the sources by their last position, and AppendLaterEntries fails at the first gap.
--control omits the replacement.
"""
import shutil
import signal
import time

from operator_support import IS_CONTROL, exit_with_verdict, open_operated_group, require_result, run_tallydb, wait_until

with open_operated_group("log_segment_size_mb=1", "log_retention_seconds=1", "engine_sync_interval_ms=300") as group:
    group.settings.remove("log_segment_size_mb=4")
    group.found_group(4, 2, has_zones=True)
    group.execute_sql("CREATE TABLE payments (id serial PRIMARY KEY); CREATE TABLE padding (payload text)")
    full_survivor = next(node for node in group.nodes[1:3] if node is not group.get_primary())
    lost_nodes = [node for node in group.get_full_nodes() if node is not full_survivor]
    replaced_node, complete_node = group.nodes[4:]

    def insert_padding():
        for _ in range(12):
            group.execute_sql("INSERT INTO padding SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 8192)", lost_nodes)

    def has_purged_log():
        return all(report["first_log_index"] > 1 for report in group.get_status(lost_nodes[0])["nodes"])

    insert_padding()
    require_result(wait_until(has_purged_log, 60), "no purge")
    full_survivor.stop_server(signal.SIGTERM)
    insert_padding()
    time.sleep(1)
    if not IS_CONTROL:
        replaced_node.stop_server()
        shutil.rmtree(replaced_node.directory)
        replaced_node.initialize_joining_node(lost_nodes, "--log-only")
        replaced_node.start_server()
        run_tallydb("member", "add", "--data-dir", replaced_node.directory)
    for _ in range(10):
        group.execute_sql("INSERT INTO payments DEFAULT VALUES", lost_nodes)
    time.sleep(0.5)
    group.kill_nodes()

    options = ["--append-log", complete_node.directory, "--append-log", replaced_node.directory]
    result = run_tallydb("force-new-group", "--data-dir", full_survivor.directory, "--confirm", *options, check=False)
    print(result.output)
    if result.returncode != 0:
        run_tallydb("force-new-group", "--data-dir", full_survivor.directory, "--confirm", *options[:2])
    full_survivor.start_server()
    require_result(group.execute_sql("SELECT count(*) FROM payments", [full_survivor]) == [(10,)], "the survivors lack a payment")
    exit_with_verdict(result.returncode != 0 and f"the survivors have all 10 payments, but the runbook's command fails: {result.stderr.strip()}")
