"""Known B2: a rollback of an unknown gid by a role without privileges blocks `fleet reconcile --commit`.

EraseForeignRollbacks (src/cli/fleet_reconciliation.cc) requires the same group and the same gid. With --match xa, another
branch qualifier in the same group is enough, and the exit code stays 1 after the payment has been committed everywhere.
"""
from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from payments_support import IS_CONTROL, make_xa_gid, open_fleet, prepare_branch

with open_fleet(17200) as fleet:
    fleet.create_groups()
    wallets, merchants = map(fleet.connect, fleet.GROUPS)
    prepare_branch(wallets, make_xa_gid("payment-1", "wallets"), -100)
    prepare_branch(merchants, make_xa_gid("payment-1", "merchants"), 100)
    execute_sql(wallets, "COMMIT PREPARED %s", [make_xa_gid("payment-1", "wallets")])
    execute_sql(wallets, "CREATE ROLE reporter LOGIN PASSWORD 'r'")
    try_sql(fleet.connect("wallets", user="reporter", password="r"), "ROLLBACK PREPARED %s", [make_xa_gid("other" if IS_CONTROL else "payment-1", "merchants")])
    result = fleet.reconcile_payments("--match", "xa", "--commit")
    check_equal("exit code and balances", (result.returncode, fleet.get_balances()), (0, [900, 1100]))
exit_with_result()
