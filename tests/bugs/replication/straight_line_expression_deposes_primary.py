# flags: long
"""One read-only statement deposes a healthy primary, because it computes for over 10 s without yielding.

Trigger: 10,000 calls of md5 in one expression, on a column of 4 MB. --control makes 10 calls.
Cause: Evaluator::EvaluateComposite (src/sql/evaluator/evaluator.cc) checks for interrupts only after large
results, and md5 has a small one.
"""
import psycopg2

from consensus_support import IS_CONTROL, check_equal, execute_sql, exit_with_result, open_group

CALL_COUNT = 10 if IS_CONTROL else 10_000

with open_group(3) as group:
    connection = group.connect()
    execute_sql(connection, "SET statement_timeout = '30s'")
    try:
        execute_sql(connection, f"""SELECT cardinality(ARRAY[{', '.join(['length(md5(payload))'] * CALL_COUNT)}])
            FROM (SELECT repeat('a', 4000000 + random()::int) AS payload OFFSET 0) documents""")
    except psycopg2.OperationalError as error:
        print(str(error).splitlines()[0])
    check_equal("handovers", [line for node in group.nodes for line in node.log_path.read_text().splitlines()
                              if "handing over" in line], [])
exit_with_result()
