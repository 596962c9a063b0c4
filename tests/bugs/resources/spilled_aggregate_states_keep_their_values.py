"""Every kind of aggregate gives the same result when its state spills between two rows of its group (S60).

The expected results come from the same query on one group at a time. --control has too few rows to spill.
"""
from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql
from executor_support import IS_CONTROL

AGGREGATES = """md5(string_agg(memo, ',')), md5(array_agg(id)::text), md5(json_agg(amount)::text), count(*), count(amount), sum(id),
    sum(amount), avg(amount), sum(id::float8), stddev(id::float8), stddev(amount), min(memo), max(amount), max(id::text::jsonb::text),
    bool_or(id % 7 = 0), bit_xor(id), count(*) FILTER (WHERE id > 1000000), min(memo) FILTER (WHERE id > 30000)"""

with open_group(21000, 1, ["memory_budget_mb=128", "max_message_size_mb=4"]) as group:
    connection = group.connect()
    execute_sql(connection, f"""
        CREATE VIEW entries AS SELECT id, nullif(id % 200, 0)::text AS account, repeat(md5(id::text), 25) AS memo,
            nullif(id % 1001 - 500, 0) * 1234.567890123456789012 AS amount FROM generate_series(1, {400 if IS_CONTROL else 40000}) id""")
    result = try_sql(connection, f"SELECT account, {AGGREGATES} FROM entries GROUP BY account")
    check_equal("group count", len(result) if isinstance(result, list) else result, 200)
    for row in result[::10] if isinstance(result, list) else []:
        expected_rows = try_sql(connection, f"SELECT {AGGREGATES} FROM entries WHERE account IS NOT DISTINCT FROM %s".replace("id % ", "id %% "),
                                [row[0]])
        check_equal(f"the results of account={row[0]} are equal", [row[1:]] == expected_rows, True)
exit_with_result()
