"""`fleet start --create` founds a one-node group without an archive again, empty, on a machine that has lost every file (P1).

The machine gets the secrets as `fleet init` wrote them, so it has the same files as before its first start. --control erases nothing.
"""
import os

from audit_support import check_equal, exit_with_result, try_sql
from fleet_creation_support import open_fleet
from storage_support import IS_CONTROL

with open_fleet() as fleet:
    fleet.run_on_machines("stop")
    del os.environ["TALLYDB_ALLOW_UNARCHIVED_GROUP"]
    if IS_CONTROL:
        fleet.run_on_machines("start", "--create")
        check_equal("rows", try_sql(fleet.connect(), "TABLE accounts"), [(1,)])
    else:
        fleet.replace_machines()
        fleet.check_start_is_refused("on a new machine", "--create")
exit_with_result()
