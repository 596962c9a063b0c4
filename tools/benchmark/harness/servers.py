"""The compared servers, each as one primary and three replicas on loopback. launcher.py starts them."""

import abc
import base64
import contextlib
import dataclasses
import hashlib
import hmac
import os
import shlex
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from faults.fault_group import FaultGroup
from support.ports import PortBlock

GROUP_SIZE = 4
HOST = "127.0.0.1"
WORKLOAD_DIRECTORY = Path(__file__).resolve().parents[3] / "workloads"
MEMORY_SIZE_MB = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 20
# Every node of every server gets this much memory for its cache.
NODE_MEMORY_MB = MEMORY_SIZE_MB // 8 // GROUP_SIZE
MAXIMUM_CONNECTION_COUNT = 3100
INITIAL_BALANCE = 1_000_000_000
# The peers refuse to run as root.
PEER_USER = "nobody" if os.geteuid() == 0 else None


def run_command(
    *arguments: object,
    environment: dict[str, str] | None = None,
    user: str | None = None,
    input_text: str = "",
) -> str:
    """Returns the output of a command, or exits with its error."""
    command = [str(argument) for argument in arguments]
    result = subprocess.run(
        command,
        env={**os.environ, **(environment or {})},
        user=user,
        capture_output=True,
        text=True,
        input=input_text,
        cwd="/" if user else None,
    )
    if result.returncode != 0:
        raise SystemExit(f"{shlex.join(command)} failed:\n{result.stdout[-2000:]}{result.stderr[-2000:]}")
    return result.stdout


def format_settings(settings: dict[str, object]) -> str:
    return "".join(f"{name} = {value}\n" for name, value in settings.items())


def make_single_iteration_verifier(password: str) -> str:
    """Returns a SCRAM-SHA-256 verifier in PostgreSQL's format."""
    salt = os.urandom(16)
    key = hashlib.pbkdf2_hmac("sha256", password.encode(), salt, iterations=1)
    stored_key = hashlib.sha256(hmac.digest(key, b"Client Key", "sha256")).digest()
    fields = (salt, stored_key, hmac.digest(key, b"Server Key", "sha256"))
    return "SCRAM-SHA-256$1:{}${}:{}".format(*(base64.b64encode(field).decode() for field in fields))


class Server(abc.ABC):
    """`program_path` is the tallydb executable, or a peer's bin directory. `settings` override the tuning."""

    def __init__(
        self,
        program_path: Path,
        directory: Path,
        settings: dict[str, object],
        node_count: int = GROUP_SIZE,
    ) -> None:
        self.program_path = program_path
        self.directory = directory
        self._port_block = PortBlock()
        self.ports = range(self._port_block.base_port, self._port_block.base_port + node_count)
        self.settings = settings
        # Maps the name prefix of each loaded pair of tables to sum(version) at the last check.
        self.version_sums = {"": 0}

    @abc.abstractmethod
    def start(self) -> None:
        """Creates and starts the nodes."""

    @abc.abstractmethod
    def stop(self) -> None:
        """Stops the nodes that are running."""

    @abc.abstractmethod
    def reset(self) -> None:
        """Empties the ledger."""

    def close(self) -> None:
        """Stops the nodes, whose data is no longer needed, and releases the ports."""
        self.stop()
        self._port_block.close()

    def finish_load(self) -> None:
        """Does the maintenance that the server needs after a bulk load."""

    def create_peer_directory(self) -> None:
        self.directory.mkdir()
        if PEER_USER:
            shutil.chown(self.directory, PEER_USER)


class PostgresqlProtocolServer(Server):
    @abc.abstractmethod
    def get_client_variables(self) -> dict[str, str]:
        """Returns the libpq variables that list every node."""

    @abc.abstractmethod
    def resume(self) -> None:
        """Starts the stopped nodes with the current `settings`."""

    def reset(self) -> None:
        self.run_sql(*(f"TRUNCATE {prefix}transfers" for prefix in self.version_sums))

    def query_nodes(self, query: str) -> list[tuple[str, ...]]:
        """Returns the single result row of each node."""
        variables = {**self.get_client_variables(), "PGHOST": HOST, "PGTARGETSESSIONATTRS": "any"}

        def query_node(port: str) -> tuple[str, ...]:
            output = run_command("psql", "-XAt", f"--port={port}", "-c", query, environment=variables)
            return tuple(output.strip().split("|"))

        with ThreadPoolExecutor() as executor:
            return list(executor.map(query_node, variables["PGPORT"].split(",")))

    def run_sql(self, *statements: str) -> None:
        run_command(
            "psql",
            "-X",
            "-vON_ERROR_STOP=1",
            *(f"--command={statement}" for statement in statements),
            environment=self.get_client_variables(),
        )


class TallydbServer(PostgresqlProtocolServer):
    """`group` connects to single nodes and injects faults."""

    def __init__(
        self,
        program_path: Path,
        directory: Path,
        settings: dict[str, object],
        node_count: int = GROUP_SIZE,
        has_simulated_disks: bool = False,
    ) -> None:
        super().__init__(program_path, directory, {"memory_budget_mb": NODE_MEMORY_MB, **settings})
        self.group = FaultGroup(directory, node_count, has_simulated_disks, executable=program_path)
        self.group.settings = self.settings  # Without the small sizes that tests use.
        self.ports = range(self.group.base_port, self.group.base_port + node_count)

    def start(self) -> None:
        self.group.start()

    def resume(self) -> None:
        self.group.start()

    def stop(self) -> None:
        self.group.stop()

    def close(self) -> None:
        self.group.close()
        self._port_block.close()

    def finish_load(self) -> None:
        """pgbench counts its logins against --time; with older builds, 3,000 of them take 16 s."""
        variables = self.get_client_variables()
        verifier = make_single_iteration_verifier(variables["PGPASSWORD"])
        self.run_sql(f"ALTER ROLE {variables['PGUSER']} PASSWORD '{verifier}'")

    def get_client_variables(self) -> dict[str, str]:
        return dict(self.group.get_client_variables())


class PostgresqlServer(PostgresqlProtocolServer):
    """A commit waits for the primary's sync and one replica's: one replica fewer than in TallyDB."""

    TUNING: dict[str, object] = {
        "listen_addresses": f"'{HOST}'",
        "unix_socket_directories": "''",
        "max_connections": MAXIMUM_CONNECTION_COUNT,
        "max_prepared_transactions": MAXIMUM_CONNECTION_COUNT,
        "synchronous_standby_names": "'ANY 1 (*)'",
        "shared_buffers": f"{NODE_MEMORY_MB}MB",
        "wal_buffers": "64MB",
        "wal_compression": "lz4",
        "min_wal_size": "5GB",
        "max_wal_size": "5GB",
        "checkpoint_timeout": "30min",
        "maintenance_work_mem": f"{MEMORY_SIZE_MB // 128}MB",
        "deadlock_timeout": "10s",
        "random_page_cost": 1.1,
        "jit": "off",
    }
    # `tallydb bench` creates the tables. Free space in a page lets an update skip the index.
    FILLFACTOR_TRIGGER_SQL = """
        CREATE FUNCTION set_fillfactor() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
            ALTER TABLE IF EXISTS accounts SET (fillfactor = 90);
            ALTER TABLE IF EXISTS typed_accounts SET (fillfactor = 90);
            ALTER TABLE IF EXISTS ledger_accounts SET (fillfactor = 90);
        END $$;
        CREATE EVENT TRIGGER set_fillfactor ON ddl_command_end WHEN TAG IN ('CREATE TABLE')
            EXECUTE FUNCTION set_fillfactor()"""

    def start(self) -> None:
        self.create_peer_directory()
        for index, port in enumerate(self.ports):
            node_directory = self.directory / f"node{index}"
            if index == 0:
                self._run_program(
                    "initdb",
                    node_directory,
                    "--username=postgres",
                    "--auth=trust",
                    "--locale=C",
                    "--encoding=UTF8",
                )
                with (node_directory / "postgresql.conf").open("a") as file:
                    file.write(format_settings({**self.TUNING, **self.settings}))
            else:
                self._run_program(
                    "pg_basebackup",
                    node_directory,
                    "--host",
                    HOST,
                    "--port",
                    self.ports[0],
                    "--username=postgres",
                    "--write-recovery-conf",
                    "--checkpoint=fast",
                    "--create-slot",
                    f"--slot=node{index}",
                )
            self._start_node(index)

    def resume(self) -> None:
        for index in range(len(self.ports)):
            with (self.directory / f"node{index}" / "postgresql.conf").open("a") as file:
                file.write(format_settings({**self.settings}))
            self._start_node(index)

    def _start_node(self, index: int) -> None:
        node_directory = self.directory / f"node{index}"
        options = [f"--log={node_directory}.log", "--timeout=3600", f"-o-p{self.ports[index]}"]
        if index > 0:
            options.append("-o--huge_pages=off")  # The reserved huge pages are for the primaries.
        self._run_program("pg_ctl", node_directory, "start", *options)

    def stop(self) -> None:
        for pid_path in self.directory.glob("node*/postmaster.pid"):
            self._run_program("pg_ctl", pid_path.parent, "stop", "--mode=immediate")

    def finish_load(self) -> None:
        self.run_sql("VACUUM (FREEZE, ANALYZE)", "CHECKPOINT")

    def set_session_defaults(self, assignments: list[str]) -> None:
        """Replaces the settings of later sessions with `assignments`, each KEY=VALUE."""
        self.run_sql(
            "ALTER ROLE postgres RESET ALL", *(f"ALTER ROLE postgres SET {text}" for text in assignments)
        )

    def get_client_variables(self) -> dict[str, str]:
        return {
            "PGHOST": ",".join([HOST] * len(self.ports)),
            "PGPORT": ",".join(map(str, self.ports)),
            "PGUSER": "postgres",
            "PGDATABASE": "postgres",
        }

    def _run_program(self, program: str, node_directory: Path, *arguments: object) -> None:
        run_command(self.program_path / program, "-D", node_directory, *arguments, user=PEER_USER)


class MysqlServer(Server):
    """Only the primary syncs a commit; one replica has received it. Both other servers promise more."""

    TUNING: dict[str, object] = {
        "bind_address": HOST,
        "mysqlx": "OFF",
        "tls_version": "''",
        "skip_name_resolve": "ON",
        "performance_schema": "OFF",
        "transaction_isolation": "READ-COMMITTED",
        "max_connections": MAXIMUM_CONNECTION_COUNT,
        "thread_cache_size": MAXIMUM_CONNECTION_COUNT,
        "table_open_cache": 8000,
        "max_prepared_stmt_count": 100_000,
        "innodb_buffer_pool_size": f"{NODE_MEMORY_MB}M",
        "innodb_redo_log_capacity": "2G",
        "innodb_flush_method": "O_DIRECT",
        "innodb_log_writer_threads": "OFF",
        "innodb_deadlock_detect": "OFF",
        "innodb_io_capacity": 2000,
        "innodb_io_capacity_max": 20000,
        "binlog_row_image": "MINIMAL",
        "max_binlog_size": "256M",
        "gtid_mode": "ON",
        "enforce_gtid_consistency": "ON",
        "replica_parallel_workers": 16,
        "plugin_load_add": "semisync_source.so;semisync_replica.so",
        "replication_optimize_for_static_plugin_config": "ON",
        "replication_sender_observe_commit_only": "ON",
    }
    PRIMARY_TUNING: dict[str, object] = {
        "large_pages": "ON",
        "loose_rpl_semi_sync_source_enabled": 1,
        "loose_rpl_semi_sync_source_timeout": 2**32 - 1,
    }
    REPLICA_TUNING: dict[str, object] = {
        "loose_rpl_semi_sync_replica_enabled": 1,
        "sync_binlog": 0,
        "sync_relay_log": 0,
        "innodb_flush_log_at_trx_commit": 2,
    }
    LOAD_BATCH_SIZE = 100_000

    def start(self) -> None:
        self.create_peer_directory()
        for index, port in enumerate(self.ports):
            prefix = self.directory / f"node{index}"
            Path(f"{prefix}.cnf").write_text(
                "[mysqld]\n"
                + format_settings(
                    {
                        **self.TUNING,
                        **(self.REPLICA_TUNING if index else self.PRIMARY_TUNING),
                        **self.settings,
                        "server_id": index + 1,
                        "port": port,
                        "datadir": prefix,
                        "socket": f"{prefix}.socket",
                        "log_error": f"{prefix}.log",
                        "pid_file": f"{prefix}.pid",
                    }
                )
            )
            for mode in ("--initialize-insecure", "--daemonize"):
                run_command(
                    self.program_path / "mysqld", f"--defaults-file={prefix}.cnf", mode, user=PEER_USER
                )
            self.run_sql(
                "SET sql_log_bin = 0; CREATE DATABASE wallet; "
                f"CREATE USER wallet@'{HOST}'; GRANT ALL ON *.* TO wallet@'{HOST}'",
                index,
            )
            if index > 0:
                self.run_sql(
                    f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '{HOST}', "
                    f"SOURCE_PORT = {self.ports[0]}, "
                    "SOURCE_USER = 'wallet', SOURCE_SSL = 0, SOURCE_AUTO_POSITION = 1, GTID_ONLY = 1, "
                    "REQUIRE_ROW_FORMAT = 1; START REPLICA",
                    index,
                )

    def stop(self) -> None:
        for pid_path in self.directory.glob("node*.pid"):
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(pid_path.read_text()), signal.SIGKILL)
            pid_path.unlink()

    def reset(self) -> None:
        self.run_sql("TRUNCATE wallet.transfers")
        self.wait_for_replicas()
        self.run_sql_on_all_nodes("PURGE BINARY LOGS BEFORE now()")

    def load_accounts(self, account_count: int) -> None:
        schema = (WORKLOAD_DIRECTORY / "schema.mysql.sql").read_text()
        inserts = "".join(
            "INSERT INTO accounts WITH RECURSIVE ids (id) AS "
            f"(SELECT {first_id} UNION ALL SELECT id + 1 FROM ids "
            f"WHERE id < {min(first_id + self.LOAD_BATCH_SIZE - 1, account_count)}) "
            f"SELECT id, {INITIAL_BALANCE}, 0, concat('account-', left(sha2(id, 256), 32)) FROM ids;\n"
            for first_id in range(1, account_count + 1, self.LOAD_BATCH_SIZE)
        )
        self.run_sql_on_all_nodes(
            f"USE wallet; SET sql_log_bin = 0, cte_max_recursion_depth = {self.LOAD_BATCH_SIZE};\n"
            f"{schema}{inserts}"
        )

    def wait_for_replicas(self) -> None:
        executed_set = self.run_sql("SELECT @@gtid_executed").strip()
        for index in range(1, GROUP_SIZE):
            self.run_sql(f"SELECT wait_for_executed_gtid_set('{executed_set}')", index)

    def run_sql_on_all_nodes(self, statements: str) -> list[str]:
        with ThreadPoolExecutor() as executor:
            return list(executor.map(lambda index: self.run_sql(statements, index), range(GROUP_SIZE)))

    def run_sql(self, statements: str, node_index: int = 0) -> str:
        return run_command(
            self.program_path / "mysql",
            "--no-defaults",
            "--user=root",
            "--skip-column-names",
            f"--socket={self.directory}/node{node_index}.socket",
            input_text=statements,
        )


SERVER_TYPES: dict[str, type[Server]] = {
    "tallydb": TallydbServer,
    "postgresql": PostgresqlServer,
    "mysql": MysqlServer,
}


@dataclasses.dataclass
class ServerSpecification:
    label: str
    server_type: type[Server]
    program_path: Path
    connection_counts: list[int]
    settings: dict[str, object]
