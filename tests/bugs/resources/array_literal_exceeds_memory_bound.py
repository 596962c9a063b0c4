# flags: long
"""An array literal or constructor whose elements are padded allocates far more than the memory budget.

Trigger: a literal of an array of a domain over char(n), or ARRAY[...]::char(n)[], with a large n.
Cause: only the element loop of CastValue in types/cast.cc sums the sizes while it converts. These two forms
convert their elements elsewhere, and the literal is never tested against the value size limit.

--control uses char(10).
"""
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql

LENGTH = 10 if "--control" in sys.argv else 10000000
MAXIMUM_MEMORY_MB = 768
LITERAL = "'{" + ",".join("a" * 40) + "}'::padded[]"
CONSTRUCTOR = "ARRAY[" + ",".join(["'a'"] * 120) + f"]::char({LENGTH})[]"

for name, expression in [("literal", LITERAL), ("constructor", CONSTRUCTOR)]:
    with open_group(17100, 1, ["memory_budget_mb=256"]) as group:
        connection = group.connect()
        execute_sql(connection, f"CREATE DOMAIN padded AS char({LENGTH})")
        result = try_sql(connection, f"SELECT cardinality({expression})")
        peak_mb = group.get_memory_mb(0, "VmHWM")
        check_equal(f"{name}: result={result}, peak_mb={peak_mb} is below {MAXIMUM_MEMORY_MB}",
                    peak_mb < MAXIMUM_MEMORY_MB, True)
exit_with_result()
