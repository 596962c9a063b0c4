# flags: open
"""A keyless table has two rows that PostgreSQL's `=` cannot distinguish, such as the terms '1 mon' and '30 days', or 1.0 and 1.00. After a
cutover from PostgreSQL, the group deletes the second. The reverse subscription deletes the first, and the return exits with 0.
Only `compare` notices.

Promise: O130 (the old side has every later write).
Cause: PostgreSQL's apply worker finds a row of REPLICA IDENTITY FULL by equality. MigrationSide::CheckTableCanBePublished
(src/cli/migration_side.cc) accepts a keyless table with such types, and the cutover does not compare its rows.
--control has terms that differ.
"""
from leads_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, try_migrate

SECOND_TERM = "31 days" if IS_CONTROL else "30 days"

with open_postgresql() as source, open_group() as target:
    source.execute_sql("CREATE TABLE credit_terms (customer_id int, term interval); ALTER TABLE credit_terms REPLICA IDENTITY FULL; "
                       f"INSERT INTO credit_terms VALUES (1, '1 mon'), (1, '{SECOND_TERM}')")
    for step in ("start", "cutover"):
        result = try_migrate(step, source, target)
        if result.returncode != 0:
            assert not IS_CONTROL and "credit_terms" in result.stderr, result.stderr
            exit_with_result()
    target.execute_sql(f"DELETE FROM credit_terms WHERE term::text = '{SECOND_TERM}'")
    result = try_migrate("cutover", target, source)
    assert result.returncode == 0 or not IS_CONTROL, result.stderr
    writable_side = source if result.returncode == 0 else target
    check_equal("terms on the side that accepts writes", writable_side.execute_sql("SELECT term::text FROM credit_terms"), [("1 mon",)])
exit_with_result()
