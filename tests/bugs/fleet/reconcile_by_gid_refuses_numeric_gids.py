"""`fleet reconcile --match gid --after-restore` leaves an undecided plain gid like 17_1042_00000002 prepared.

The coordinator follows every rule of fleet.md. Its gids are TENANT_WALLET_SEQUENCE, and each group of 4 or 8
digits is canonical Base64. HasCommittedXaBranch (src/cli/fleet_reconciliation.cc) therefore takes any earlier
payment of the wallet for a committed branch. The manual's remedy is "Use the other --match". That refuses
too if the earlier payment had two branches, and commits the debit without a credit if it had one.
--control separates the parts with hyphens.
"""
from audit_support import check_equal, execute_sql, exit_with_result
from payments_support import IS_CONTROL, open_fleet, prepare_branch

SEPARATOR = "-" if IS_CONTROL else "_"


def make_gid(wallet_id, sequence_number):
    return SEPARATOR.join(["17", str(wallet_id), f"{sequence_number:08}"])


with open_fleet(17200) as fleet, open_fleet(17300) as copy:
    fleet.create_groups(account_count=2)
    fleet.take_backups()
    wallets, merchants = map(fleet.connect, fleet.GROUPS)
    prepare_branch(wallets, make_gid(1042, 1), -10)
    prepare_branch(merchants, make_gid(1042, 1), 10)
    for connection in (wallets, merchants):
        execute_sql(connection, "COMMIT PREPARED %s", [make_gid(1042, 1)])
    # Both accounts of this payment are in one group.
    execute_sql(wallets, "BEGIN; UPDATE accounts SET balance = balance + 2 * id - 3; PREPARE TRANSACTION %s",
                [make_gid(1043, 1)])
    execute_sql(wallets, "COMMIT PREPARED %s", [make_gid(1043, 1)])
    # The restore point precedes the merchant's prepare of both payments.
    prepare_branch(wallets, make_gid(1042, 2), -50, account_id=1)
    prepare_branch(wallets, make_gid(1043, 2), -100, account_id=2)
    fleet.create_point("point")
    copy.restore_groups(fleet, "point")
    if "committed with another gid" in copy.reconcile_payments("--match", "gid", "--after-restore").stdout:
        copy.reconcile_payments("--match", "gid", "--no-xa-ids", "--after-restore")
    prepared_gids = execute_sql(copy.connect("wallets"), "SELECT gid FROM pg_prepared_xacts")
    check_equal("prepared gids", prepared_gids, [])
    check_equal("total", sum(copy.get_balances()), 4000)
exit_with_result()
