"""The runbook "Total over several groups" fails as written: copies with "secrets of their own" refuse every login.

A restored group has the old passwords, but `fleet init` generates new <group>.password files, and step 2 copies only
group.pem. The same happens in "Restore a fleet" if the password was reset after the restore point. The script copies
the password files if those sections mention passwords.
"""
import os
import re
import subprocess
from pathlib import Path

from audit_support import check_equal, execute_sql, exit_with_result
from payments_support import IS_CONTROL, open_fleet, prepare_branch, read_code_block

runbook = re.search(r"## Restore a fleet.*?## Rolling upgrade", Path("docs/runbooks.md").read_text(), re.S)[0]
with open_fleet(17200) as fleet, open_fleet(17300) as copy:
    fleet.create_groups()
    fleet.take_backups()
    prepare_branch(fleet.connect("wallets"), "payment-1", -100)
    prepare_branch(fleet.connect("merchants"), "payment-1", 100)
    execute_sql(fleet.connect("wallets"), "COMMIT PREPARED 'payment-1'")
    fleet.create_point("end-of-day")
    copy.restore_groups(fleet, "end-of-day", copies_passwords=IS_CONTROL or "password" in runbook)
    check_equal("exit code of reconcile", copy.reconcile_payments("--match", "gid", "--after-restore").returncode, 0)
    result = subprocess.run(["sh", "-c", read_code_block("runbooks.md", "sum(balance)")], env={**os.environ, "SECRETS": str(copy.secrets)},
                            capture_output=True, text=True, timeout=60)
    check_equal(f"sums {result.stderr[-120:]!r}", result.stdout.split(), ["1100", "900"])
exit_with_result()
