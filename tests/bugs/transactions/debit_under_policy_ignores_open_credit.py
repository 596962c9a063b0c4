"""Under row security, a debit applies its WHERE clause to the committed balance, as docs/busy-rows.md states.

So a debit that only a prepared credit covers is declined without a wait, and one that the committed balance covers
is neither declined nor allowed to overdraw it.
"""
from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from escrow_support import INCREMENT, make_schema
from transactions_support import open_server

DEBIT = "UPDATE wallets SET balance = balance - {0} WHERE id = 1 AND balance >= {0}"
# The prepared statement, the amount, the debit's result beside the prepare, the decision, the result after it, and the final balance.
CASES = [(INCREMENT, 101, 0, "COMMIT", 1, 0),
         (INCREMENT, 101, 0, "ROLLBACK", 0, 100),
         (INCREMENT, 100, 1, "COMMIT", 0, 1),
         (DEBIT.format(1), 100, "55P03", "COMMIT", 0, 99),
         (DEBIT.format(1), 100, "55P03", "ROLLBACK", 1, 0)]

with open_server(21000, node_count=1) as connect:
    connection = connect()
    execute_sql(connection, make_schema(policy_condition="id > 0") + "SET lock_timeout = '50ms'")
    for gid, (statement, amount, expected_before, decision, expected_after, expected_balance) in enumerate(CASES):
        description = f"debit of {amount=} with {statement=} and {decision=}"
        execute_sql(connection, "UPDATE wallets SET balance = 100")
        execute_sql(connection, f"BEGIN; {statement}; PREPARE TRANSACTION '{gid}'")
        check_equal(f"{description}, before the decision", try_sql(connection, DEBIT.format(amount)), expected_before)
        execute_sql(connection, f"{decision} PREPARED '{gid}'")
        check_equal(f"{description}, after the decision", try_sql(connection, DEBIT.format(amount)), expected_after)
        check_equal(f"{description}, balance", try_sql(connection, "SELECT balance FROM wallets"), [(expected_balance,)])
exit_with_result()
