# flags: open long
"""After a restart of its donor, a seed that fits the volume never resumes (C38, C40).

Three full and three log-only voters, of which one full voter is down. The voter's volume holds its retained engine and the whole seed,
but not the entries that the retained log lacks. The donor is away for longer than 10 election timeouts, and returns.
Cause: RetainedLogExtender appends to the retained log until minimum_free_space_mb is reached, and never removes those entries after its
failure. The seed then lacks the space, and DiscardCoordinator refuses to discard the retained copy. With --control, the donor returns at once.
"""
import os
import signal
import time

from catch_up_support import SEED_SETTINGS
from consensus_support import EXECUTABLE, IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group, require_result, wait_until
from leads_zone_support import found_six_voters
from zones_support import fill_volume, mount_volume, unmount_volumes

SETTINGS = [*SEED_SETTINGS, "log_retention_size_mb=4", "seed_rate_mb_per_second=4", "minimum_free_space_mb=4", "audit_log=off"]


def measure_size_mb(name):
    return sum(path.stat().st_blocks for path in (lagging_node.directory / name).rglob("*")) >> 11


def insert_documents(table_name, row_count):
    for _ in range(row_count):
        execute_sql(connection, f"INSERT INTO {table_name} VALUES (%s)", [os.urandom(256 << 10)])


def has_log_line(text):
    return text in lagging_node.log_path.read_text()


with open_group(0, SETTINGS, assigns_group_ids=False) as group:
    founder, donor, lagging_node, *log_only_nodes = [group.create_node() for _ in range(6)]
    for node in group.nodes:
        node.executable = EXECUTABLE
    for node in log_only_nodes:
        node.mount_faulty_disk()
    mount_volume(lagging_node, 256)
    try:
        found_six_voters(group, full_voter_count=3)
        connection = group.connect([founder])
        execute_sql(connection, "CREATE TABLE payments (document bytea); CREATE TABLE imports (document bytea)")
        donor.stop_server(signal.SIGTERM)
        insert_documents("payments", 64)
        time.sleep(3)
        lagging_node.stop_server(signal.SIGTERM)
        insert_documents("imports", 256)
        execute_sql(connection, "DROP TABLE imports")
        time.sleep(4)
        donor.start_server()
        require_result(wait_until(lambda: donor.query_rows("SELECT count(*) FROM payments") == [(64,)], 60), "the seed does not end")
        group.promote_node(donor)
        founder.stop_server()
        for node in log_only_nodes:
            node.disk.add_rule("hang", ["read"], "*/log/*")
        time.sleep(1.5)  # For one election timeout, the primary counts the engine of a stopped voter.
        fill_volume(lagging_node, 50)  # The seed has 16 MiB, and the gap 64.
        lagging_node.start_server()
        require_result(wait_until(lambda: has_log_line("copying a seed"), 60), "no seed is ordered")
        for node in log_only_nodes:
            node.disk.clear_rules()
        time.sleep(1)
        donor.stop_server()
        require_result(not has_log_line("installed a seed"), "the seed has ended")
        if not IS_CONTROL:
            wait_until(lambda: has_log_line("cannot return to the retained engine"), 30)
        donor.start_server()
        rows = wait_until(lambda: lagging_node.query_rows("SELECT count(*) FROM payments"), 40)
        print({name: measure_size_mb(name) for name in ("seed", "retained", "log")}, *lagging_node.log_path.read_text().splitlines()[-6:], sep="\n")
        check_equal("the voter's rows 40 s after the return of the donor", rows, [(64,)])
    finally:
        unmount_volumes([lagging_node])
exit_with_result()
