"""Coordinators that keep external transactions prepared, and check P3 with every answer.

Each coordinator is the only user of its gids and rows, so it knows what every answer must be.
"""

import dataclasses
import itertools

import psycopg

from faults.client_thread import ClientThread, is_transient, send_decision
from support.replica_group import query_value

COORDINATOR_COUNT = 2
MAXIMUM_OPEN_COUNT = 5
COMMIT, ROLLBACK = "COMMIT", "ROLLBACK"


def create_hold_table(connection):
    connection.execute("CREATE TABLE holds (id text PRIMARY KEY, reference text UNIQUE, amount bigint)")


def expect_error(connection, statement, expected_sqlstate):
    """Runs `statement` in a transaction that is rolled back. Another transient error propagates."""
    connection.execute("BEGIN; SET LOCAL lock_timeout = '10ms'")
    try:
        connection.execute(statement)
    except psycopg.Error as error:
        if error.sqlstate != expected_sqlstate:
            raise
        connection.execute("ROLLBACK")
    else:
        raise AssertionError(f"P3: expected {expected_sqlstate}, but this succeeded: {statement}")


def list_prepared_gids(connection):
    return {gid for gid, in connection.execute("SELECT gid FROM pg_prepared_xacts")}


@dataclasses.dataclass
class Hold:
    """A prepared transaction that updates a row, inserts one and locks one; or, if `is_empty`, none."""

    gid: str
    is_empty: bool = False
    decision: str | None = None  # Chosen, and possibly sent.

    def begin(self, connection):
        connection.execute(
            f"INSERT INTO holds VALUES ('{self.gid}/updated', NULL, 0), " f"('{self.gid}/locked', NULL, 0)"
        )
        connection.execute("BEGIN")
        if not self.is_empty:
            connection.execute(f"UPDATE holds SET amount = amount + 1 WHERE id = '{self.gid}/updated'")
            connection.execute(f"INSERT INTO holds VALUES ('{self.gid}/inserted', '{self.gid}', 1)")
            connection.execute(f"SELECT 1 FROM holds WHERE id = '{self.gid}/locked' FOR UPDATE")

    def prepare(self, connection):
        connection.execute(f"PREPARE TRANSACTION '{self.gid}'")

    def send_decision(self, connection):
        send_decision(connection, self.decision, self.gid)

    def check_effect(self, connection):
        """Requires that the hold is undecided or that its decision was acknowledged."""
        amount = query_value(
            connection,
            "SELECT sum(amount) FROM holds WHERE id IN (%s, %s)",
            (f"{self.gid}/updated", f"{self.gid}/inserted"),
        )
        expected_amount = 2 if self.decision == COMMIT and not self.is_empty else 0
        assert amount == expected_amount, f"P3: {self} has amount {amount}, expected {expected_amount}"

    def check_locks(self, connection):
        for statement in (
            []
            if self.is_empty
            else [
                f"UPDATE holds SET amount = 9 WHERE id = '{self.gid}/updated'",
                f"UPDATE holds SET amount = amount + 1 WHERE id = '{self.gid}/locked'",
                "TRUNCATE holds",
                f"DELETE FROM holds WHERE id = '{self.gid}/locked'",
                f"INSERT INTO holds VALUES ('{self.gid}/inserted', NULL, 9)",
                f"INSERT INTO holds VALUES ('{self.gid}/other', '{self.gid}', 9)",
            ]
        ):
            expect_error(connection, statement, "55P03")

    def check_decision_is_final(self, connection):
        self.send_decision(connection)
        opposite_decision = ROLLBACK if self.decision == COMMIT else COMMIT
        try:
            connection.execute(f"{opposite_decision} PREPARED '{self.gid}'")
        except psycopg.Error as error:
            if is_transient(error):
                raise
        else:
            raise AssertionError(f"P3: {opposite_decision} PREPARED succeeded for {self}")
        expect_error(connection, f"PREPARE TRANSACTION '{self.gid}'", "42710")
        self.check_effect(connection)


class Coordinator(ClientThread):
    """Never decides its first `permanent_count` holds while it runs."""

    pause_seconds = 0.02

    def __init__(self, group, seed, name, permanent_count):
        super().__init__(group, seed)
        self.open_holds = []  # The prepare was acknowledged, and no decision was sent.
        self.decided_holds = []  # The decision was acknowledged.
        self.deciding_hold = None
        self._permanent_count = permanent_count
        self._prefix = f"{name}-"
        self._numbers = itertools.count()

    def run_step(self, connection):
        self.finish_decision(connection)
        if len(self.open_holds) < self._permanent_count + MAXIMUM_OPEN_COUNT:
            self._prepare_hold(connection)
        elif self.generator.random() < 0.3:
            self.deciding_hold = self.open_holds.pop(self.generator.randrange(-MAXIMUM_OPEN_COUNT, 0))
            self.deciding_hold.decision = self.generator.choice([COMMIT, ROLLBACK])
            self.finish_decision(connection)
        self.check_listing(connection)
        hold = self.generator.choice(self.open_holds)
        hold.check_locks(connection)
        hold.check_effect(connection)
        if self.decided_holds:
            self.generator.choice(self.decided_holds[-3:] + self.decided_holds[:1]).check_decision_is_final(
                connection
            )

    def finish_decision(self, connection):
        if self.deciding_hold:
            self.deciding_hold.send_decision(connection)
            self.decided_holds.append(self.deciding_hold)
            self.deciding_hold = None

    def check_listing(self, connection):
        listed_gids = {gid for gid in list_prepared_gids(connection) if gid.startswith(self._prefix)}
        expected_gids = {hold.gid for hold in self.open_holds}
        assert listed_gids == expected_gids, f"P3: listed {listed_gids}, expected {expected_gids}"

    def _prepare_hold(self, connection):
        hold = Hold(f"{self._prefix}{next(self._numbers)}", is_empty=self.generator.random() < 0.1)
        hold.begin(connection)
        try:
            hold.prepare(connection)
        except psycopg.Error:
            hold.decision = ROLLBACK
            self.deciding_hold = hold
            raise
        self.open_holds.append(hold)


class PrepareWorkload:
    def __init__(self, group, generator, permanent_count=3):
        with group.connect() as connection:
            create_hold_table(connection)
        self.clients = [
            Coordinator(group, generator.random(), f"hold{index}", permanent_count)
            for index in range(COORDINATOR_COUNT)
        ]

    def check(self, group):
        with group.connect(prepare_threshold=None) as primary:
            for coordinator in self.clients:
                coordinator.finish_decision(primary)
                assert coordinator.open_holds
                group.wait_for_replicas()
                for node in group.full_nodes:
                    with node.connect() as connection:
                        coordinator.check_listing(connection)
                for hold in coordinator.open_holds:
                    hold.check_locks(primary)
                    hold.decision = COMMIT
                    hold.send_decision(primary)
                for hold in coordinator.open_holds + coordinator.decided_holds:
                    hold.check_effect(primary)
