# flags: long 0.1.0
"""regexp_matches and regexp_split_to_table use the collation of the previous function call, not their own.

Trigger: non-ASCII text in a database that was upgraded from 0.1.0, or any statement with a collation "C".
An unrelated WHERE condition then changes the result. Cause: only the scalar paths of the evaluator
(src/sql/evaluator/evaluator.cc) set EvaluationContext::collation; a set-returning call reads the stale value.
--control uses ASCII text.
"""
from audit_support import check_equal, execute_sql, exit_with_result
from upgrade_support import (IS_CONTROL, NEW_EXECUTABLE, OLD_EXECUTABLE, finalize_upgrade, open_release_group,
                             restart_nodes)

NOTE = "MULLER" if IS_CONTROL else "MÜLLER"
ASCII_WORDS = [("MULLER",)] if IS_CONTROL else [("M",), ("LLER",)]
SETUP = f"""CREATE TABLE payments (note text, code text COLLATE "C");
    INSERT INTO payments VALUES ('{NOTE}', 'A')"""


def check_query(statement, expected_rows):
    check_equal(statement, execute_sql(group.connect(), statement), expected_rows)


with open_release_group(NEW_EXECUTABLE, 23000) as group:
    execute_sql(group.connect(), SETUP)
    check_query(r"SELECT regexp_split_to_table(note, '\W') FROM payments", [(NOTE,)])
    check_query(r"SELECT regexp_split_to_table(note, '\W') FROM payments WHERE code LIKE 'A%'", [(NOTE,)])
    check_query(r"""SELECT (regexp_matches(note COLLATE "C", '\w+', 'g'))[1] FROM payments""", ASCII_WORDS)
with open_release_group(OLD_EXECUTABLE, 23000) as group:
    execute_sql(group.connect(), SETUP)
    restart_nodes(group, NEW_EXECUTABLE)
    finalize_upgrade(group)
    check_query(r"SELECT unnest(regexp_split_to_array(note, '\W')) FROM payments", ASCII_WORDS)
    check_query(r"SELECT regexp_split_to_table(note, '\W') FROM payments WHERE note LIKE 'M%'", ASCII_WORDS)
    check_query(r"SELECT regexp_split_to_table(note, '\W') FROM payments", ASCII_WORDS)
exit_with_result()
