"""Known B1: `fleet reconcile --match xa --commit` commits the unrelated payment 2027_01_16 because 2027_01_15 is committed.

GetXaPrefixSize (src/cli/fleet_reconciliation.cc) does not require Base64 in the second and third part.
"""
from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from payments_support import IS_CONTROL, open_fleet, prepare_branch

first_gid, second_gid = ("2027-01-15", "2027-01-16") if IS_CONTROL else ("2027_01_15", "2027_01_16")
with open_fleet(17200) as fleet:
    fleet.create_groups()
    wallets, merchants = map(fleet.connect, fleet.GROUPS)
    prepare_branch(wallets, first_gid, -10)
    prepare_branch(merchants, first_gid, 10)
    for connection in (wallets, merchants):
        execute_sql(connection, "COMMIT PREPARED %s", [first_gid])
    prepare_branch(wallets, second_gid, -100)
    fleet.reconcile_payments("--match", "xa", "--commit")
    print("ROLLBACK PREPARED:", try_sql(wallets, "ROLLBACK PREPARED %s", [second_gid]))
    check_equal("balances", fleet.get_balances(), [990, 1010])
exit_with_result()
