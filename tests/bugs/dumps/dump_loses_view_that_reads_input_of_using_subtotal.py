# flags: long 0.3.0
"""A dump must restore a view of release 0.3.0 whose grouping sets have a converted USING column, and that reads its input.

As a query, each fails with 42803 or 0A000.
"""
from released_view_support import check_restored_views

check_restored_views([
    "SELECT a.code, sum(amount) FROM accounts a JOIN payments USING (code) GROUP BY ROLLUP (code)",
    "SELECT code, grouping(a.code), sum(amount) FROM accounts a JOIN payments USING (code) GROUP BY ROLLUP (code)",
    "SELECT code, grouping(a.code), sum(amount) FROM accounts a JOIN payments USING (code) GROUP BY code",
    "SELECT code::text, sum(amount) FROM accounts a JOIN payments USING (code) GROUP BY ROLLUP ((code::text, a.code::text))"])
