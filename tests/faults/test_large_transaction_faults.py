"""Power cuts in every phase of a large transaction: no gap, second apply or partial read (H23, H36)."""

import operator
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from faults.client_thread import is_outcome_unknown, is_transient
from faults.fault_group import LOG_FILES
from faults.large_transaction import GenerationReader, create_tables, read_generation, write_generation
from faults.prepare_workload import expect_error, list_prepared_gids
from support.replica_group import query_value
from support.waiting import wait_until

STAGED_FILES = "*staged-*"
TIMEOUT_SECONDS = 300
# The disk request of a replica at which the power is cut.
PHASES = {
    "chunk_written": {"action": "hang", "operations": ["sync"], "pattern": LOG_FILES},
    "table_file_created": {"action": "hang", "operations": ["write"], "pattern": STAGED_FILES},
    "table_file_written": {"action": "hang", "operations": ["sync"], "pattern": STAGED_FILES},
    "table_file_synced": {"action": "hang_after", "operations": ["sync"], "pattern": STAGED_FILES},
    "manifest_written": {"action": "hang", "operations": ["sync"], "pattern": "engine/MANIFEST*"},
    "ingested": {"action": "hang", "operations": ["remove"], "pattern": STAGED_FILES},
}


class LargeTransactionTest:
    def __init__(self, scenario, size_mb, cuts_all_nodes):
        self.scenario, self.group = scenario, scenario.group
        self.size_mb = size_mb
        self.cuts_all_nodes = cuts_all_nodes
        self.attempted_generation = self.visible_generation = 0

    def run_transaction(self, ending, on_half_sent=lambda: None):
        """Writes the next generation. Returns the set of generations that can be visible afterwards."""
        self.attempted_generation += 1
        possible_generations = {self.visible_generation}
        try:
            with self.group.connect() as connection:
                write_generation(connection, self.attempted_generation, self.size_mb, on_half_sent)
                try:
                    connection.execute(ending)
                except psycopg.Error as error:
                    if is_outcome_unknown(connection, error):
                        possible_generations.add(self.attempted_generation)
                    raise
            return {self.attempted_generation}
        except psycopg.Error as error:
            assert is_transient(error), error
            return possible_generations

    def cut_and_restart(self, replica):
        self.group.cut_power(self.group.nodes if self.cuts_all_nodes else [replica], self.scenario.generator)
        self.group.start()

    def read_node_generation(self, node):
        with node.connect() as connection:
            return read_generation(connection, self.size_mb)

    def check_generation(self, possible_generations):
        self.group.wait_for_replicas(TIMEOUT_SECONDS)
        with ThreadPoolExecutor() as executor:
            generations = set(executor.map(self.read_node_generation, self.group.nodes))
        assert len(generations) == 1 and generations <= possible_generations
        self.visible_generation = generations.pop()
        self.scenario.wait_for_clients(TIMEOUT_SECONDS)

    def cut_while_rows_arrive(self):
        replica = self.group.get_replicas()[0]
        self.check_generation(
            self.run_transaction("COMMIT", on_half_sent=lambda: self.cut_and_restart(replica))
        )

    def cut_in_phase(self, name):
        replica = self.scenario.generator.choice(self.group.get_replicas())
        initial_size = self.group.get_node_status(replica)["log_size_bytes"]
        with ThreadPoolExecutor() as executor:
            transaction = executor.submit(self.run_transaction, "COMMIT")
            if name == "chunk_written":
                wait_until(
                    lambda: transaction.done()
                    or self.group.get_node_status(replica)["log_size_bytes"]
                    > initial_size + (self.size_mb << 20) // 4,
                    "chunks arrive",
                    TIMEOUT_SECONDS,
                )
            elif name == "manifest_written":
                replica.disk.add_rule(**PHASES["table_file_synced"])
                replica.disk.wait_for_fault(TIMEOUT_SECONDS)
                replica.disk.clear_rules()
            replica.disk.add_rule(**PHASES[name])
            replica.disk.wait_for_fault(TIMEOUT_SECONDS)
            self.cut_and_restart(replica)
            self.check_generation(transaction.result())

    def cut_while_prepared(self, decision):
        gid = f"large-{decision}"
        assert self.run_transaction(f"PREPARE TRANSACTION '{gid}'") == {self.attempted_generation}
        replica = self.group.get_replicas()[0]
        self.cut_and_restart(replica)
        self.group.erase_disk(replica)
        self.group.start()
        self.group.wait_for_voters()
        self.group.wait_for_replicas(TIMEOUT_SECONDS)  # A node votes before its seed is complete.
        self.group.promote_node(replica)
        self.check_generation({self.visible_generation})
        with self.group.connect() as connection:
            assert gid in list_prepared_gids(connection)
            expect_error(
                connection, "INSERT INTO documents VALUES (7, 0, '') ON CONFLICT (id) DO NOTHING", "55P03"
            )
            connection.execute(f"{decision} PREPARED '{gid}'")
        self.cut_and_restart(replica)
        self.check_generation(
            {self.attempted_generation if decision == "COMMIT" else self.visible_generation}
        )

    def cut_after_a_later_update(self):
        """Recovery must not apply the large transaction again, over the update."""
        self.check_generation(self.run_transaction("COMMIT"))
        with self.group.connect() as connection:
            assert connection.execute("UPDATE documents SET content = 'later' WHERE id = 7").rowcount == 1
        self.cut_and_restart(self.group.get_replicas()[0])
        self.check_generation({self.attempted_generation})
        for node in self.group.nodes:
            with node.connect() as connection:
                assert query_value(connection, "SELECT content FROM documents WHERE id = 7") == "later"


@pytest.fixture
def start_test(start_fault_group, start_scenario):
    def start(size_mb, cuts_all_nodes):
        group = start_fault_group(log_retention_size_mb=2 * size_mb)
        create_tables(group)
        scenario = start_scenario(group, seed=size_mb, minimum_pause_seconds=0.02)
        scenario.add_client(GenerationReader(group, size_mb))
        return LargeTransactionTest(scenario, size_mb, cuts_all_nodes)

    return start


def test_cut_during_ingestion_and_while_prepared(start_test):
    test = start_test(size_mb=20, cuts_all_nodes=True)
    test.cut_in_phase("ingested")
    test.cut_while_prepared("COMMIT")
    test.scenario.finish()


def count_read_calls(node):
    return int(re.search(r"syscr: (\d+)", Path(f"/proc/{node.get_pid()}/io").read_text())[1])


def test_scan_without_page_cache_reads_ahead(start_fault_group):
    """The simulated disk has no page cache, so each read of a table file is a request to it."""
    size_mb = 20
    group = start_fault_group(node_count=1)
    create_tables(group)
    with group.connect() as connection:
        write_generation(connection, 1, size_mb)
        connection.execute("COMMIT")
        initial_call_count = count_read_calls(group.nodes[0])
        assert read_generation(connection, size_mb) == 1
    block_count = (size_mb << 20) // 4096
    assert count_read_calls(group.nodes[0]) - initial_call_count < block_count / 5


STEPS = {
    "later_update": LargeTransactionTest.cut_after_a_later_update,
    "rows_arriving": LargeTransactionTest.cut_while_rows_arrive,
    **{name: operator.methodcaller("cut_in_phase", name) for name in PHASES},
    "prepared_commit": operator.methodcaller("cut_while_prepared", "COMMIT"),
    "prepared_rollback": operator.methodcaller("cut_while_prepared", "ROLLBACK"),
}


@pytest.mark.long
@pytest.mark.parametrize("cuts_all_nodes", [False, True], ids=["replica", "all_nodes"])
def test_cut_in_each_phase(start_test, cuts_all_nodes):
    test = start_test(20, cuts_all_nodes)
    for name, run_step in STEPS.items():
        print(name)
        run_step(test)
    test.scenario.finish()


@pytest.mark.long
@pytest.mark.parametrize("cuts_all_nodes", [False, True], ids=["replica", "all_nodes"])
@pytest.mark.parametrize("step", STEPS)
def test_cut_in_a_500_mb_transaction(start_test, step, cuts_all_nodes):
    """Each step has its own group, because the disks are in memory."""
    test = start_test(500, cuts_all_nodes)
    test.check_generation(test.run_transaction("COMMIT"))
    assert test.visible_generation == 1, "the first transaction was aborted, although no fault was injected"
    STEPS[step](test)
    test.scenario.finish()
