"""A role without any privilege makes `fleet reconcile --commit` commit another role's undecided branch.

The role reads the gid in pg_prepared_xacts, and prepares and commits an empty transaction: with another XA branch
qualifier in the same group, or with the same gid in another group. ClassifyPayment (src/cli/fleet_reconciliation.cc)
ignores the owners, so the payment is "partly committed". The coordinator's rollback then fails with 55000.
"""
from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from payments_support import IS_CONTROL, make_xa_gid, open_fleet, prepare_branch

for rule, other_group in (("xa", "merchants"), ("gid", "wallets")):
    with open_fleet(17200) as fleet:
        fleet.create_groups()
        for group in fleet.GROUPS:
            execute_sql(fleet.connect(group), """CREATE ROLE coordinator LOGIN PASSWORD 'c'; GRANT ALL ON accounts TO coordinator;
                CREATE ROLE reporter LOGIN PASSWORD 'r'""")
        coordinator = fleet.connect("merchants", user="coordinator", password="c")
        gid = make_xa_gid("payment-1", "merchants") if rule == "xa" else "payment-1"
        prepare_branch(coordinator, gid, 5000)
        (visible_gid,), = execute_sql(fleet.connect("merchants", user="reporter", password="r"), "SELECT gid FROM pg_prepared_xacts") or [(gid,)]
        own_gid = "report-1" if IS_CONTROL else visible_gid.rsplit("_", 1)[0] + "_eA==" if rule == "xa" else visible_gid
        reporter = fleet.connect(other_group, user="reporter", password="r")
        print("reporter:", try_sql(reporter, "BEGIN; PREPARE TRANSACTION %s", [own_gid]), try_sql(reporter, "COMMIT PREPARED %s", [own_gid]))
        fleet.reconcile_payments("--match", rule, "--commit")
        # The wallet's balance of 1000 does not cover the debit, so the coordinator decides to roll back.
        print("ROLLBACK PREPARED:", try_sql(coordinator, "ROLLBACK PREPARED %s", [gid]))
        check_equal(f"balances with --match {rule}", fleet.get_balances(), [1000, 1000])
exit_with_result()
