# flags: long
"""A loop over array elements neither yields nor checks interrupts, so one statement stops every session of its event loop.

Evaluator::CompareWithElements (sql/evaluator/evaluator.cc) calls the operator for each element. Each call starts a new
WorkMeter, which checks only after 100,000 steps of that call. Array casts, array input, array_position, the bounds of a list
partition and the compilation of FULL JOIN USING have no meter.
statement_timeout, cancellation and pg_terminate_backend have no effect.
--control uses 100 elements.
"""
from access_support import IS_CONTROL, exit_with_failures, find_limit_violations


def limit_count(count):
    return 100 if IS_CONTROL else count


exit_with_failures(find_limit_violations({
    "regular expression with ANY": [f"SELECT repeat('a', 20000) ~ ANY (array_fill('[b-c]'::text, ARRAY[{limit_count(5000000)}]))"],
    "cast to numeric[]": [f"SELECT cardinality(array_fill('1e131000'::text, ARRAY[{limit_count(100000)}])::numeric[])"],
    "array_position": [f"SELECT array_position(array_fill(1.0, ARRAY[{limit_count(1000000)}]), 1 + 1e-16000)"],
    "natural full join of an empty table": [
        f"CREATE TEMP TABLE wide ({', '.join(f'c{index} int' for index in range(limit_count(1600)))})",
        "SELECT 1 FROM wide NATURAL FULL JOIN wide other"],
    "list partition": [
        "CREATE TEMP TABLE merchants (id int) PARTITION BY LIST (id)",
        f"CREATE TEMP TABLE merchants1 PARTITION OF merchants FOR VALUES IN ({','.join(map(str, range(limit_count(90000))))})"]}))
