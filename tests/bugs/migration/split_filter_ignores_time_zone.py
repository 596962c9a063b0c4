"""Both databases have TimeZone America/New_York. The operator moves `payments WHERE (paid_at >= '2026-01-01')`. The command reads the
literal in UTC, so it also moves the payments of the last five hours of 2025, and the cleanup script deletes them from the source, although
the same condition selects none of them in any session of the application. Every step exits with 0.

Promise: O132 (only the named rows move and are fenced).
Cause: ResolveTableClauses (src/cli/migration_replication.cc) restores the default search_path for the operator's text, but keeps the
`SET timezone = 'UTC'` of kSessionSetup. --control writes the offset.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_migrate

CONDITION = "paid_at >= '2026-01-01 00:00-05'" if IS_CONTROL else "paid_at >= '2026-01-01'"

with open_group() as source, open_group() as target:
    for side in (source, target):
        side.execute_sql("ALTER DATABASE tallydb SET timezone = 'America/New_York'")
    source.execute_sql("""CREATE TABLE payments (id int, paid_at timestamptz, PRIMARY KEY (id, paid_at));
        INSERT INTO payments VALUES (1, '2025-12-31 12:00'), (2, '2025-12-31 22:00'), (3, '2026-01-01 01:00')""")
    staying_ids = source.execute_sql(f"SELECT id FROM payments WHERE NOT ({CONDITION}) ORDER BY id")
    run_migrate("start", source, target, "--table", f"payments WHERE ({CONDITION})")
    run_migrate("cutover", source, target)
    source.run_script(run_migrate("finish", source, target).stdout).check_returncode()
    check_equal("payments that stay on the source", source.execute_sql("SELECT id FROM payments ORDER BY id"), staying_ids)
exit_with_result()
