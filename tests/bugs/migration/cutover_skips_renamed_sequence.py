# flags: open
"""With --table and --existing-schema, `cutover` exits with 0 without copying the sequence of an identity or serial column if
that has another name on the target, as it does when the source's table was once renamed. The target then issues used ids.

Promise: O128, O132 (a cutover copies the sequences; both groups continue each from the same value).
Cause: CopySequences (src/cli/migration_cutover.cc) matches sequences by name and, for --table, silently omits those without
a match. It does not follow the columns' ownership (pg_get_serial_sequence). --control omits the rename.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate

COLUMNS = "(id bigint GENERATED ALWAYS AS IDENTITY, booking_day int, PRIMARY KEY (id, booking_day))"

with open_postgresql() as source, open_group() as target:
    source.execute_sql(f"CREATE TABLE transfers {COLUMNS}" if IS_CONTROL else
                       f"CREATE TABLE payments {COLUMNS}; ALTER TABLE payments RENAME TO transfers")
    source.execute_sql("INSERT INTO transfers (booking_day) SELECT 1 FROM generate_series(1, 100)")
    target.execute_sql(f"CREATE TABLE transfers {COLUMNS}")
    run_migrate("start", source, target, "--table", "transfers", "--existing-schema")
    run_migrate("compare", source, target)
    if try_migrate("cutover", source, target).returncode == 0:
        [(new_id,)] = target.execute_sql("INSERT INTO transfers (booking_day) VALUES (2) RETURNING id")
        check_equal(f"transfers with the new id {new_id}",
                    target.execute_sql(f"SELECT count(*) FROM transfers WHERE id = {new_id}"), [(1,)])
exit_with_result()
