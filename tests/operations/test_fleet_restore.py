"""Restore points and the reconciliation of payments between two groups."""

import base64
import contextlib
import itertools
import json
import os
import random
import shutil
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import psycopg
import pytest

from operations.node_service import read_pid, stop_server
from operations.runbooks import run_runbook
from support.clock_offsets import ClockOffsets
from support.commands import run_tallydb
from support.http_endpoints import fetch_metrics
from support.paths import TALLYDB_EXECUTABLE
from support.ports import PortBlock
from support.releases import get_release_executable
from support.replica_group import HOST, query_value
from support.waiting import wait_until

GROUP_NAMES = ["wallets", "merchants"]
MACHINES = {"a": "127.0.0.1", "b": "127.0.0.2", "c": "127.0.0.3"}


class Fleet:
    def __init__(self, directory, machines, **settings):
        self.repositories = directory / "repositories"
        self.repositories.mkdir(parents=True)
        self.executable = TALLYDB_EXECUTABLE
        self.clocks = {}  # The ClockOffsets of some machines.
        self.directory, self.machines, self.ports = directory, machines, PortBlock()
        self.topology_path = directory / "fleet.toml"
        lines = ['data_directory = "data"', 'secrets_directory = "secrets"',
                 "[settings]", "memory_budget_mb = 128", "log_segment_size_mb = 4",
                 *(f"{name} = {value}" for name, value in settings.items()), "[machines]",
                 *(f'{machine} = "{MACHINES[machine]}"' for machine in machines), "[groups]",
                 *(f'{name} = {{ port = {self.get_port(name)}, machines = {json.dumps(machines)},'
                   f' settings = {{ log_archive_directory = "{self.repositories / name}" }} }}'
                   for name in GROUP_NAMES)]
        self.topology_path.write_text("\n".join(lines))

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.stop()
        self.ports.close()

    def get_port(self, name):
        return self.ports.base_port + GROUP_NAMES.index(name)

    def get_environment(self):
        return {"TOPOLOGY": self.topology_path, "SECRETS": self.directory / "secrets", "MACHINE": "a"}

    def run(self, *arguments, **options):
        return run_tallydb("fleet", *arguments, "--topology", self.topology_path,
                           executable=self.executable, **options)

    def create(self):
        self.run("init")
        for machine in self.machines:
            self.start(machine, "--create")
        for name in GROUP_NAMES:
            assert (self.repositories / name / "group").exists()
            self.execute(name, "CREATE TABLE IF NOT EXISTS accounts (id text PRIMARY KEY, balance int)")

    def start(self, machine, *arguments):
        environment = self.clocks[machine].environment if machine in self.clocks else None
        self.run("start", "--machine", machine, *arguments, env=environment)

    def set_clock_offset(self, machine, offset_seconds):
        """The first call for a machine must precede its start."""
        if machine not in self.clocks:
            (self.directory / machine).mkdir()
            self.clocks[machine] = ClockOffsets(self.directory / machine)
        self.clocks[machine].set_offsets([offset_seconds])

    def crash_primary(self, name):
        with wait_until(lambda: self.connect(name), "a primary", ignored_errors=psycopg.Error) as connection:
            machine = next(machine for machine, host in MACHINES.items() if host == connection.info.host)
        stop_server(self.directory / "data" / f"{name}@{machine}", signal.SIGKILL)
        self.start(machine)

    def stop(self):
        for machine in self.machines:
            self.run("stop", "--machine", machine)

    def connect(self, name):
        password = (self.directory / "secrets" / f"{name}.password").read_text().strip()
        return psycopg.connect(
            host=",".join(MACHINES[machine] for machine in self.machines), port=self.get_port(name),
            user="tallydb", password=password, target_session_attrs="read-write", autocommit=True)

    def execute(self, name, statement):
        """Repeats `statement` until a primary has answered."""
        def try_statement():
            with self.connect(name) as connection:
                return connection.execute(statement)

        wait_until(try_statement, statement, ignored_errors=psycopg.OperationalError)

    def get_metric(self, name, metric_name):
        """Of the node on machine a."""
        return fetch_metrics(SimpleNamespace(sql_port=self.get_port(name)))[f"tallydb_{metric_name}"]

    @contextlib.contextmanager
    def wait_for_record(self, name):
        """Waits until the primary on machine a has sequenced a record since the start of the block."""
        record_count = self.get_metric(name, "commit_records_total")
        yield
        wait_until(lambda: self.get_metric(name, "commit_records_total") > record_count, "a sequenced record")

    def reconcile(self, *arguments):
        """Returns the exit code, and the state and action of each payment by its first gid."""
        result = self.run("reconcile", "--json", *arguments, check=False)
        return result.returncode, {
            min(branch["gid"] for branch in payment["branches"]): (payment["state"], payment["action"])
            for payment in json.loads(result.stdout)}


def make_xa_gid(global_id, qualifier):
    return "_".join(["7", *(base64.b64encode(part.encode()).decode() for part in (global_id, qualifier))])


def make_prepare(gid, amount=0):
    return f"BEGIN; INSERT INTO accounts VALUES ('{gid}', {amount}); PREPARE TRANSACTION '{gid}'"


@contextlib.contextmanager
def restore_fleet(fleet, directory, point):
    with Fleet(directory, ["a"]) as restored:
        shutil.copytree(fleet.directory / "secrets", directory / "secrets")
        for name in GROUP_NAMES:
            run_runbook(restored, "Restore a fleet", directory / "data" / f"{name}@a", 3,
                        REPOSITORY=fleet.repositories / name, POINT=point, GROUP=name, HOST=HOST,
                        PORT=restored.get_port(name))
        run_runbook(restored, "Restore a fleet", directory, 4)
        run_runbook(restored, "Restore a fleet", directory, 5, MATCH="gid")
        yield restored


def run_payments(fleet, gids, committed_gids, is_stopping):
    while not is_stopping.is_set():
        gid, decision = next(gids), "ROLLBACK"
        with contextlib.suppress(psycopg.OperationalError):
            for name, amount in zip(random.sample(GROUP_NAMES, 2), (gid, -gid)):
                with fleet.connect(name) as connection:
                    connection.execute(make_prepare(gid, amount))
            decision = "COMMIT"
        for name in random.sample(GROUP_NAMES, 2):
            fleet.execute(name, f"{decision} PREPARED '{gid}'")
        if decision == "COMMIT":
            committed_gids.add(str(gid))


@pytest.mark.parametrize("round_count", [2, pytest.param(25, marks=pytest.mark.long)])
def test_restored_fleet_has_no_half_applied_payment(tmp_path, round_count):
    committed_gids, gids_by_point, is_stopping = set(), {}, threading.Event()
    gids, point_numbers = itertools.count(1), itertools.count()

    def try_restore_point():
        point, earlier_gids = f"point/{next(point_numbers)}", set(committed_gids)
        run_runbook(fleet, "Restore a fleet", tmp_path, POINT=point)
        gids_by_point[point] = earlier_gids
        return True

    with Fleet(tmp_path / "live", list(MACHINES)) as fleet, ThreadPoolExecutor(7) as executor:
        for machine, offset_seconds in zip(MACHINES, (-3600, 3600, 5)):
            fleet.set_clock_offset(machine, offset_seconds)
        fleet.create()
        for name, machine in zip(GROUP_NAMES, MACHINES):
            run_tallydb("promote", "--data-dir", fleet.directory / "data" / f"{name}@{machine}")
            run_tallydb("backup", "--data-dir", fleet.directory / "data" / f"{name}@{machine}",
                        "--repository", fleet.repositories / name)
        clients = [executor.submit(run_payments, fleet, gids, committed_gids, is_stopping) for _ in range(6)]
        try:
            for round_number in range(round_count):
                expected_count = len(committed_gids) + 20
                wait_until(lambda: len(committed_gids) >= expected_count, "payments commit")
                wait_until(try_restore_point, "a restore point is valid", ignored_errors=AssertionError)
                crash = executor.submit(fleet.crash_primary, GROUP_NAMES[round_number % 2])
                fleet.set_clock_offset(random.choice(list(MACHINES)), random.randint(-7200, 7200))
                wait_until(try_restore_point, "a restore point is valid", ignored_errors=AssertionError)
                crash.result()
        finally:
            is_stopping.set()
        for client in clients:
            client.result()

    newest_point = run_runbook(fleet, "Restore a fleet", tmp_path, 1, REPOSITORIES=fleet.repositories)
    assert newest_point.strip() == list(gids_by_point)[-1]
    for number, (point, earlier_gids) in enumerate(gids_by_point.items()):
        with restore_fleet(fleet, tmp_path / f"restored-{number}", point) as restored:
            assert sum(map(int, run_runbook(restored, "Total over several groups", tmp_path).split())) == 0
            payments = []
            for name in GROUP_NAMES:
                run_runbook(restored, "Restore a fleet", restored.directory / "data" / f"{name}@a", 6,
                            NEW_REPOSITORY=restored.repositories / name)
                with restored.connect(name) as connection:
                    assert query_value(connection, "SELECT count(*) FROM pg_prepared_xacts") == 0
                    payments.append(set(query_value(connection, "SELECT array_agg(id) FROM accounts")))
            assert payments[0] == payments[1] >= earlier_gids


def test_point_excludes_a_decision_in_the_commit_group_of_its_marker(tmp_path):
    # The primary must neither resign nor throttle its writers while the replicas are paused.
    settings = {"election_timeout_ms": 10_000, "max_apply_lag_ms": 10_000}
    with (Fleet(tmp_path / "live", list(MACHINES), **settings) as fleet,
          contextlib.ExitStack() as connections, ThreadPoolExecutor(20) as executor):
        fleet.create()
        nodes = fleet.directory / "data"
        for name in GROUP_NAMES:
            run_tallydb("promote", "--data-dir", nodes / f"{name}@a")
            run_tallydb("backup", "--data-dir", nodes / f"{name}@a",
                        "--repository", fleet.repositories / name)
        fleet.execute("wallets", make_prepare("p", -5))
        coordinator, *writers = [connections.enter_context(fleet.connect("wallets")) for _ in range(17)]
        with contextlib.ExitStack() as paused_replicas:
            for machine in "bc":
                pid = read_pid(nodes / f"wallets@{machine}")
                os.kill(pid, signal.SIGSTOP)
                paused_replicas.callback(os.kill, pid, signal.SIGCONT)
            # With eight entries in flight, all further records join one commit group.
            for number, writer in enumerate(writers):
                with fleet.wait_for_record("wallets"):
                    executor.submit(writer.execute, f"INSERT INTO accounts VALUES ('{number}', 0)")
            with fleet.wait_for_record("wallets"), fleet.wait_for_record("merchants"):
                point = executor.submit(fleet.run, "restore-point", "--name", "point", "--hold-ms", 60_000)
            fleet.execute("merchants", make_prepare("p", 5))
            with fleet.wait_for_record("wallets"):
                executor.submit(coordinator.execute, "COMMIT PREPARED 'p'")
        point.result()

    with restore_fleet(fleet, tmp_path / "restored", "point") as restored:
        assert run_runbook(restored, "Total over several groups", tmp_path).split() == ["0"]


def test_decision_during_an_expired_hold_invalidates_the_point(tmp_path):
    with Fleet(tmp_path / "live", ["a"]) as fleet, ThreadPoolExecutor(6) as executor:
        fleet.create()
        is_stopping, gids, names = threading.Event(), itertools.count(1), itertools.count()
        clients = [executor.submit(run_payments, fleet, gids, set(), is_stopping) for _ in range(6)]

        def try_point_without_hold():
            name = str(next(names))
            result = fleet.run("restore-point", "--name", name, "--hold-ms", 0, check=False)
            return "the hold ended" in result.stderr and name

        try:
            invalid_name = wait_until(try_point_without_hold, "a decision passes a hold")
        finally:
            is_stopping.set()
        for client in clients:
            client.result()
        assert "already used" in fleet.run("restore-point", "--name", invalid_name, check=False).stderr
    assert not list(fleet.repositories.glob(f"*/restore-points/{invalid_name.encode().hex()}-*"))


@pytest.mark.parametrize("matching_rule", ["gid", "xa"])
def test_reconciliation_reports_and_commits_but_does_not_roll_back(tmp_path, matching_rule):
    def make_gid(payment, name="merchants"):
        return make_xa_gid(payment, name) if matching_rule == "xa" else payment

    with Fleet(tmp_path / "live", ["a"]) as fleet:
        fleet.create()
        for payment, decisions in {"p": ["", ""], "p1": ["COMMIT", ""], "p2": ["", "ROLLBACK"],
                                   "p3": ["COMMIT", "ROLLBACK"], "p4": ["COMMIT", "COMMIT"]}.items():
            for name, decision in zip(GROUP_NAMES, decisions):
                fleet.execute(name, make_prepare(make_gid(payment, name)))
                if decision:
                    fleet.execute(name, f"{decision} PREPARED '{make_gid(payment, name)}'")
        expected = {make_gid("p"): ("undecided", "none"), make_gid("p2"): ("partly rolled back", "none")}
        open_arguments = ["--match", matching_rule, "--only-open", "--commit"]

        assert fleet.reconcile(*open_arguments, "--maximum-age-seconds", 0) == (
            0, {make_gid(payment): ("too old", "none") for payment in ("p", "p1", "p2")})
        assert fleet.reconcile(*open_arguments) == (
            0, {**expected, make_gid("p1"): ("partly committed", "committed")})
        assert fleet.reconcile("--match", matching_rule) == (
            1, {**expected, make_gid("p3"): ("opposite decisions", "none")})


def test_xa_matching_does_not_decide_other_gids(tmp_path):
    with Fleet(tmp_path / "live", ["a"]) as fleet:
        fleet.create()
        for gid in ("pay_eu_1", "pay_eu_2"):
            fleet.execute("wallets", make_prepare(gid))
        fleet.execute("wallets", "COMMIT PREPARED 'pay_eu_1'")
        assert fleet.reconcile("--match", "xa", "--after-restore") == (1, {"pay_eu_2": ("undecided", "none")})


def test_rollback_of_another_role_is_no_opposite_decision(tmp_path):
    with Fleet(tmp_path / "live", ["a"]) as fleet:
        fleet.create()
        fleet.execute("wallets", "CREATE ROLE other LOGIN PASSWORD 'secret'")
        with psycopg.connect(host=MACHINES["a"], port=fleet.get_port("wallets"), dbname="tallydb",
                             user="other", password="secret", autocommit=True) as connection:
            with contextlib.suppress(psycopg.errors.UndefinedObject):
                connection.execute("ROLLBACK PREPARED 'p'")
        for name in GROUP_NAMES:
            fleet.execute(name, make_prepare("p"))
        assert fleet.reconcile("--match", "gid") == (0, {"p": ("undecided", "none")})
        fleet.execute("wallets", "COMMIT PREPARED 'p'")
        assert fleet.reconcile("--match", "gid", "--commit") == (0, {"p": ("partly committed", "committed")})
        assert fleet.reconcile("--match", "gid") == (0, {})


def test_commit_of_another_role_counts_only_if_it_is_a_coordinator_role(tmp_path):
    with Fleet(tmp_path / "live", ["a"]) as fleet:
        fleet.create()
        for name, role, gid, is_committed in [("wallets", "debits", "p", True),
                                              ("wallets", "other", "q", True),
                                              ("merchants", "credits", "p", False),
                                              ("merchants", "refunds", "q", False)]:
            with fleet.connect(name) as connection:
                connection.execute(f"CREATE ROLE {role}")
                connection.execute(f"SET ROLE {role}")
                connection.execute(f"BEGIN; PREPARE TRANSACTION '{gid}'")
                if is_committed:
                    connection.execute(f"COMMIT PREPARED '{gid}'")
        for action in ("--commit", "--after-restore"):
            assert fleet.reconcile("--match", "gid", action) == (
                1, dict.fromkeys("pq", ("committed by another role", "none")))
        role_arguments = ["--coordinator-role", "debits", "credits", "refunds"]
        assert fleet.reconcile("--match", "gid", "--after-restore", *role_arguments) == (
            1, {"p": ("partly committed", "committed"), "q": ("committed by another role", "none")})


def test_each_rule_leaves_the_payments_of_the_other_rule_prepared(tmp_path):
    with Fleet(tmp_path / "live", ["a"]) as fleet:
        fleet.create()
        for name in GROUP_NAMES:
            fleet.execute(name, make_prepare("2027_0115_0001"))
            fleet.execute(name, "COMMIT PREPARED '2027_0115_0001'")
        fleet.execute("wallets", make_prepare("2027_0115_0002"))
        refusal = ("committed with another gid", "none")
        assert fleet.reconcile("--match", "xa", "--commit") == (1, {"2027_0115_0001": refusal})
        fleet.execute("wallets", "ROLLBACK PREPARED '2027_0115_0002'")

        gids = {name: make_xa_gid("payment", name) for name in GROUP_NAMES}
        for name, gid in gids.items():
            fleet.execute(name, make_prepare(gid))
        fleet.execute("wallets", f"COMMIT PREPARED '{gids['wallets']}'")
        assert fleet.reconcile("--match", "gid", "--after-restore") == (1, {gids["merchants"]: refusal})


def wait_for_outcome_expiry(fleet, name):
    with fleet.connect(name) as connection:
        wait_until(lambda: query_value(connection, "SELECT count(*) FROM tallydb_gid_outcomes") == 0,
                   "the outcomes expire")


@pytest.mark.parametrize("matching_rule, command", [
    ("gid", ["reconcile", "--match", "gid"]), ("xa", ["restore-point", "--name", "a", "--hold-ms", 5000])])
def test_sync_point_permits_only_the_rollback_of_later_prepares(tmp_path, matching_rule, command):
    def make_gid(payment, name="merchants"):
        return make_xa_gid(payment, name) if matching_rule == "xa" else payment

    with Fleet(tmp_path / "live", ["a"], outcome_retention_seconds=1) as fleet:
        fleet.create()
        # This point precedes the commit, so it must expire before it.
        assert fleet.reconcile("--match", "gid") == (0, {})
        for name in GROUP_NAMES:
            fleet.execute(name, make_prepare(make_gid("expired", name)))
        fleet.execute("wallets", f"COMMIT PREPARED '{make_gid('expired', 'wallets')}'")
        wait_for_outcome_expiry(fleet, "wallets")
        fleet.stop()
        fleet.topology_path.write_text(fleet.topology_path.read_text().replace(
            "outcome_retention_seconds = 1", "outcome_retention_seconds = 3600"))
        fleet.start("a")
        fleet.execute("merchants", "CREATE TABLE events (id int)")
        with fleet.connect("merchants") as coordinator:
            coordinator.execute("INSERT INTO events VALUES (1)")  # Reserves ids before the point.
            fleet.run(*command)
            coordinator.execute(make_prepare(make_gid("later")))
        for name in GROUP_NAMES:
            fleet.crash_primary(name)
        arguments = ["--match", matching_rule, "--after-restore", "--maximum-age-seconds", 10**6]
        assert fleet.reconcile(*arguments) == (
            1, {make_gid("expired"): ("too old", "none"), make_gid("later"): ("undecided", "rolled back")})


def test_expired_start_of_a_sync_point_permits_no_rollback(tmp_path):
    with Fleet(tmp_path / "live", ["a"]) as fleet:
        fleet.topology_path.write_text(fleet.topology_path.read_text().replace(
            "settings = {", "settings = { outcome_retention_seconds = 1,", 1))
        fleet.create()
        assert fleet.reconcile("--match", "gid") == (0, {})
        for name in GROUP_NAMES:
            fleet.execute(name, make_prepare("p"))
        fleet.execute("wallets", "COMMIT PREPARED 'p'")
        wait_for_outcome_expiry(fleet, "wallets")
        assert fleet.reconcile("--match", "gid", "--after-restore") == (1, {"p": ("too old", "none")})


@pytest.mark.long
def test_commit_that_release_0_1_0_has_deleted_permits_no_rollback(tmp_path):
    with Fleet(tmp_path / "live", ["a"], outcome_retention_seconds=1) as fleet:
        fleet.executable = get_release_executable("0.1.0")
        fleet.run("init")
        fleet.start("a", "--create")
        for name in GROUP_NAMES:
            fleet.execute(name, "CREATE TABLE accounts (id text PRIMARY KEY, balance int)")
            fleet.execute(name, make_prepare("p"))
        fleet.execute("wallets", "COMMIT PREPARED 'p'")
        wait_for_outcome_expiry(fleet, "wallets")
        for executable in get_release_executable("0.2.0"), TALLYDB_EXECUTABLE:
            fleet.stop()
            fleet.executable = executable
            fleet.start("a")
            for name in GROUP_NAMES:
                fleet.execute(name, "SELECT 1")  # Waits for the primary.
                run_tallydb("upgrade", "finalize", "--data-dir", fleet.directory / "data" / f"{name}@a",
                            executable=executable)
        assert fleet.reconcile("--match", "gid", "--after-restore") == (1, {"p": ("too old", "none")})


def test_prepare_of_another_role_does_not_exclude_an_expired_commit(tmp_path):
    with Fleet(tmp_path / "live", ["a"], outcome_retention_seconds=1) as fleet:
        fleet.create()
        for name in GROUP_NAMES:
            fleet.execute(name, make_prepare("p"))
        fleet.execute("wallets", "COMMIT PREPARED 'p'")
        wait_for_outcome_expiry(fleet, "wallets")
        fleet.execute("wallets", "CREATE ROLE reporter LOGIN PASSWORD 'secret'")
        with psycopg.connect(host=HOST, port=fleet.get_port("wallets"), dbname="tallydb", user="reporter",
                             password="secret", autocommit=True) as connection:
            connection.execute("BEGIN; PREPARE TRANSACTION 'p'")
        assert fleet.reconcile("--match", "gid", "--after-restore") == (1, {"p": ("too old", "none")})


def test_branches_that_exclude_an_expired_commit_need_no_sync_point(tmp_path):
    with Fleet(tmp_path / "live", ["a"]) as fleet:
        fleet.topology_path.write_text(fleet.topology_path.read_text().replace(
            "settings = {", "settings = { outcome_retention_seconds = 1,", 1))
        fleet.create()
        for name, gid in itertools.product(GROUP_NAMES, ["earlier", "open", "committed", "aborted"]):
            fleet.execute(name, make_prepare(gid))
        for name in GROUP_NAMES:
            fleet.execute(name, "COMMIT PREPARED 'earlier'")
        fleet.execute("merchants", "COMMIT PREPARED 'committed'")
        fleet.execute("merchants", "ROLLBACK PREPARED 'aborted'")
        wait_for_outcome_expiry(fleet, "wallets")
        assert fleet.reconcile("--match", "gid", "--after-restore") == (0, {
            "open": ("undecided", "rolled back"), "committed": ("partly committed", "committed"),
            "aborted": ("partly rolled back", "rolled back")})


def test_fleet_commands_refuse_a_node_of_another_group(tmp_path):
    with Fleet(tmp_path / "live", ["a"]) as fleet:
        fleet.create()
        (fleet.directory / "secrets/wallets.pem").unlink()
        fleet.run("init")
        assert "another replica group" in fleet.run("status", check=False).stderr
        fleet.stop()
        result = fleet.run("start", "--machine", "a", "--timeout", 5, check=False)
        assert result.returncode == 1 and "wallets.pem" in result.stderr
        with pytest.raises(psycopg.OperationalError, match="Connection refused"):
            fleet.connect("wallets")


def test_lost_restore_point_is_reported_and_replaced(tmp_path):
    with Fleet(tmp_path / "live", ["a"]) as fleet:
        fleet.create()
        repository = fleet.repositories / "wallets"
        run_tallydb("backup", "--data-dir", fleet.directory / "data/wallets@a", "--repository", repository)
        fleet.run("restore-point", "--name", "point", "--hold-ms", 5000)
        fleet.stop()
        [path] = repository.glob("restore-points/*")
        path.unlink()

        def verify_repository():
            return run_tallydb("repository", "verify", "--repository", repository, check=False)

        assert 'restore point "point" is missing' in verify_repository().stderr
        path.write_text("damaged")
        fleet.start("a")
        wait_until(lambda: verify_repository().returncode == 0, "the node replaces the file")
