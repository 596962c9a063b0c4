"""Prepares stay listed and locked through purges, crashes, seeding and promotion (P3, H14 to H17, H29)."""

import time

import pytest

from faults.client_thread import ClientThread

SEGMENT_SIZE_MB = 1
RETENTION_SIZE_MB = 16
# The log may exceed its retention size by what is written between two engine syncs.
MAXIMUM_LOG_SIZE_BYTES = 4 * RETENTION_SIZE_MB << 20
FILLER_SIZE_BYTES = 64 << 10


class LogFiller(ClientThread):
    """Overwrites one large row, which fills the log but not the engine."""

    pause_seconds = 0.02

    def run_step(self, connection):
        connection.execute("UPDATE filler SET content = %s", (self.generator.randbytes(FILLER_SIZE_BYTES),))


@pytest.mark.parametrize(
    "segment_count, duration_seconds",
    [(30, 0), pytest.param(1000, 3600, marks=pytest.mark.long, id="one_hour")],
)
def test_prepares_outlive_the_log(start_fault_group, start_scenario, segment_count, duration_seconds):
    group = start_fault_group(
        log_segment_size_mb=SEGMENT_SIZE_MB,
        log_retention_size_mb=RETENTION_SIZE_MB,
        log_retention_seconds=1,
        engine_sync_interval_ms=500,
    )
    with group.connect() as connection:
        connection.execute("CREATE TABLE filler (content bytea); INSERT INTO filler VALUES (NULL)")
    # The pause bounds the size of an hour's history.
    scenario = start_scenario(group, seed=1, minimum_pause_seconds=0.05)
    filler = scenario.add_client(LogFiller(group, seed=1))
    end_time = time.monotonic() + duration_seconds

    def wait_for_purge():
        """Waits until the primary has purged every entry that exists now."""
        last_index = group.get_node_status(group.wait_for_primary())["last_log_index"]
        while (status := group.get_node_status(group.wait_for_primary()))["first_log_index"] <= last_index:
            assert status["log_size_bytes"] < MAXIMUM_LOG_SIZE_BYTES
            scenario.wait_for_clients()

    cycle_count = 0
    while (
        filler.step_count * FILLER_SIZE_BYTES < segment_count * SEGMENT_SIZE_MB << 20
        or time.monotonic() < end_time
    ):
        wait_for_purge()
        group.cut_power(group.nodes, scenario.generator)
        group.start()
        scenario.wait_for_clients()

        seeded_node = scenario.generator.choice(group.get_replicas())
        group.erase_disk(seeded_node)
        group.start()
        group.wait_for_voters()
        group.wait_for_replicas()  # A node votes before its seed is complete.
        group.promote_node(seeded_node)
        scenario.wait_for_clients()
        cycle_count += 1
    report = scenario.finish()
    print(
        f"result: cycle_count={cycle_count} commit_count={report['commit_count']} "
        f"filler_size_mb={filler.step_count * FILLER_SIZE_BYTES >> 20}"
    )
