"""Known E3: after outcome_retention_seconds, a repeated COMMIT PREPARED fails, and the opposite decision succeeds.

The example orchestrator is killed between its two commits, and restarts after the first outcome has expired. It exits
with 42704 at every start, before it reaches the second group, so the merchant's branch stays prepared.
"""
import subprocess
import sys
import time

from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from payments_support import IS_CONTROL, open_fleet

with open_fleet(17200, outcome_retention_seconds=600 if IS_CONTROL else 2) as fleet:
    fleet.create_groups()
    wallets, merchants = map(fleet.connect, fleet.GROUPS)
    arguments = [str(fleet.root / "state"), *map(fleet.get_conninfo, fleet.GROUPS)]
    crashing_program = """import os, sys; sys.path.insert(0, 'examples'); import two_phase_orchestrator as example
send_decision = example.Participant.send_decision
example.Participant.send_decision = lambda *arguments: (send_decision(*arguments), os._exit(9))
example.main()"""
    subprocess.run([sys.executable, "-B", "-c", crashing_program, *arguments], input=b"1 1 1 100\n", timeout=30)
    (gid,), = execute_sql(merchants, "SELECT gid FROM pg_prepared_xacts")
    time.sleep(5)
    result = subprocess.run([sys.executable, "-B", "examples/two_phase_orchestrator.py", *arguments], input="1 1 1 100\n", text=True, capture_output=True, timeout=30)
    check_equal(f"answer and balances {result.stderr[-130:]!r}", (result.stdout, fleet.get_balances()), ("1 committed\n", [900, 1100]))
    print("ROLLBACK PREPARED of the committed gid (-1 is success):", try_sql(wallets, "ROLLBACK PREPARED %s", [gid]))
exit_with_result()
