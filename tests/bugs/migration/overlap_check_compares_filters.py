# flags: long
"""`start` accepts a second split of an empty table only if the filters prove that no row satisfies both, or with --assume-disjoint-filters.

Promise: at most one side accepts the writes of a row (O129), and a source can be split repeatedly (O132).
Cause: CheckOtherMigrations (src/cli/migration_checks.cc) detects an overlap only by a stored row. --control tries only disjoint filters.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate

SCHEMA = """CREATE TABLE accounts (id int PRIMARY KEY, region text COLLATE "C", code varchar(9), amount numeric, opened date, is_closed bool);
    ALTER TABLE accounts REPLICA IDENTITY FULL"""
# The filter of the first split, those that are disjoint from it, and those that overlap it.
CASES = [
    ("id > 200", ["id BETWEEN 100 AND 200", "201 > id", "NOT (id >= 7 OR is_closed)", "id IN (1, 200)"],
     ["id < 202", "id IN (1, 201)", "id NOT BETWEEN 5 AND 300", "id < 0 OR is_closed", "id <> 201"]),
    ("region IN ('eu', 'uk') AND amount > 1 AND code = 'a'",
     ["code IS NULL", "region = 'us'", "region NOT IN ('uk', 'eu')", "region IS NULL", "amount <= 1.00"],
     ["region <> 'eu'", "amount < 2", "region IS NOT NULL"]),
    ("id % 4 = 1 OR is_closed AND opened < '2020-01-01'",
     ["id % 4 = ANY ('{2,3}'::int[]) AND NOT is_closed", "id % 4 = 0 AND opened >= '2020-1-1'"], ["id % 4 = 0", "id % 2 = 1"]),
    ("is_closed IS NOT TRUE AND (id > 5) IS FALSE", ["is_closed", "is_closed IS TRUE", "NOT (is_closed IS NOT TRUE)", "(id > 5) IS UNKNOWN"],
     ["is_closed IS NULL", "is_closed IS UNKNOWN", "is_closed IS NOT FALSE", "NOT is_closed", "(id > 5) IS NOT TRUE"]),
    ("code IS DISTINCT FROM 'a' AND amount IS NOT DISTINCT FROM 1", ["code = 'a'", "1.0 IS DISTINCT FROM amount", "amount IS NULL"],
     ["code IS NULL", "code IS DISTINCT FROM 'b'", "amount IS DISTINCT FROM NULL::numeric", "code IS NOT DISTINCT FROM NULL::text"])]


def finish_migration(target, name):
    return run_migrate("finish", source, target, "--name", name).stdout


def try_second_split(row_filter, *options):
    result = try_migrate("start", source, second, "--name", "second", "--existing-schema", "--table", f"accounts WHERE ({row_filter})", *options)
    return "accepted" if result.returncode == 0 else "refused" if "could satisfy both" in result.stderr else result.stderr


for open_source in (open_group, open_postgresql):
    with open_source() as source, open_group() as first, open_group() as second:
        for side in (source, first, second):
            side.execute_sql(SCHEMA)
        for first_filter, disjoint_filters, overlapping_filters in CASES:
            run_migrate("start", source, first, "--name", "first", "--existing-schema", "--table", f"accounts WHERE ({first_filter})")
            run_migrate("cutover", source, first, "--name", "first")
            cleanup_script = finish_migration(first, "first")
            for row_filter in disjoint_filters:
                check_equal(row_filter, try_second_split(row_filter), "accepted")
                assert second.run_script(finish_migration(second, "second")).returncode == 0
            for row_filter in [] if IS_CONTROL else overlapping_filters:
                check_equal(row_filter, try_second_split(row_filter), "refused")
            if not IS_CONTROL and first_filter == "id > 200":
                check_equal("start with the option", try_second_split("id + 1 < 9", "--assume-disjoint-filters"), "accepted")
                check_equal("cutover without the option", try_migrate("cutover", source, second, "--name", "second").returncode, 1)
                run_migrate("cutover", source, second, "--name", "second", "--assume-disjoint-filters")
                assert source.run_script(finish_migration(second, "second")).returncode == 0
            assert source.run_script(cleanup_script).returncode == 0
exit_with_result()
