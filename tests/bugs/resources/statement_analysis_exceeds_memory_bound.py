# flags: long
"""Analysis and planning have no memory check and no interrupt check, so a short statement exhausts the machine's memory.

ChargeStatementMemory (sql/parser/parser.cc) assumes 300 bytes for each token. StatementBuilder::AddTableSlots allocates for
each column of each table reference, ConstantFolder keeps every folded value below 256 KiB, and ConvertToDomain and the printer
of stored expressions expand nested definitions exponentially. The settings meet the preconditions of docs/limits.md.
The script kills the node at 2,000 MB. --control uses small counts.
"""
from access_support import IS_CONTROL, exit_with_failures, find_limit_violations, nest_expression


def limit_count(count):
    return 3 if IS_CONTROL else count


WIDE_TABLE = f"CREATE TEMP TABLE wide ({', '.join(f'c{index} int' for index in range(1600))})"
exit_with_failures(find_limit_violations({
    "UNION ALL of an empty wide table": [WIDE_TABLE, " UNION ALL ".join(["TABLE wide"] * limit_count(900))],
    "folded constants": ["SELECT 'x' IN (" + ",".join(f"repeat('a', {250000 - index})" for index in range(limit_count(12000))) + ")"],
    "catalog query beside a CHECK with nested BETWEEN": [
        f"CREATE TEMP TABLE flags (b boolean CHECK {nest_expression('(@ BETWEEN false AND true)', limit_count(40), 'b')})",
        "SELECT length(pg_get_constraintdef(oid)) FROM pg_constraint"]}))
