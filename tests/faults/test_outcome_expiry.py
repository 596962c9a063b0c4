"""The outcome of a gid lasts for its retention and then expires, through power cuts and failovers."""

import contextlib
import random
import time

import psycopg
import pytest

from faults.client_thread import ClientThread
from support.replica_group import query_value
from support.waiting import wait_until

RETENTION_SECONDS = 2
GID_COUNT = 50


class GidReuser(ClientThread):
    """Prepares each of its gids again as soon as the outcome of its last commit has expired."""

    def __init__(self, group, seed):
        super().__init__(group, seed)
        self.reuse_count = 0
        self._prefix = f"client{seed}-"
        self._commit_times = {}  # By gid: when its last acknowledged commit was sent.
        self._undecided_gid = None

    def run_step(self, connection):
        self.finish_decision(connection)
        gid = self._undecided_gid = f"{self._prefix}{self.generator.randrange(GID_COUNT)}"
        with contextlib.suppress(psycopg.errors.DuplicateObject):
            connection.execute(f"BEGIN; PREPARE TRANSACTION '{gid}'")
            send_time = time.monotonic()
            if gid in self._commit_times:
                age_seconds = send_time - self._commit_times[gid]
                assert age_seconds >= RETENTION_SECONDS, f"the outcome of {gid} expired after {age_seconds} s"
                self.reuse_count += 1
            connection.execute(f"COMMIT PREPARED '{gid}'")
            self._commit_times[gid] = send_time
        self._undecided_gid = None

    def finish_decision(self, connection):
        if self._undecided_gid:
            with contextlib.suppress(psycopg.errors.ObjectNotInPrerequisiteState):
                connection.execute(f"ROLLBACK PREPARED '{self._undecided_gid}'")
        self._undecided_gid = None


@pytest.mark.parametrize("cut_count", [2, pytest.param(20, marks=pytest.mark.long)])
def test_outcomes_expire_on_time_through_power_cuts(start_fault_group, cut_count):
    group = start_fault_group(3, outcome_retention_seconds=RETENTION_SECONDS, engine_sync_interval_ms=1500)
    clients = [GidReuser(group, seed) for seed in range(3)]
    generator = random.Random(1)

    def wait_for_reuse():
        initial_count = sum(client.reuse_count for client in clients)

        def has_reused_gids():
            for client in clients:
                client.raise_failure()
            return sum(client.reuse_count for client in clients) > initial_count + GID_COUNT

        wait_until(has_reused_gids, f"{GID_COUNT} outcomes have expired")

    with contextlib.ExitStack() as resources:
        for client in clients:
            client.start()
            resources.callback(client.join)
            resources.callback(client.request_stop)
        for cut_index in range(cut_count):
            wait_for_reuse()
            group.cut_power(group.nodes if cut_index % 2 else [group.wait_for_primary()], generator)
            group.start()
        wait_for_reuse()
    with group.connect() as connection:
        for client in clients:
            client.raise_failure()
            client.finish_decision(connection)
        wait_until(lambda: query_value(connection, "SELECT count(*) FROM tallydb_gid_outcomes") == 0,
                   "every outcome has expired")
