"""A write stall of the engine costs time only (P6)."""

from faults.fault_group import ENGINE_TABLE_FILES
from support.commands import run_command
from support.http_endpoints import fetch_metrics
from support.paths import POSTGRESQL_BIN_DIRECTORY

INSERT_500_KB = "INSERT INTO padding SELECT repeat('x', 1000) FROM generate_series(1, 500);"


def test_commits_resume_after_every_memtable_was_full(start_fault_group):
    """RocksDB reports the start of this stall after its end, when the stalled write returns."""
    group = start_fault_group(node_count=1, memory_budget_mb=32)
    (node,) = group.nodes
    node.disk.add_rule("delay", ["sync"], ENGINE_TABLE_FILES, delay_ms=300)
    run_command(
        POSTGRESQL_BIN_DIRECTORY / "psql",
        "--set=ON_ERROR_STOP=1",
        input="CREATE TABLE padding (value text);" + INSERT_500_KB * 24,
        env=group.get_environment(),
        timeout_seconds=60,
    )
    assert fetch_metrics(node)["tallydb_engine_write_stalls_total"] > 0
