# flags: long
"""After `finish`, a manual restore replaces a table of the active side, and keeps the previous table under another name or as a detached
partition. A repeated `finish` reports that this side has the current rows, and its script deletes the only copy that the application can read.

Promise: "A repeated finish keeps a successful result, unless the active side has been restored to before it" (docs/migration.md).
Cause: IsVerificationCurrent checks only that the OID of each compared table exists, and a migration of all tables compares a detached partition.
--control omits the replacements.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate

SCHEMA = """CREATE SCHEMA ledger; CREATE TABLE ledger.payments (id int PRIMARY KEY); CREATE TABLE ledger.refunds (id int PRIMARY KEY);
    CREATE TABLE ledger.events (id int PRIMARY KEY) PARTITION BY RANGE (id);
    CREATE TABLE ledger.old_events PARTITION OF ledger.events FOR VALUES FROM (0) TO (10)"""
# Each pair has a replacement and its reversal.
REPLACEMENTS = [
    ("ALTER TABLE ledger.payments RENAME TO saved; CREATE TABLE ledger.payments (id int PRIMARY KEY)",
     "DROP TABLE ledger.payments; ALTER TABLE ledger.saved RENAME TO payments"),
    ("CREATE SCHEMA saved; ALTER TABLE ledger.payments SET SCHEMA saved; CREATE TABLE ledger.payments (id int PRIMARY KEY)",
     "DROP TABLE ledger.payments; ALTER TABLE saved.payments SET SCHEMA ledger; DROP SCHEMA saved"),
    ("ALTER TABLE ledger.payments RENAME TO saved; ALTER TABLE ledger.refunds RENAME TO payments; ALTER TABLE ledger.saved RENAME TO refunds",) * 2,
    ("""ALTER TABLE ledger.events DETACH PARTITION ledger.old_events;
        CREATE TABLE ledger.restored_events PARTITION OF ledger.events FOR VALUES FROM (0) TO (10)""",
     "DROP TABLE ledger.restored_events; ALTER TABLE ledger.events ATTACH PARTITION ledger.old_events FOR VALUES FROM (0) TO (10)"),
    ("ALTER TABLE ledger.events RENAME TO saved; CREATE TABLE ledger.events (id int PRIMARY KEY) PARTITION BY RANGE (id)",
     "DROP TABLE ledger.events; ALTER TABLE ledger.saved RENAME TO events"),
]


def is_verified(source, target):
    return "has the current rows" in run_migrate("finish", source, target).stdout


def check_migration(source, target, *arguments):
    for side in (source, target):
        side.execute_sql(SCHEMA)
    source.execute_sql("INSERT INTO ledger.payments VALUES (1); INSERT INTO ledger.events VALUES (2)")
    run_migrate("start", source, target, "--existing-schema", *arguments)
    run_migrate("cutover", source, target)
    assert is_verified(source, target)
    for replacement, reversal in [] if IS_CONTROL else REPLACEMENTS:
        target.execute_sql(replacement)
        check_equal(f"whether finish confirms the rows after {replacement}", is_verified(source, target), False)
        target.execute_sql(reversal)
        check_equal("whether finish confirms the rows after the reversal", is_verified(source, target), True)
    target.execute_sql("""CREATE TABLE ledger.new_events PARTITION OF ledger.events FOR VALUES FROM (10) TO (20);
        INSERT INTO ledger.events VALUES (11); UPDATE ledger.payments SET id = 3""")
    check_equal("whether finish confirms the rows after writes and a new partition", is_verified(source, target), True)
    if not IS_CONTROL:
        target.execute_sql(REPLACEMENTS[0][0])
    source.run_script(run_migrate("finish", source, target).stdout)
    check_equal("rows of the old side", source.execute_sql("TABLE ledger.payments"), [] if IS_CONTROL else [(1,)])


with open_group() as group, open_postgresql() as postgresql:
    check_migration(group, postgresql)
with open_group() as group, open_postgresql() as postgresql:
    check_migration(postgresql, group, "--table", "ledger.payments", "--table", "ledger.refunds", "--table", "ledger.events")
exit_with_result()
