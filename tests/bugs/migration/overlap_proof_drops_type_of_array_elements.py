"""Two splits have filters that one new row can satisfy, but `start` and `cutover` prove them disjoint. Two groups then accept that row.

Promise: docs/migration.md (a filter that a new row could satisfy together with that of another migration is refused); O129.
Cause: ListConstants (src/cli/migration_filters.cc) prints the elements of an array with quote_nullable, which drops their type. RankConstants then
converts them to the operand's type, so the timestamp becomes a date. --control compares with the timestamp without an array.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_migrate, try_migrate

CONSTANT = "'2024-01-01 12:00'::timestamp"

with open_group() as source, open_group() as first, open_group() as second:
    source.execute_sql("CREATE TABLE closings (day date PRIMARY KEY)")
    run_migrate("start", source, first, "--table", f"closings WHERE (day < {CONSTANT if IS_CONTROL else f'ANY (ARRAY[{CONSTANT}])'})")
    run_migrate("start", source, second, "--name", "second", "--table", "closings WHERE (day >= '2024-01-01')")
    run_migrate("cutover", source, first)
    run_migrate("finish", source, first)
    try_migrate("cutover", source, second, "--name", "second")
    check_equal("groups that accept the row", [group.try_sql("INSERT INTO closings VALUES ('2024-01-01')") for group in (first, second)].count(1), 1)
exit_with_result()
