"""An increment under a policy with a subquery waits for a prepared one.

--control uses a policy without a subquery.
"""
from escrow_support import INCREMENT, check_concurrent_update, make_schema
from transactions_support import IS_CONTROL

condition = "id = 1" if IS_CONTROL else "id IN (SELECT generate_series(1, 2))"
check_concurrent_update(make_schema(policy_condition=condition), INCREMENT)
