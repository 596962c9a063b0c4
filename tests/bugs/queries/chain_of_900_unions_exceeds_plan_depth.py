# flags: open long
"""A chain of 900 `UNION` without `ALL` fails with 54001, although the documented limit is 1,000 levels.

Cause: each such operation adds four levels of operators, and a plan has at most 3,100. --control uses `UNION ALL`.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql

OPERAND_COUNT = 901
CHAIN = (" UNION ALL " if IS_CONTROL else " UNION ").join(f"SELECT {value}" for value in range(OPERAND_COUNT))
QUERY = f"SELECT count(*) FROM ({CHAIN}) operands"

with open_postgresql() as postgresql, open_group() as group:
    assert postgresql.execute_sql(QUERY) == [(OPERAND_COUNT,)]
    check_equal("row count of the chain", group.try_sql(QUERY), [(OPERAND_COUNT,)])
exit_with_result()
