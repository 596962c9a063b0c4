"""`fleet start --create` founds a group again, empty, if the directories of all its nodes are missing, as on an unmounted volume (P1).

FoundLocalNodes (src/cli/local_nodes.cc) takes a missing tallydb.toml for the first start. Clients then commit a second history with
the same address and password. --control erases nothing.
"""
import shutil

from audit_support import check_equal, exit_with_result, try_sql, wait_until
from fleet_creation_support import open_fleet
from storage_support import IS_CONTROL

with open_fleet() as fleet:
    fleet.run_on_machines("stop")
    if not IS_CONTROL:
        (fleet.root / "data").rename(fleet.root / "unmounted")
        for options in (["--create"], []):
            fleet.check_start_is_refused("without the volume", *options)
            fleet.run_on_machines("stop")
            shutil.rmtree(fleet.root / "data", ignore_errors=True)
        (fleet.root / "unmounted").rename(fleet.root / "data")
    fleet.run_on_machines("start", "--create")
    check_equal("rows with the volume", try_sql(fleet.connect(), "TABLE accounts"), [(1,)])

if not IS_CONTROL:
    with open_fleet(settings=', log_archive_directory = "{root}/repository"') as fleet:
        assert wait_until(lambda: [path for path in fleet.root.glob("repository/archive/**/*") if path.is_file()])
        fleet.run_on_machines("stop")
        fleet.replace_machines()
        fleet.check_start_is_refused("on a new machine with the group's archive", "--create")

    with open_fleet("ab") as fleet:
        fleet.run_on_machines("stop")
        shutil.rmtree(fleet.root / "data")
        fleet.run_on_machines("start", "--create")
        check_equal("an empty group of two nodes serves", fleet.connect(3) is not None, False)
exit_with_result()
