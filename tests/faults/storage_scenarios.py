"""Large commits, prepares, seeds, backups and restores, each with a check of every stored row."""

import contextlib
import shutil

import psycopg

from faults.fault_group import RAPID_PURGE_SETTINGS, sync_tree
from support.commands import run_tallydb
from support.power_loss_disk import PowerLossDisk
from support.standalone_node import StandaloneNode
from support.waiting import wait_until

SETTINGS = {**RAPID_PURGE_SETTINGS, "memory_budget_mb": 128, "busy_poll_us": 0, "election_timeout_ms": 400}
# These rows exceed the 2 MiB from which a transaction is large.
ROW_COUNT = 600
SUMMARY = """
    SELECT count(*), count(*) FILTER (WHERE memo = repeat(md5(id || ':' || generation), 125)), min(generation)
    FROM {table}, generations WHERE name = '{table}'"""


def format_update(table, generation):
    """Returns statements that write two tables, so that the transaction has several staged files."""
    return (f"UPDATE {table} SET memo = repeat(md5(id || ':{generation}'), 125);"
            f"UPDATE generations SET generation = {generation} WHERE name = '{table}'")


def read_generation(connection, table):
    """Returns the generation of `table`, after asserting that each of its rows belongs to it."""
    row_count, valid_row_count, generation = connection.execute(SUMMARY.format(table=table)).fetchone()
    assert row_count == valid_row_count == ROW_COUNT
    return generation


class StorageScenarios:
    """Each `run_` method calls `inject_fault` once, and accepts right answers or a refusal."""

    def __init__(self, group):
        self.group = group
        self.repository_disk = PowerLossDisk(group.directory / "repository-disk")
        self.repository = self.repository_disk.mount_point / "repository"
        self._generation = 0
        self._gid_count = 0
        with group.connect() as connection:
            connection.execute("CREATE TABLE generations (name text PRIMARY KEY, generation int)")
            for table in ("postings", "payouts"):
                connection.execute(f"""
                    CREATE TABLE {table} (id int PRIMARY KEY, memo text);
                    INSERT INTO {table} SELECT id FROM generate_series(1, {ROW_COUNT}) id;
                    INSERT INTO generations VALUES ('{table}', 0)""")
                connection.execute(format_update(table, 0))
            connection.execute(f"BEGIN; {format_update('payouts', 1)}; PREPARE TRANSACTION 'open'")
        wait_until(lambda: all(report["first_log_index"] > 2 for report in group.get_status()["nodes"]),
                   "a new node needs a seed")

    def close(self):
        self.repository_disk.close()

    def run_large_commit(self, inject_fault):
        inject_fault()
        try:
            with self.group.connect() as connection:
                connection.execute(format_update("postings", self._generation + 1))
            self._generation += 1
        except psycopg.DatabaseError:
            generation = self._read_final_generation()
            assert generation in (self._generation, self._generation + 1)
            self._generation = generation

    def run_prepare(self, inject_fault, injects_before_decision=False):
        self._gid_count += 1
        gid = f"gid-{self._gid_count}"
        if not injects_before_decision:
            inject_fault()
        try:
            with self.group.connect() as connection:
                update = format_update("postings", self._generation + 1)
                connection.execute(f"BEGIN; {update}; PREPARE TRANSACTION '{gid}'")
            self._generation += 1
            decision = "COMMIT"
        except psycopg.DatabaseError:
            decision = "ROLLBACK"
        if injects_before_decision:
            inject_fault()
        self._retry_on(self.group, lambda connection: connection.execute(f"{decision} PREPARED '{gid}'"))

    def run_seed(self, node, inject_fault, keeps_log):
        """Removes the engine of `node`, or all its data, and waits until it serves again."""
        if keeps_log:
            self.group.kill_nodes([node])
            shutil.rmtree(node.data_directory / "engine")
            sync_tree(node.data_directory)
        else:
            self.group.erase_disk(node, keeps_configuration=True)
        inject_fault()
        process = self.group.launch_node(node)

        def is_serving():
            nonlocal process
            if process.poll() is not None:
                assert process.returncode == 1, self.group.get_output_path(node).read_text()[-2000:]
                process = self.group.launch_node(node)
            node.connect().close()
            return True

        wait_until(is_serving, f"{node} is seeded", ignored_errors=psycopg.OperationalError)
        self.group.wait_for_voters()

    def run_backup(self, node, inject_fault):
        """Returns whether a backup of `node` was added to the repository."""
        for old_backup in sorted(self.repository.glob("backups/[0-9]*"))[:-1]:
            shutil.rmtree(old_backup)
        inject_fault()
        result = run_tallydb("backup", "--data-dir", node.data_directory, "--repository", self.repository,
                             check=False)
        assert result.returncode in (0, 1), result.stderr
        return result.returncode == 0

    def run_restore(self, inject_fault):
        """Returns whether the newest backup was restored. It must be of the current generation."""
        data_directory = self.repository_disk.mount_point / "restored"
        with StandaloneNode(data_directory, self.group.get_client_variables()["PGPASSWORD"]) as node:
            inject_fault()
            result = node.create("restore", "--repository", self.repository, "--set=election_timeout_ms=100",
                                 check=False)
            assert result.returncode in (0, 1), result.stderr
            self.repository_disk.disable_rules()
            if result.returncode == 0:
                with node.start() as connection:
                    assert read_generation(connection, "postings") == self._generation
                    self._commit_open_prepare(connection)
        shutil.rmtree(data_directory, ignore_errors=True)
        return result.returncode == 0

    def check_all_nodes(self):
        """Waits until every node has the current generation. No node may answer with a partial one."""
        for node in self.group.nodes:
            self._retry_on(
                node, lambda connection: read_generation(connection, "postings") == self._generation)

    def finish(self):
        self.check_all_nodes()
        run_tallydb("compare", "--dir", self.group.directory)
        self._retry_on(self.group, lambda connection: connection.execute("COMMIT PREPARED 'open'"))
        for node in self.group.nodes:
            self._retry_on(node, lambda connection: read_generation(connection, "payouts") == 1)
        self.group.stop()
        self.group.verify_nodes(self.group.nodes)

    def _read_final_generation(self):
        """The lock waits for a transaction whose outcome is still unknown."""
        statement = "SELECT generation FROM generations WHERE name = 'postings' FOR UPDATE"
        return self._retry_on(self.group, lambda connection: connection.execute(statement).fetchone())[0]

    def _retry_on(self, server, function):
        def call_function():
            self.group.check_no_node_has_crashed()
            with server.connect() as connection:
                return function(connection)

        return wait_until(call_function, f"{server} answers", ignored_errors=psycopg.DatabaseError)

    @staticmethod
    def _commit_open_prepare(connection):
        assert read_generation(connection, "payouts") == 0
        connection.execute("COMMIT PREPARED 'open'")
        assert read_generation(connection, "payouts") == 1


def start_storage_scenarios(start_fault_group, **settings):
    return contextlib.closing(StorageScenarios(start_fault_group(**SETTINGS, **settings)))


def inject_no_fault():
    pass
