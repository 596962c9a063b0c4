"""`fleet reconcile --match gid --after-restore` rolls back the prepared branch of a committed payment whose gids differ.

A fleet with both the example orchestrator and an XA manager needs one run for each rule, and the manual gives no order.
ReconcileFleet (src/cli/fleet_reconciliation.cc) only reports plain gids under `xa`, but decides XA ids under `gid`. The
same happens to gids such as payment-1-wallets and payment-1-merchants, which obey all four rules of docs/fleet.md.
"""
from audit_support import check_equal, execute_sql, exit_with_result
from payments_support import IS_CONTROL, make_xa_gid, open_fleet, prepare_branch

with open_fleet(17200) as fleet, open_fleet(17300) as copy:
    fleet.create_groups(account_count=2)
    fleet.take_backups()
    for group, sign in (("wallets", -1), ("merchants", 1)):
        prepare_branch(fleet.connect(group), "payment-1", sign * 10, account_id=1)
        prepare_branch(fleet.connect(group), make_xa_gid("payment-2", group), sign * 100, account_id=2)
    for gid in ("payment-1", make_xa_gid("payment-2", "wallets")):
        execute_sql(fleet.connect("wallets"), "COMMIT PREPARED %s", [gid])
    fleet.create_point("end-of-day")
    copy.restore_groups(fleet, "end-of-day")
    for rule in ("xa", "gid") if IS_CONTROL else ("gid", "xa"):
        copy.reconcile_payments("--match", rule, "--after-restore")
    check_equal("balances", copy.get_balances(), [1890, 2110])
exit_with_result()
