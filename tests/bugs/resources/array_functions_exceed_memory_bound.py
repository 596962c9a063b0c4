# flags: long
"""No function or operator takes a node above its memory bound (C66) with an array of millions of short elements.

Each statement runs on a new process, and can succeed or fail with 53200. --control uses 100 elements.
"""
from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql
from runtime_support import IS_CONTROL

BUDGET_MB = 300
ELEMENT_COUNT = 100 if IS_CONTROL else 17_000_000
FLAGS, TEXTS, NUMBERS = (f"array_fill({element}, ARRAY[{ELEMENT_COUNT}])" for element in ("true", "''::text", "0"))
QUERIES = [f"SELECT ({expression}) IS NULL" for expression in (
    f"array_to_string({FLAGS}, '', 'x')", f"array_position({FLAGS}, true)", f"array_positions({FLAGS}, true)",
    f"array_remove({FLAGS}, false)", f"{FLAGS} @> ARRAY[false]", f"{FLAGS} && {FLAGS}", f"{FLAGS}::text", f"{FLAGS}::text[]",
    f"{NUMBERS}::amount[]", f"array_fill(1, {NUMBERS})", f"to_json({NUMBERS})", f"to_jsonb({NUMBERS})", f"json_object({TEXTS})",
    f"'{{}}'::jsonb #> {TEXTS}", f"'{{}}'::jsonb #- {TEXTS}", f"'{{}}'::jsonb ?| {TEXTS}", f"'{{}}'::jsonb - {TEXTS}",
    f"string_to_array(repeat(',', {ELEMENT_COUNT}), ',')", f"regexp_split_to_array(repeat(',', {ELEMENT_COUNT}), ',')",
    f"repeat('0 ', {ELEMENT_COUNT // 2})::int2vector", f"('{{' || repeat('0,', {ELEMENT_COUNT // 2}) || '0}}')::int[]",
)] + [
    f"SELECT count(*) FROM generate_series(1, 3) i WHERE i = ANY({NUMBERS})",
    f"SELECT count(*) FROM accounts WHERE id = ANY({NUMBERS})",
    f"SELECT count(*) FROM accounts WHERE tags @> {NUMBERS}",
    f"SELECT count(*) FROM generate_subscripts({FLAGS}, 1)",
    f"SELECT count(*) FROM unnest({FLAGS})",
    f"INSERT INTO accounts VALUES (0, {NUMBERS})",
]

with open_group(15600, 1, [f"memory_budget_mb={BUDGET_MB}", "max_message_size_mb=12"]) as group:
    execute_sql(group.connect(), """
        CREATE DOMAIN amount AS int CHECK (VALUE >= 0);
        CREATE TABLE accounts (id int PRIMARY KEY, tags int[]);
        INSERT INTO accounts SELECT id, ARRAY[id] FROM generate_series(1, 1000) id;
        CREATE INDEX ON accounts USING gin (tags)""")
    for query in QUERIES:
        result = try_sql(group.connect(), query)
        peak_mb = group.get_memory_mb(0, "VmHWM") - group.get_memory_mb(0, "RssFile")
        is_within_bound = peak_mb <= 1.25 * BUDGET_MB + 64
        check_equal(f"{query}: result={result}, peak_mb={peak_mb} is within the bound", is_within_bound, True)
        group.stop_node(0)
        group.start_node(0)
exit_with_result()
