# flags: long
"""The subscription is disabled, and the sides then diverge. The cleanup script runs without a confirmation only if the active side has exactly the
rows of the old one, with their values and their multiplicity. A further row can be a deletion that it has lost.

Promise: O130, O131; docs/migration.md (Finish).
Cause: `finish` inferred that from the history of the servers. --control leaves the rows equal.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate

SAFE_CHANGES = ["UPDATE payments SET amount = amount"]
UNSAFE_CHANGES = ["INSERT INTO payments VALUES (0, 0), (9, 0); INSERT INTO notes VALUES ('a')",
                  "UPDATE payments SET amount = 0 WHERE id = 2; INSERT INTO payments VALUES (9, 0)",
                  "TRUNCATE notes; INSERT INTO notes VALUES ('a'), ('b'), ('c')", "DROP TABLE notes"]

for change in SAFE_CHANGES + ([] if IS_CONTROL else UNSAFE_CHANGES):
    with open_postgresql() as source, open_group() as target:
        source.execute_sql("""CREATE TABLE payments (id int PRIMARY KEY, amount int); INSERT INTO payments VALUES (1, 10), (2, 20);
            CREATE TABLE notes (body text); ALTER TABLE notes REPLICA IDENTITY FULL; INSERT INTO notes VALUES ('a'), ('a')""")
        run_migrate("start", source, target)
        target.execute_sql("ALTER SUBSCRIPTION migration DISABLE")
        source.execute_sql(change)
        is_safe = change in SAFE_CHANGES
        # A repetition compares the rows that the first run has skipped.
        for options in (["--skip-comparison"], []):
            script = run_migrate("finish", source, target, *options).stdout
            is_refused = "only copy of newer rows" in target.run_script(script).stderr
            check_equal(f"whether the script is refused, with {change=} {options=}", is_refused, bool(options) or not is_safe)
        if not is_safe:
            check_equal("rows of the old side", target.execute_sql("SELECT count(*) FROM payments"), [(2,)])
            target.run_script("".join(line for line in script.splitlines(keepends=True) if "only copy of newer rows" not in line))
        check_equal("rows after the cleanup", target.execute_sql("SELECT count(*) FROM payments"), [(0,)])
exit_with_result()
