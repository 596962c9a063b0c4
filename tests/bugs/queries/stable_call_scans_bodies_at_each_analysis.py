# flags: long
"""Each analysis of a call of a STABLE function scans the text of that function and of all its callees.

Promise: ordinary statements do not become slower with an upgrade.
Cause: BindArguments (analyzer/routine_calls.cc) calls CanExportSnapshot, which looks up the name before each parenthesis, and caches nothing.
--control measures the short function twice.
"""
import time

from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

BRANCHES = " ".join(f"IF kind = {kind} THEN RETURN round(coalesce(abs(kind), length(lower('x')))); END IF;" for kind in range(50))


def measure_microseconds(session, name):
    start_time = time.monotonic()
    execute_checked(session, f"DO $$ BEGIN FOR i IN 1..5000 LOOP EXECUTE 'SELECT {name}(' || i || ')'; END LOOP; END $$")
    return round((time.monotonic() - start_time) * 200)


with TallyServer(24610) as server:
    session = Session(server.dsn)
    for name, body in [*((f"get_fee_{index}", BRANCHES) for index in range(10)), ("get_flat_fee", ""),
                       ("get_fee", f"IF kind < 0 THEN RETURN {' + '.join(f'get_fee_{index}(kind)' for index in range(10))}; END IF;")]:
        execute_checked(session, f"CREATE FUNCTION {name}(kind int) RETURNS int STABLE LANGUAGE plpgsql AS $$ BEGIN {body} RETURN 0; END $$")
    short_microseconds = measure_microseconds(session, "get_flat_fee")
    long_microseconds = measure_microseconds(session, "get_flat_fee" if IS_CONTROL else "get_fee")
    print(f"{short_microseconds=} {long_microseconds=}")
report_failures([f"{short_microseconds=} {long_microseconds=}"] if long_microseconds > 4 * short_microseconds else [])
