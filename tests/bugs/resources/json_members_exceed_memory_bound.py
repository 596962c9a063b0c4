"""No JSON function or operator takes a node above its memory bound (C66) with a container of millions of short members.

Cause: SplitJsonContainer listed all members, with 32 bytes for each. --control uses 100 members.
"""
import io

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql
from runtime_support import IS_CONTROL

BUDGET_MB = 128
MEMBER_COUNT = 100 if IS_CONTROL else 2_200_000
RESULTS_BY_EXPRESSION = {
    "json_array_length(document)": MEMBER_COUNT,
    "document ->> -1": "1",
    "length(json_strip_nulls(document)::text)": 2 * MEMBER_COUNT + 1,
    "document::jsonb @> '[1]'": True,
    "document::jsonb ? 'a'": False,
    "document::jsonb > '[0]'": True,
    "(document::jsonb || '2') ->> -1": "2",
    "(document::jsonb - -1) ->> -1": "0",
    "jsonb_insert(document::jsonb, '{1}', '2') ->> 1": "2",
}

with open_group(15600, 1, [f"memory_budget_mb={BUDGET_MB}", "max_message_size_mb=5"]) as group:
    connection = group.connect()
    execute_sql(connection, "CREATE TABLE documents (document json)")
    connection.cursor().copy_expert("COPY documents FROM STDIN", io.StringIO(f"[{'0,' * (MEMBER_COUNT - 1)}1]"))
    for expression, expected_result in RESULTS_BY_EXPRESSION.items():
        result = try_sql(connection, f"SELECT {expression} FROM documents")
        check_equal(expression, result, [(expected_result,)])
    peak_mb = group.get_memory_mb(0, "VmHWM") - group.get_memory_mb(0, "RssFile")
    check_equal(f"peak_mb={peak_mb} is within the bound", peak_mb <= 1.25 * BUDGET_MB + 64, True)
exit_with_result()
