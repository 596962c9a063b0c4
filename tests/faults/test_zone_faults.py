"""Zones and pairs of machines fail under load, with open prepares and large transactions.

The clients of Scenario record their histories throughout, and `finish` checks them against P1 to P6 of
docs/guarantees.md. Each outage also checks these statements of docs/zones.md and docs/replication.md:

Z1  Commits continue without any zone and, with two voters in a zone, without any two machines.
Z2  A side without a majority acknowledges no commit, whichever zones it has.
Z3  During the outage, an earlier prepare is listed, locked and decidable, and a new one survives the return.
Z4  The primary reports the layout's tolerance before the outage, and none of a machine during it.
Z5  A large transaction is atomic on every node, and survives the loss of a zone once it is acknowledged.
Z6  Members keep their zones through restarts and failovers, and an erased voter's replacement inherits one.
Z7  A commit that only two full voters and the log-only ones hold survives the loss of those two.
Z8  A replacement votes before its seed ends, so commits continue without another zone.
"""

import contextlib
import itertools
import select
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from faults.client_thread import is_outcome_unknown, is_transient
from faults.fault_group import RAPID_PURGE_SETTINGS
from faults.large_transaction import GenerationReader, create_tables, read_generation, write_generation
from faults.prepare_workload import COMMIT, ROLLBACK, Hold, expect_error, list_prepared_gids
from support.commands import run_tallydb
from support.http_endpoints import fetch_metrics
from support.replica_group import HOST
from support.waiting import wait_until

# The zone of each node, and the number of machines whose failure the layout tolerates.
LAYOUTS = {"log_only": ("abcabc", 2), "2+2+2": ("abcabc", 2), "2+2+1": ("abcab", 2), "1+1+1+1": ("abcd", 1)}
LARGE_TRANSACTION_TIMEOUT_SECONDS = 300
SEEDED_SIZE_MB = 30
# Longer than the election timeout, after which a primary without a majority resigns.
MINORITY_WAIT_SECONDS = 3


@contextlib.contextmanager
def kill_nodes(scenario, nodes):
    scenario.group.kill_nodes(nodes)
    yield


@contextlib.contextmanager
def cut_power(scenario, nodes):
    scenario.group.cut_power(nodes, scenario.generator)
    yield


@contextlib.contextmanager
def pause_nodes(scenario, nodes):
    for node in nodes:
        node.pause()
    wait_until(lambda: all(node.is_paused() for node in nodes), f"{nodes} are paused", ignored_errors=OSError)
    yield
    for node in nodes:
        node.resume()


@contextlib.contextmanager
def isolate_nodes(scenario, nodes):
    scenario.group.isolate_nodes(nodes)
    yield
    scenario.group.heal_network()


FAULTS = [kill_nodes, cut_power, pause_nodes, isolate_nodes]


def is_serving(node):
    with contextlib.suppress(psycopg.OperationalError), node.connect():
        return True
    return False


def assert_commit_is_not_acknowledged(connection):
    """Z2. The connection's node has no majority."""
    with contextlib.suppress(psycopg.OperationalError):
        connection.pgconn.send_query(b"INSERT INTO minority_commits VALUES (1)")
        deadline = time.monotonic() + MINORITY_WAIT_SECONDS
        while connection.pgconn.is_busy() and (remaining_seconds := deadline - time.monotonic()) > 0:
            select.select([connection.pgconn.socket], [], [], remaining_seconds)
            connection.pgconn.consume_input()
        if not connection.pgconn.is_busy():
            status = connection.pgconn.get_result().status
            assert status == psycopg.pq.ExecStatus.FATAL_ERROR, "Z2: a minority acknowledged a commit"


class ZoneTest:
    def __init__(self, scenario, layout):
        self.scenario, self.group = scenario, scenario.group
        self.zones, self.tolerated_machine_count = LAYOUTS[layout]
        self._hold_numbers = itertools.count()
        self.generation = 0
        assignments = [f"{HOST}:{node.sql_port}={zone}" for node, zone in zip(self.group.nodes, self.zones)]
        run_tallydb("member", "set-zones", "--dir", self.group.directory, *assignments)
        self.run_on_primary(lambda connection: connection.execute("CREATE TABLE minority_commits (id int)"))
        self.wait_for_recovery()

    def run_on_primary(self, function, failed_nodes=()):
        """Returns `function(connection)`, which is repeated after a transient error."""

        def try_function():
            try:
                primary = self.group.wait_for_primary(failed_nodes)
                with primary.connect(prepare_threshold=None, target_session_attrs="read-write") as connection:
                    return [function(connection)]
            except psycopg.Error as error:
                assert is_transient(error), error
                return None

        return wait_until(try_function, f"Z1: a primary answers without {failed_nodes}")[0]

    def wait_for_tolerance(self, machine_count, failed_nodes=(), **options):
        def is_reported():
            metrics = fetch_metrics(self.group.wait_for_primary(failed_nodes))
            return metrics.get("tallydb_tolerated_machine_failures") == machine_count and (
                metrics["tallydb_critical_zones"] == 0) == (machine_count > 0)

        wait_until(is_reported, f"Z4: the primary tolerates {machine_count} machine failures", **options)

    def wait_for_recovery(self):
        self.group.start()
        self.wait_for_tolerance(
            self.tolerated_machine_count, timeout_seconds=LARGE_TRANSACTION_TIMEOUT_SECONDS)
        self.group.wait_for_replicas(LARGE_TRANSACTION_TIMEOUT_SECONDS)
        self.scenario.wait_for_clients(LARGE_TRANSACTION_TIMEOUT_SECONDS)
        self.group.wait_for_voters()
        reports = self.group.get_status()["nodes"]
        for report in reports:
            zones_by_id = {member["node_id"]: member["zone"] for member in report["members"]}
            zones = "".join(zones_by_id.get(other["node_id"], "?") for other in reports)
            assert report["role"] != "primary" or zones == self.zones, f"Z6: zones={zones}"

    def list_zone(self, has_primary):
        """Returns the nodes of the primary's zone, or of a largest other zone."""
        primary_zone = self.zones[self.group.wait_for_primary().index]
        candidates = [zone for zone in self.zones if (zone == primary_zone) == has_primary]
        self.scenario.generator.shuffle(candidates)
        chosen_zone = max(candidates, key=self.zones.count)
        return [node for node, zone in zip(self.group.nodes, self.zones) if zone == chosen_zone]

    def list_machines(self, machine_count):
        """Returns the primary and random replicas of other zones."""
        own_zone = self.list_zone(has_primary=True)
        others = [node for node in self.group.nodes if node not in own_zone]
        return [self.group.wait_for_primary(), *self.scenario.generator.sample(others, machine_count - 1)]

    def prepare_hold(self, failed_nodes=()):
        def prepare(connection):
            hold = Hold(f"zone-{next(self._hold_numbers)}")
            hold.begin(connection)
            hold.prepare(connection)
            return hold

        return self.run_on_primary(prepare, failed_nodes)

    def check_and_decide_hold(self, hold, failed_nodes=()):
        def check_open_hold(connection):
            assert hold.gid in list_prepared_gids(connection), f"Z3: {hold} is not listed"
            hold.check_locks(connection)
            hold.check_effect(connection)

        self.run_on_primary(check_open_hold, failed_nodes)
        hold.decision = self.scenario.generator.choice([COMMIT, ROLLBACK])
        self.run_on_primary(hold.check_decision_is_final, failed_nodes)

    @contextlib.contextmanager
    def run_outage(self, fault, nodes):
        """Runs the block while `nodes`, whose loss the layout tolerates, are out."""
        earlier_hold = self.prepare_hold()
        primary = self.group.wait_for_primary()
        with contextlib.closing(primary.connect()) as connection, fault(self.scenario, nodes):
            start_time = time.monotonic()
            if fault is isolate_nodes and primary in nodes:
                assert_commit_is_not_acknowledged(connection)
            self.check_and_decide_hold(earlier_hold, nodes)
            print(f"{time.strftime('%T')} primary={primary} {fault.__name__} {nodes}:"
                  f" decided a prepare after {time.monotonic() - start_time:.1f} s", flush=True)
            self.scenario.wait_for_commits()
            if len(nodes) == self.tolerated_machine_count:
                self.wait_for_tolerance(0, nodes)
            later_hold = self.prepare_hold(nodes)
            yield
        self.wait_for_recovery()
        self.run_on_primary(earlier_hold.check_decision_is_final)
        self.check_and_decide_hold(later_hold)

    def run_tolerated_outages(self, fault):
        for list_nodes in (
            lambda: self.list_zone(has_primary=True),
            lambda: self.list_zone(has_primary=False),
            lambda: self.list_machines(self.tolerated_machine_count),
        ):
            with self.run_outage(fault, list_nodes()):
                time.sleep(self.scenario.generator.choice([0, 1.5, 3]))

    def run_outage_without_majority(self, fault):
        """A zone fails, and then one more machine."""
        hold = self.prepare_hold()
        nodes = self.list_zone(has_primary=False)
        primary = self.group.wait_for_primary()
        nodes.append(self.scenario.generator.choice(
            [node for node in self.group.nodes if node not in [primary, *nodes]]))
        print(f"{time.strftime('%T')} primary={primary} {fault.__name__} {nodes}: no majority", flush=True)
        with contextlib.closing(primary.connect()) as connection, fault(self.scenario, nodes):
            assert_commit_is_not_acknowledged(connection)
        self.wait_for_recovery()
        self.check_and_decide_hold(hold)

    def lose_only_current_full_voters(self, fault):
        """Z7. Two full voters miss commits, and return only once the other two have failed."""
        primary = self.group.wait_for_primary()
        stale_nodes = self.scenario.generator.sample(self.group.get_replicas(), 2)
        current_nodes = [node for node in self.group.full_nodes if node not in stale_nodes]
        print(f"{time.strftime('%T')} primary={primary} {fault.__name__} {stale_nodes}: stale", flush=True)
        with fault(self.scenario, stale_nodes):
            self.scenario.wait_for_commits()
            time.sleep(4)  # Longer than the retention of RAPID_PURGE_SETTINGS.
            hold = self.prepare_hold(stale_nodes)
            self.group.cut_power(current_nodes, self.scenario.generator)
        processes = [self.group.launch_node(node) for node in stale_nodes if not node.get_pid()]
        self.check_and_decide_hold(hold, current_nodes)
        self.scenario.wait_for_commits()
        self.wait_for_recovery()
        assert all(process.poll() is None for process in processes)

    def replace_voter_of_lost_zone(self):
        """A zone loses power, and one of its machines returns with an empty disk."""
        nodes = self.list_zone(has_primary=True)
        with self.run_outage(cut_power, nodes):
            self.group.erase_disk(self.scenario.generator.choice(nodes))

    def fail_zone_during_seed(self, fault):
        """Z8. Requires a seed that outlasts the failover."""
        replacement = self.scenario.generator.choice(self.group.get_replicas())
        self.group.erase_disk(replacement)
        self.group.launch_node(replacement)
        self.group.wait_for_voters()
        hold = self.prepare_hold()
        nodes = self.list_zone(has_primary=True)
        if replacement in nodes:
            nodes = self.list_zone(has_primary=False)
        print(f"{time.strftime('%T')} {fault.__name__} {nodes}: {replacement} is seeded", flush=True)
        with fault(self.scenario, nodes):
            hold_to_keep = self.prepare_hold(nodes)
            assert not is_serving(replacement), "Z8: the first commit came after the seed"
            self.check_and_decide_hold(hold, nodes)
            self.scenario.wait_for_commits()
        self.wait_for_recovery()
        self.check_and_decide_hold(hold_to_keep)

    def write_large_transaction(self, size_mb, ending, failed_nodes=()):
        """Writes the next generation. Returns True, False, or None if the outcome is unknown."""
        self.generation += 1
        with contextlib.closing(self.group.wait_for_primary(failed_nodes).connect()) as connection:
            has_sent_ending = False
            try:
                write_generation(connection, self.generation, size_mb)
                has_sent_ending = True
                connection.execute(ending)
                return True
            except psycopg.Error as error:
                assert is_transient(error), error
                return None if has_sent_ending and is_outcome_unknown(connection, error) else False

    def check_generation(self, size_mb, outcome):
        """Z5. `outcome` is that of the last generation, as write_large_transaction returns it."""

        def read_node_generation(node):
            with node.connect() as connection:
                return read_generation(connection, size_mb)

        self.group.wait_for_replicas(LARGE_TRANSACTION_TIMEOUT_SECONDS)
        with ThreadPoolExecutor() as executor:
            generations = set(executor.map(read_node_generation, self.group.full_nodes))
        print(f"generation={self.generation} outcome={outcome} visible={generations}", flush=True)
        assert len(generations) == 1, f"Z5: the nodes show generations={generations}"
        assert outcome in (None, generations == {self.generation}), f"Z5: outcome={outcome}"

    def fail_zone_in_large_commit(self, size_mb, fault, has_primary):
        """The zone fails once its nodes have logged a quarter of the transaction."""
        nodes = self.list_zone(has_primary)

        def get_log_size_mb():
            return self.group.get_node_status(nodes[-1])["log_size_bytes"] / (1 << 20)

        threshold_mb = get_log_size_mb() + size_mb / 4
        with ThreadPoolExecutor() as executor:
            transaction = executor.submit(self.write_large_transaction, size_mb, "COMMIT")
            wait_until(lambda: transaction.done() or get_log_size_mb() > threshold_mb, "chunks arrive",
                       LARGE_TRANSACTION_TIMEOUT_SECONDS)
            with self.run_outage(fault, nodes):
                if not has_primary:
                    assert transaction.result(), "Z1: the large commit failed without a zone of replicas"
        self.check_generation(size_mb, transaction.result())

    def cut_zone_after_large_commit(self, size_mb):
        """The replicas are still applying the transaction."""
        nodes = self.list_zone(has_primary=True)
        assert self.write_large_transaction(size_mb, "COMMIT")
        self.group.cut_power(nodes, self.scenario.generator)
        generation = self.run_on_primary(lambda connection: read_generation(connection, size_mb), nodes)
        assert generation == self.generation, f"Z5: generation={generation}, expected {self.generation}"
        self.wait_for_recovery()
        self.check_generation(size_mb, True)

    def cut_zones_while_large_transaction_is_prepared(self, size_mb):
        """One zone misses the prepare. It then takes part in the decision, which another zone misses."""
        with self.run_outage(cut_power, nodes := self.list_zone(has_primary=False)):
            assert self.write_large_transaction(size_mb, "PREPARE TRANSACTION 'large'", nodes)

        def check_locks(connection):
            assert "large" in list_prepared_gids(connection)
            statement = "INSERT INTO documents VALUES (7, 0, '') ON CONFLICT (id) DO NOTHING"
            expect_error(connection, statement, "55P03")

        with self.run_outage(cut_power, nodes := self.list_zone(has_primary=True)):
            self.run_on_primary(check_locks, nodes)
            self.run_on_primary(lambda connection: connection.execute("COMMIT PREPARED 'large'"), nodes)
        self.check_generation(size_mb, True)


@pytest.fixture
def start_zone_test(start_fault_group, start_scenario):
    def start(layout, seed, settings, **load):
        group = start_fault_group(len(LAYOUTS[layout][0]), zone_count=3 if layout == "log_only" else None,
                                  **settings)
        group.insert_proxy()
        create_tables(group)
        return ZoneTest(start_scenario(group, seed, **load), layout)

    return start


@pytest.mark.long
@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize("layout", LAYOUTS)
def test_zones_and_machines_fail_under_load(start_zone_test, layout, seed):
    """With seed 1, the log is purged during an outage, so that a zone returns through seeds."""
    settings = {"disk_timeout_ms": 2000, **(RAPID_PURGE_SETTINGS if seed == 1 else {})}
    test = start_zone_test(layout, seed, settings, connections=300, rate=2000)
    for fault in FAULTS:
        test.run_tolerated_outages(fault)
        test.run_outage_without_majority(fault)
        if layout == "log_only":
            test.lose_only_current_full_voters(fault)
    test.replace_voter_of_lost_zone()
    report = test.scenario.finish()
    print(f"result: commit_count={report['commit_count']}")


@pytest.mark.long
@pytest.mark.parametrize("layout", ["log_only", "1+1+1+1"])
def test_zone_fails_during_a_seed(start_zone_test, layout):
    settings = {**RAPID_PURGE_SETTINGS, "seed_rate_mb_per_second": 1}
    test = start_zone_test(layout, 3, settings, minimum_pause_seconds=0.02)
    assert test.write_large_transaction(SEEDED_SIZE_MB, "COMMIT")
    for fault in FAULTS:
        wait_until(lambda: all(report["first_log_index"] > 10 for report in test.group.get_status()["nodes"]),
                   "each log is purged")
        test.fail_zone_during_seed(fault)
    test.check_generation(SEEDED_SIZE_MB, True)
    test.scenario.finish()


LARGE_STEPS = {
    "primary_zone_cut": lambda test, size_mb: test.fail_zone_in_large_commit(size_mb, cut_power, True),
    "primary_isolated": lambda test, size_mb: test.fail_zone_in_large_commit(size_mb, isolate_nodes, True),
    "replica_zone_cut": lambda test, size_mb: test.fail_zone_in_large_commit(size_mb, cut_power, False),
    "replica_zone_paused": lambda test, size_mb: test.fail_zone_in_large_commit(size_mb, pause_nodes, False),
    "acknowledged": ZoneTest.cut_zone_after_large_commit,
    "prepared": ZoneTest.cut_zones_while_large_transaction_is_prepared,
}


@pytest.mark.long
@pytest.mark.parametrize("step", LARGE_STEPS)
@pytest.mark.parametrize("size_mb", [20, 500], ids=["20_mb", "500_mb"])
def test_zone_fails_in_a_large_transaction(start_zone_test, size_mb, step):
    """Each step has its own group, because the disks are in memory."""
    settings = {"log_retention_size_mb": max(2 * size_mb, 256)}
    test = start_zone_test("log_only", size_mb, settings, minimum_pause_seconds=0.02)
    test.scenario.add_client(GenerationReader(test.group, size_mb))
    LARGE_STEPS[step](test, size_mb)
    test.scenario.finish()
