"""Under row security, an increment whose WHERE bound has arithmetic waits for a prepared increment.

--control writes the bound without arithmetic.
"""
from escrow_support import INCREMENT, check_concurrent_update, make_schema
from transactions_support import IS_CONTROL

bound = "balance >= 10" if IS_CONTROL else "balance - 10 >= 0"
check_concurrent_update(make_schema(policy_condition="id > 0"), f"{INCREMENT} AND {bound}")
