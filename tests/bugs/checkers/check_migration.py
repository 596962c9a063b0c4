"""Migrates, returns and splits a random schema under load, interrupts and repeats each step, and checks the clients' record.

Usage: check_migration.py SOURCE TARGET MODE SEED CUTOVER_COUNT. A side is 15, 18 or tallydb; MODE is database, tables or split.
Clients write to both sides throughout, and some ignore the pause of a cutover. Each payment increments the counter of its account,
so a lost write, or a moment at which both sides accept writes, gives two payments one number. Also checks that the rows of the sides
are equal after each step, that no id is issued twice, and that `finish` and its script leave no object.
"""
import collections
import contextlib
import itertools
import random
import sys
import threading
import time

import psycopg

from migration_support import check_equal, exit_with_result, failures, open_group, open_postgresql, start_migrate, wait_until
from random_schema_support import ACCOUNT_COUNT, COMMON_SCHEMA, FIRST_MOVED_ACCOUNT_ID, generate_tables

SOURCE_KIND, TARGET_KIND, MODE = sys.argv[1:4]
SEED, CUTOVER_COUNT = int(sys.argv[4]), int(sys.argv[5])
MAXIMUM_REPETITION_COUNT = 8
# A lost connection, the fence, a conflict between transactions, and the states of a failover.
EXPECTED_ERROR_PREFIXES = ("None", "08", "25006", "40", "57", "55")
RECORD_QUERY = "SELECT obj_description(oid, 'pg_namespace') FROM pg_namespace WHERE nspname = 'migration'"
LEFTOVER_QUERY = """SELECT slot_name::text FROM pg_replication_slots WHERE NOT temporary UNION ALL SELECT pubname FROM pg_publication
    UNION ALL SELECT subname FROM pg_subscription UNION ALL SELECT tgname FROM pg_trigger WHERE tgname ~ '^migration'
    UNION ALL SELECT rolname FROM pg_roles WHERE rolname ~ '^tallydb_migration'
    UNION ALL SELECT nspname FROM pg_namespace WHERE nspname = 'migration'"""

generator = random.Random(SEED)
tables = generate_tables(generator, MODE)
account_columns = {"accounts": "id", "payments": "account_id", "audit": "account_id", **{table.name: "account_id" for table in tables}}
first_moved_id = FIRST_MOVED_ACCOUNT_ID if MODE == "split" else 1


class PaymentLoad:
    def __init__(self):
        self.outcomes, self.acknowledged_numbers, self.issued_ids = {}, [], []
        self.unexpected_errors = set()
        self.is_paused = self.is_stopped = False
        self._token_numbers, self._threads = itertools.count(), []

    def start_writers(self, side, first_account_id):
        self.is_stopped = False
        for ignores_pause in (False, False, True):
            self._threads.append(threading.Thread(target=self._run_writer, daemon=True, args=(
                side, random.Random(generator.random()), first_account_id, ignores_pause)))
            self._threads[-1].start()

    def stop_writers(self):
        self.is_stopped = True
        while self._threads:
            self._threads.pop().join()

    def _run_writer(self, side, writer_generator, first_account_id, ignores_pause):
        while not self.is_stopped:
            try:
                with side.connect(connect_timeout=2, application_name="writer") as connection:
                    while not self.is_stopped:
                        time.sleep(writer_generator.uniform(0, 0.9) if ignores_pause else 0.01)
                        if ignores_pause or not self.is_paused:
                            self._try_payment(connection, writer_generator, first_account_id, ignores_pause)
            except psycopg.Error:
                time.sleep(0.05)

    def _try_payment(self, connection, writer_generator, first_account_id, has_old_snapshot):
        token, account_id = f"t{next(self._token_numbers)}", writer_generator.randint(first_account_id, ACCOUNT_COUNT)
        table = writer_generator.choice(tables)
        self.outcomes[token] = "refused"
        try:
            connection.execute("BEGIN ISOLATION LEVEL " + writer_generator.choice(["READ COMMITTED", "REPEATABLE READ"]))
            if has_old_snapshot:
                connection.execute("SELECT FROM accounts LIMIT 1")
                time.sleep(writer_generator.uniform(0, 0.2))
            row = connection.execute("UPDATE accounts SET payment_count = payment_count + 1 "
                                     f"WHERE id = {account_id} RETURNING payment_count").fetchone()
            if row is None:  # The copy has not reached the account.
                connection.execute("ROLLBACK")
                return
            connection.execute(f"INSERT INTO payments VALUES ({account_id}, {row[0]}, '{token}')")
            [new_id] = connection.execute(table.format_insertion(writer_generator, account_id)).fetchone()
            connection.execute(writer_generator.choice(tables).format_change(writer_generator, account_id))
            if table.can_truncate and writer_generator.random() < 0.003:
                connection.execute(f"TRUNCATE {table.name}")
            self.outcomes[token] = "unknown"
            connection.execute("COMMIT")
            self.outcomes[token] = "acknowledged"
            self.acknowledged_numbers.append((account_id, row[0]))
            self.issued_ids.append((table.name, new_id))
        except psycopg.Error as error:
            if not str(error.sqlstate).startswith(EXPECTED_ERROR_PREFIXES):
                self.unexpected_errors.add(f"{error.sqlstate}: {error}")
            if error.sqlstate == "25006" and "belong to the other server" not in str(error):
                raise  # The connection is to a former primary.
            connection.execute("ROLLBACK")
            time.sleep(0.02)


def open_side(kind):
    return open_group(3) if kind == "tallydb" else open_postgresql(int(kind))


def wait_for_record_changes(side, process, change_count):
    """Some states of a step last only for milliseconds."""
    with contextlib.suppress(psycopg.OperationalError), side.connect() as connection:
        records = set()
        while len(records) <= change_count and process.poll() is None:
            records.add(connection.execute(RECORD_QUERY).fetchone())


def inject_fault(side, process):
    kind = generator.choice(["command", "command", "crash", "pause"])
    if kind == "command":
        process.kill()
    elif not hasattr(side.server, "nodes"):
        with side.server.stop_temporarily("immediate"):
            pass
    elif kind == "crash":
        side.server.wait_for_primary().kill()
        time.sleep(0.5)
        side.server.start()
    else:
        primary = side.server.wait_for_primary()
        primary.pause()
        time.sleep(1.5)
        primary.resume()
    return kind


def accepts_writes(side):
    return side.try_sql(f"BEGIN; UPDATE accounts SET payment_count = payment_count WHERE id = {ACCOUNT_COUNT} RETURNING id") == [
        (ACCOUNT_COUNT,)]


def run_step(step, source, target, arguments=(), maximum_delay_seconds=0.7):
    """Interrupts up to three attempts, and then repeats the step until it succeeds. Returns its output."""
    fault_count = generator.randrange(4)
    for attempt in range(fault_count + MAXIMUM_REPETITION_COUNT):
        # An interrupted cutover can also be reversed.
        is_reversed = step == "cutover" and 0 < attempt < fault_count and generator.random() < 0.3
        process, fault = start_migrate(step, *((target, source) if is_reversed else (source, target)), *arguments), None
        if attempt < fault_count:
            if generator.random() < 0.5:
                time.sleep(generator.uniform(0, maximum_delay_seconds))
            else:
                wait_for_record_changes(generator.choice([source, target]), process, generator.randint(1, 4))
            fault = inject_fault(generator.choice([source, target]), process)
        stdout, stderr = process.communicate(timeout=150)
        print(f"{step}: {is_reversed=} {fault=} exit_code={process.returncode} {(stdout + stderr).strip().splitlines()[-1:]}", flush=True)
        if "the sides differ" in stderr:
            check_equal("result of the comparison", stdout, "equal rows")
        if accepts_writes(source) and accepts_writes(target):
            check_equal("number of sides that accept writes", 2, 1)
        if process.returncode == 0 and attempt >= fault_count:
            return stdout
        time.sleep(0.3 if fault is None else 0)
    check_equal(f"one of the repetitions of {step} succeeds", False, True)
    return exit_with_result()


def read_rows(side, condition):
    """`condition` follows the column with the account."""
    with side.connect() as connection:
        return collections.Counter((name, text) for name, column in account_columns.items() for (text,) in connection.execute(
            f"SELECT stored::text FROM {name} stored WHERE {column} {condition}"))


def check_sides(active, follower):
    """Requires that no client writes."""
    def find_differences():
        rows = [read_rows(side, f">= {first_moved_id}") for side in (active, follower)]
        return [(name, text[:100]) for name, text in (rows[0] - rows[1]) + (rows[1] - rows[0])]

    wait_until(lambda: not find_differences())
    check_equal("rows that only one side has", find_differences(), [])
    check_equal("the active side accepts writes", wait_until(lambda: accepts_writes(active)), True)
    check_equal("errors of insertions on the other side",
                {str(follower.try_sql(table.format_insertion(generator, ACCOUNT_COUNT)))[:5] for table in tables}, {"25006"})


def find_duplicates(values):
    return [value for value, count in collections.Counter(values).items() if count > 1]


def check_record(load, sides):
    payments = [row for side in sides for row in side.execute_sql("SELECT account_id, number, token FROM payments")]
    tokens = {token for _, _, token in payments}
    check_equal("lost payments", [token for token, outcome in load.outcomes.items() if outcome == "acknowledged" and token not in tokens], [])
    check_equal("refused payments that exist", [token for token in tokens if load.outcomes[token] == "refused"], [])
    check_equal("numbers of two acknowledged payments", find_duplicates(load.acknowledged_numbers), [])
    check_equal("ids of two acknowledged rows", find_duplicates(load.issued_ids), [])
    check_equal("ids of two audit rows", find_duplicates(row for side in sides for row in side.execute_sql("SELECT id FROM audit")), [])
    check_equal("payments under the counters of the accounts", sorted(row[:2] for row in payments), sorted(
        (account_id, number) for side in sides for account_id, count in side.execute_sql("TABLE accounts") for number in range(1, count + 1)))
    check_equal("unexpected errors of the clients", load.unexpected_errors, set())
    check_equal("some payments are acknowledged", len(load.acknowledged_numbers) > 0, True)
    print("summary:", collections.Counter(load.outcomes.values()))


def check_migration(source, target):
    for side in (source, target):
        side.execute_sql("CREATE ROLE ledger_owner")
    source.execute_sql(COMMON_SCHEMA + "".join(table.definition for table in tables))
    row_filter = f" WHERE ({{}} >= {first_moved_id})" if MODE == "split" else ""
    options = [] if MODE == "database" else [
        word for name, column in account_columns.items() for word in ("--table", name + row_filter.format(column))]
    load, active, follower = PaymentLoad(), source, target
    load.start_writers(source, 1)
    run_step("start", source, target, options, maximum_delay_seconds=2)
    for _ in range(CUTOVER_COUNT):
        load.start_writers(target, first_moved_id)
        if generator.random() < 0.5:
            run_step("compare", active, follower)
        time.sleep(generator.uniform(0.2, 1))
        load.is_paused = True
        run_step("cutover", active, follower, ["--timeout", "10"])
        load.is_paused, active, follower = False, follower, active
        time.sleep(generator.uniform(0.2, 1))
        load.stop_writers()
        check_sides(active, follower)
        if failures:
            exit_with_result()
        load.start_writers(source, 1)
    load.start_writers(target, first_moved_id)
    script = run_step("finish", source, target, maximum_delay_seconds=0.2)
    load.stop_writers()
    staying_rows = read_rows(source, f"< {first_moved_id}")
    check_equal("the cleanup script fails on the active side", active.run_script(script).returncode, 3)
    cleanup = follower.run_script(script)
    check_equal(f"exit code of the cleanup script, which prints {cleanup.stderr[-200:]!r}", cleanup.returncode, 0)
    check_equal("moved rows on the old side", list(read_rows(follower, f">= {first_moved_id}")), [])
    check_equal("the rows that stay are unchanged", read_rows(source, f"< {first_moved_id}") == staying_rows, True)
    check_equal("objects of the migration", [row for side in (source, target) for row in side.execute_sql(LEFTOVER_QUERY)], [])
    load.start_writers(source, 1)
    load.start_writers(target, first_moved_id)
    time.sleep(0.5)
    load.stop_writers()
    check_record(load, [source, target])


print(f"seed={SEED}")
with open_side(SOURCE_KIND) as source_side, open_side(TARGET_KIND) as target_side:
    check_migration(source_side, target_side)
exit_with_result()
