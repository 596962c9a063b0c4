"""A short assignment that enlarges a row above 3 KiB waits for a prepared increment. In release 0.2.0 it did not.

--control uses a row of 2 KB.
"""
from escrow_support import check_concurrent_update, make_schema
from transactions_support import IS_CONTROL

schema = make_schema() + f"UPDATE wallets SET document = repeat('x', {2000 if IS_CONTROL else 4000})"
check_concurrent_update(schema, "UPDATE wallets SET balance = balance + 1, note = 'paid' WHERE id = 1")
