"""The paths that only a saturated primary takes: reads confirmed by log entries, and key prefetches."""

import contextlib
import itertools
import time

import psycopg
import pytest

from faults.account_table import create_account, format_update
from faults.client_thread import ClientThread
from faults.large_history_checker import get_node_environment, read_integer_rows
from faults.test_lookups_on_disk import drop_table_files_from_page_cache
from support.benchmark_process import BenchmarkProcess

READER_COUNT = 100
ROUND_COUNT = 6
# A hundred of these keep the event loop busy for long enough to count as a backlog.
SLOW_READ = b"SELECT max(balance) FROM account, generate_series(1, 2000) WHERE id = 1"
PARENT_COUNT = 100_000
WRITER_COUNT = 4
# Each parent has the child 0, and parent 1 also the even numbers. The writers insert odd numbers.
SCHEMA = f"""
    CREATE TABLE parents (id int PRIMARY KEY, memo text);
    CREATE TABLE children (parent int REFERENCES parents, number int, memo text,
                           PRIMARY KEY (parent, number));
    INSERT INTO parents SELECT id, md5(id::text) FROM generate_series(1, {PARENT_COUNT}) id;
    INSERT INTO children SELECT id, 0, memo FROM parents UNION ALL SELECT 1, 2 * id, memo FROM parents"""


def receive_balance(connection):
    """Returns None after an error."""
    with contextlib.suppress(psycopg.OperationalError):
        result = connection.pgconn.get_result()
        if result is not None and result.status == psycopg.pq.ExecStatus.TUPLES_OK:
            return int(result.get_value(0, 0))
    return None


@pytest.mark.long
def test_deposed_primary_with_a_backlog_answers_no_stale_read(start_fault_group):
    """P6. The primary resumes with queued reads, and with entries that a majority had accepted before."""
    group = start_fault_group(sql_thread_count=1, disk_timeout_ms=120_000, max_primary_delay_ms=120_000,
                              election_timeout_ms=8000)
    group.insert_proxy()
    create_account(group)
    with BenchmarkProcess(group, accounts=20_000, connections=200, threads=1, failover_timeout=300) as load:
        for balance in range(1, ROUND_COUNT + 1):
            load.wait_for_commits()
            primary = group.wait_for_primary()
            with contextlib.ExitStack() as resources:
                readers = [resources.enter_context(contextlib.closing(primary.connect()))
                           for _ in range(READER_COUNT)]
                primary.disk.add_rule("hang", ["sync"], "log/end_marker")
                primary.disk.wait_for_fault()
                time.sleep(0.2)  # The acknowledgements of the replicas arrive.
                group.isolate_nodes([primary])
                primary.pause()
                with group.wait_for_primary(excluded_nodes=[primary]).connect() as writer:
                    writer.execute(format_update(balance))
                for reader in readers:
                    reader.pgconn.send_query(SLOW_READ)
                primary.resume()
                time.sleep(0.1)
                primary.disk.clear_rules()
                balances = set(map(receive_balance, readers))
                assert balances <= {None, balance}, f"P6: read balances={balances} after balance={balance}"
            group.heal_network()
            group.wait_for_replicas()
        load.finish()


class BatchWriter(ClientThread):
    """Inserts batches of new and existing keys under a contended lock, and knows which are new."""

    def __init__(self, group, index):
        super().__init__(group, seed=index)
        self.committed_keys, self.unknown_batches = [], []
        self._numbers = itertools.count(2 * index + 1, 2 * WRITER_COUNT)

    def run_step(self, connection):
        generator = self.generator
        parents = [1, *generator.sample(range(2, PARENT_COUNT), 20)]
        new_keys = [(parent, next(self._numbers)) for parent in parents]
        keys = [*new_keys, *((parent, 0) for parent in parents), (1, 2 * generator.randrange(PARENT_COUNT)),
                *generator.sample(self.committed_keys, min(len(self.committed_keys), 5))]
        has_orphan = generator.random() < 0.1
        keys += [(-generator.randrange(PARENT_COUNT), 1)] * has_orphan
        generator.shuffle(keys)
        connection.execute("BEGIN; SELECT FROM parents WHERE id = 1 FOR UPDATE")
        try:
            rows = connection.execute(f"INSERT INTO children VALUES {', '.join(map(str, keys))} "
                                      "ON CONFLICT DO NOTHING RETURNING parent, number").fetchall()
        except psycopg.errors.ForeignKeyViolation:
            assert has_orphan, f"23503 although each parent of {keys} exists"
            connection.execute("ROLLBACK")
            return
        assert not has_orphan and sorted(rows) == sorted(new_keys), f"inserted {rows}, expected {new_keys}"
        self.commit_transaction(connection, lambda: self.unknown_batches.append(set(new_keys)))
        self.committed_keys += new_keys


@pytest.mark.long
def test_key_prefetches_through_kills(start_fault_group):
    """Prefetches need a file system with a page cache, which the simulated disks and tmpfs are not."""
    group = start_fault_group(has_simulated_disks=False, memory_budget_mb=64, engine_sync_interval_ms=1000)
    with group.connect() as connection:
        connection.execute(SCHEMA)
    writers = [BatchWriter(group, index) for index in range(WRITER_COUNT)]
    with contextlib.ExitStack() as resources:
        for writer in writers:
            writer.start()
            resources.callback(writer.join, 60)
            resources.callback(writer.request_stop)
        for round_index in range(ROUND_COUNT):
            group.kill_nodes(group.nodes if round_index % 2 == 0 else [group.wait_for_primary()])
            group.start()
            group.wait_for_replicas(300)
            for writer in writers:
                for node in group.nodes:
                    with contextlib.suppress(FileNotFoundError):
                        drop_table_files_from_page_cache(node)
                writer.wait_for_step(300)
    group.wait_for_replicas(300)
    for node in group.nodes:
        rows = read_integer_rows(
            get_node_environment(node), "SELECT number, parent FROM children WHERE number % 2 = 1")
        keys = {(parent, number) for number, (parent,) in rows.items()}
        expected_keys = set()
        for writer in writers:
            writer.raise_failure()
            expected_keys.update(
                writer.committed_keys, *(batch for batch in writer.unknown_batches if batch & keys))
        assert keys == expected_keys, f"P1/P2: the children of {node} differ"
    group.stop()
    group.verify_nodes(group.nodes)
    print(f"result: row_count={len(keys)}")
