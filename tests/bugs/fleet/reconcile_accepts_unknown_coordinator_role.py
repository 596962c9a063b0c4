"""A --coordinator-role that no group has makes `--after-restore` roll back half of a committed payment.

CREATE ROLE Debits creates the role debits, but the option compares "Debits" exactly and accepts any name.
EraseForeignOutcomes (src/cli/fleet_reconciliation.cc) then drops the wallet's commit, also from the report,
and the command rolls back the credit and exits with 0. --control uses the stored name.
"""
from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from payments_support import IS_CONTROL, open_fleet, prepare_branch

with open_fleet(17200) as fleet, open_fleet(17300) as copy:
    fleet.create_groups()
    fleet.take_backups()
    connections = {}
    for group, role, amount in [("wallets", "Debits", -100), ("merchants", "credits", 100)]:
        execute_sql(fleet.connect(group),
                    f"CREATE ROLE {role} LOGIN PASSWORD 'p'; GRANT ALL ON accounts TO {role}")
        connections[group] = fleet.connect(group, user=role.lower(), password="p")
        prepare_branch(connections[group], "payment-1", amount)
    execute_sql(connections["wallets"], "COMMIT PREPARED 'payment-1'")
    fleet.create_point("point")
    copy.restore_groups(fleet, "point")
    copy.reconcile_payments("--match", "gid", "--after-restore", "--coordinator-role",
                            "debits" if IS_CONTROL else "Debits", "credits")
    # This succeeds if the command has committed the branch or left it prepared.
    print("COMMIT PREPARED:", try_sql(copy.connect("merchants"), "COMMIT PREPARED 'payment-1'"))
    check_equal("balances", copy.get_balances(), [900, 1100])
exit_with_result()
