"""`fleet reconcile` prints no payment and exits with 0 although a coordinator has made opposite decisions.

The coordinator has one role in each group. Its prepare fails in one group, where it rolls back the unknown
gid, but it commits in the other. EraseForeignOutcomes (src/cli/fleet_reconciliation.cc) drops that rollback
without a report, also without --coordinator-role. --control uses one role name in both groups.
"""
from audit_support import check_equal, execute_sql, exit_with_result
from payments_support import IS_CONTROL, open_fleet, prepare_branch

with open_fleet(17200) as fleet:
    fleet.create_groups()
    connections = []
    for group in fleet.GROUPS:
        role = "coordinator" if IS_CONTROL else f"{group}_coordinator"
        execute_sql(fleet.connect(group),
                    f"CREATE ROLE {role} LOGIN PASSWORD 'p'; GRANT ALL ON accounts TO {role}")
        connections.append(fleet.connect(group, user=role, password="p"))
    wallets, merchants = connections
    execute_sql(wallets, "ROLLBACK PREPARED 'payment-1'")
    prepare_branch(merchants, "payment-1", 5000)
    execute_sql(merchants, "COMMIT PREPARED 'payment-1'")
    result = fleet.reconcile_payments("--match", "gid")
    check_equal("payment-1 is reported", "payment-1" in result.stdout, True)
exit_with_result()
