"""Crashes with a write-ahead file that is so large that recovery skips its start."""

import contextlib

import pytest

from faults.client_thread import ClientThread
from faults.fault_group import ENGINE_WAL_FILES
from support.replica_group import query_value
from support.waiting import wait_until

WRITE_AHEAD_SIZE_BYTES = 72 << 20
ROW_COUNT = 20
VALUE_SIZE_BYTES = 1_000_000


class RowRewriter(ClientThread):
    """Increments the versions of large rows, so that a recovered old image would show."""

    pause_seconds = 0

    def __init__(self, group, seed):
        super().__init__(group, seed)
        self._possible_versions = [{0} for _ in range(ROW_COUNT)]
        with group.connect() as connection:
            connection.execute("CREATE TABLE large_rows (id int PRIMARY KEY, version int, content text)")
            connection.execute(f"INSERT INTO large_rows SELECT generate_series(0, {ROW_COUNT - 1}), 0")

    def run_step(self, connection):
        row_id = self.generator.randrange(ROW_COUNT)
        connection.execute("BEGIN")
        version = query_value(
            connection,
            "UPDATE large_rows SET version = version + 1, content = repeat('x', %s) WHERE id = %s "
            "RETURNING version", [VALUE_SIZE_BYTES, row_id])
        assert version - 1 in self._possible_versions[row_id], f"row {row_id} had version {version - 1}"
        self.commit_state(connection, self._possible_versions[row_id], version)


def get_write_ahead_size(node):
    """Returns the size of the current file. Those from before a crash stay until the next flush."""
    with contextlib.suppress(FileNotFoundError):
        return max(node.data_directory.glob(ENGINE_WAL_FILES)).stat().st_size
    return 0


@pytest.mark.parametrize("node_count, crash_count, sync_engine_prepare", [
    (1, 2, True),
    pytest.param(1, 8, False, marks=pytest.mark.long),
    pytest.param(3, 6, False, marks=pytest.mark.long),
    pytest.param(3, 6, True, marks=pytest.mark.long)])
def test_crash_with_a_large_write_ahead_file(
        start_fault_group, start_scenario, node_count, crash_count, sync_engine_prepare):
    group = start_fault_group(node_count, memory_budget_mb=4096, log_segment_size_mb=64,
                              sync_engine_prepare=sync_engine_prepare)
    scenario = start_scenario(group, seed=1)
    scenario.add_client(RowRewriter(group, seed=1))
    for crash_index in range(crash_count):
        # A node replaces a large file after 22 s, so this needs commits of over 3.5 MB/s.
        wait_until(lambda: get_write_ahead_size(group.wait_for_primary()) > WRITE_AHEAD_SIZE_BYTES,
                   f"the primary has a write-ahead file above {WRITE_AHEAD_SIZE_BYTES} bytes", 120)
        if crash_index % 2:
            group.kill()
        else:
            group.cut_power(group.nodes, scenario.generator)
        group.start()
        scenario.wait_for_clients()
    scenario.finish()
