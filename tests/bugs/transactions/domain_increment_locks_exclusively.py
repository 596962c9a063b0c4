"""An increment of a domain over numeric waits for a prepared one.

--control uses the base type.
"""
from escrow_support import INCREMENT, check_concurrent_update, make_schema
from transactions_support import IS_CONTROL

schema = "CREATE DOMAIN amount AS numeric;" + make_schema("numeric" if IS_CONTROL else "amount")
check_concurrent_update(schema, INCREMENT)
