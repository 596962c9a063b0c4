"""An increment by 1 with 37 trailing zeros waits for a prepared increment. In release 0.2.0 it did not.

--control uses a scale of 36.
"""
from escrow_support import check_concurrent_update, make_schema
from transactions_support import IS_CONTROL

scale = 36 if IS_CONTROL else 37
check_concurrent_update(make_schema(), f"UPDATE wallets SET balance = balance + round(1, {scale}) WHERE id = 1")
