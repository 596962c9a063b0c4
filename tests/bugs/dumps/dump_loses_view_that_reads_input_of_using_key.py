# flags: long 0.3.0
"""A dump must restore a view of release 0.3.0 that groups by a converted USING column and reads its input."""
from released_view_support import check_restored_views

check_restored_views([
    "SELECT a.code, sum(amount) FROM accounts a JOIN payments USING (code) GROUP BY code",
    "SELECT a.code AS account_code, sum(amount), grouping(code) FROM accounts a JOIN payments USING (code) GROUP BY code",
    "SELECT a.id, sum(amount) FROM payments RIGHT JOIN accounts a USING (id) GROUP BY id",
    "SELECT code, (SELECT upper(code)) FROM accounts LEFT JOIN payments USING (code) GROUP BY code",
    "SELECT code, name, sum(amount) FROM merchants LEFT JOIN payments USING (code) GROUP BY code"])
