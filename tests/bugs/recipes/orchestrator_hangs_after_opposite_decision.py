"""The example orchestrator reconnects forever, without any output, if an operator has decided its payment the other way.

psycopg maps class 55 to OperationalError, which `_execute_until_acknowledged` retries. Here the orchestrator is killed
before its first COMMIT PREPARED, and the operator rolls back both forgotten branches, which is consistent.
"""
import subprocess
import sys

from audit_support import check_equal, execute_sql, exit_with_result
from payments_support import IS_CONTROL, open_fleet

with open_fleet(17200) as fleet:
    fleet.create_groups()
    arguments = [str(fleet.root / "state"), *map(fleet.get_conninfo, fleet.GROUPS)]
    crashing_program = """import os, sys; sys.path.insert(0, 'examples'); import two_phase_orchestrator as example
example.Participant.send_decision = lambda *arguments: os._exit(9)
example.main()"""
    subprocess.run([sys.executable, "-B", "-c", crashing_program, *arguments], input=b"1 1 1 100\n", timeout=30)
    for connection in map(fleet.connect, fleet.GROUPS):
        execute_sql(connection, f"{'COMMIT' if IS_CONTROL else 'ROLLBACK'} PREPARED %s", execute_sql(connection, "SELECT gid FROM pg_prepared_xacts")[0])
    try:
        result = subprocess.run([sys.executable, "-B", "examples/two_phase_orchestrator.py", *arguments], input=b"2 1 1 5\n", capture_output=True, timeout=15)
    except subprocess.TimeoutExpired as error:
        result = error
    check_equal("an answer or an error within 15 s", bool(result.stdout or result.stderr), True)
exit_with_result()
