# flags: open
"""Under row security, a debit by primary key that only a prepared credit covers is declined without a wait.

The statement applies its WHERE clause to the committed values, as it does through a partitioned table or a
security_barrier view. --control omits the policy.
"""
from escrow_support import check_concurrent_update, make_schema
from transactions_support import IS_CONTROL

check_concurrent_update(make_schema(policy_condition=None if IS_CONTROL else "id > 0"),
                        "UPDATE wallets SET balance = balance - 101 WHERE id = 1 AND balance >= 101", expected="55P03")
