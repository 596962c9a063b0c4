"""Another role's prepare makes `--commit` skip a partly committed payment, and exit with 0.

Its gid has the payment's XA prefix and a qualifier that is not Base64. GetPaymentId adds it to the payment,
but HasXaId rejects it, so ReconcileFleet (src/cli/fleet_reconciliation.cc) decides no branch, even with
--coordinator-role. --control gives that gid another global id.
"""
from audit_support import check_equal, execute_sql, exit_with_result
from payments_support import IS_CONTROL, make_xa_gid, open_fleet, prepare_branch

with open_fleet(17200) as fleet:
    fleet.create_groups()
    wallets, merchants = map(fleet.connect, fleet.GROUPS)
    prepare_branch(wallets, make_xa_gid("payment-1", "wallets"), -100)
    prepare_branch(merchants, make_xa_gid("payment-1", "merchants"), 100)
    execute_sql(wallets, "COMMIT PREPARED %s", [make_xa_gid("payment-1", "wallets")])
    execute_sql(wallets, "CREATE ROLE reporter LOGIN PASSWORD 'r'")
    execute_sql(fleet.connect("wallets", user="reporter", password="r"), "BEGIN; PREPARE TRANSACTION %s",
                [make_xa_gid("other" if IS_CONTROL else "payment-1", "") + "audit"])
    fleet.reconcile_payments("--match", "xa", "--commit", "--coordinator-role", "tallydb")
    check_equal("balances", fleet.get_balances(), [900, 1100])
exit_with_result()
