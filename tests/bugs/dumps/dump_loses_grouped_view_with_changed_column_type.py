# flags: long 0.3.0
"""A dump must restore a view of release 0.3.0 that depends on a primary key, and whose query now has another column type.

pg_dump creates a placeholder view with the old types, and CREATE OR REPLACE VIEW then fails with 42P16.
"""
from released_view_support import check_restored_views

check_restored_views(["SELECT id, name, sum(amount) FROM accounts a LEFT JOIN payments USING (id) GROUP BY a.id"])
