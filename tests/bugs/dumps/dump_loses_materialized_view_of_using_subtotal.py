# flags: long 0.3.0
"""A dump must restore a materialized view of release 0.3.0 that reads the input of a converted USING key."""
from released_view_support import check_restored_views

check_restored_views(["SELECT a.code, sum(amount) FROM accounts a JOIN payments USING (code) GROUP BY ROLLUP (code)"], "MATERIALIZED VIEW")
