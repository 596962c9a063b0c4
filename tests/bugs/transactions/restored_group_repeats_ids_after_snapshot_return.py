"""A restored group that returns to a volume snapshot issues the same transaction ids again, whatever its clock does.

ChooseRangeNumber (src/transaction/two_phase/transaction_ids.cc) puts a restored group's ranges up to 2^24 centiseconds
(46 hours) ahead of the clock. Until the clock catches up, each range is the stored one plus 1, so the clock no longer
separates the abandoned ids from the new ones. pg_xact_status then calls a lost payment `committed`. The control uses
a group that was never restored.
"""
import shutil
import signal

from audit_support import check_equal, execute_sql, exit_with_result, run_command
from payments_support import IS_CONTROL, open_fleet

with open_fleet(17200, log_segment_size_mb=1) as source, open_fleet(17300, log_segment_size_mb=1) as copy:
    source.create_groups()
    execute_sql(source.connect("wallets"), "SELECT pg_current_xact_id()")
    source.take_backups()
    source.create_point("end-of-day")
    copy.restore_groups(source, "end-of-day")
    fleet = source if IS_CONTROL else copy
    directory = fleet.get_node_directory("wallets")
    execute_sql(fleet.connect("wallets"), "SELECT pg_current_xact_id()")
    fleet.signal_node("wallets", "db1", signal.SIGKILL)
    shutil.copytree(directory, fleet.root / "snapshot")
    fleet.start_machines()
    (lost_id,), = execute_sql(fleet.connect("wallets"), "INSERT INTO payments VALUES (1, 1, 100) RETURNING pg_current_xact_id()")
    fleet.signal_node("wallets", "db1", signal.SIGKILL)
    shutil.rmtree(directory)
    (fleet.root / "snapshot").rename(directory)
    run_command("member", "confirm", "--data-dir", directory)
    fleet.start_machines()
    connection = fleet.connect("wallets")
    print("lost id", lost_id, "new id", execute_sql(connection, "INSERT INTO payments VALUES (2, 1, 5) RETURNING pg_current_xact_id()")[0][0])
    check_equal("rows and status of payment 1", execute_sql(connection, "SELECT count(*), pg_xact_status(%s) FROM payments WHERE id = 1", [lost_id]), [(0, None)])
exit_with_result()
