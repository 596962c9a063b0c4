"""A dump does not restore a view that reads the USING column of a FULL JOIN through grouped primary keys."""
from backup_support import IS_CONTROL
from view_dump_support import check_restored_view

GROUP_KEYS = "p.id, r.id, amount" if IS_CONTROL else "p.id, r.id"
check_restored_view("""CREATE TABLE payments (id int PRIMARY KEY, amount int); INSERT INTO payments VALUES (1, 5);
                       CREATE TABLE refunds (id int PRIMARY KEY, amount int)""",
                    f"SELECT amount FROM payments p FULL JOIN refunds r USING (amount) GROUP BY {GROUP_KEYS}",
                    "DROP TABLE payments, refunds")
