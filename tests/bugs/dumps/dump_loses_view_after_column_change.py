"""After RENAME COLUMN or ADD COLUMN, a restored view is read-only, or missing if it groups by the primary key.

Cause: FormatViewSource (src/sql/deparser/object_names.cc) prints a changed table as a subquery. --control omits the changes.
"""
from schema_support import IS_CONTROL, check_round_trip

CHANGES = "ALTER TABLE accounts RENAME balance TO amount; ALTER TABLE accounts ADD balance int"
check_round_trip(f"""
    CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 20);
    CREATE VIEW funded AS SELECT a.* FROM accounts a WHERE balance > 0;
    CREATE VIEW totals AS SELECT id, balance, count(*) FROM accounts GROUP BY id;
    {"" if IS_CONTROL else CHANGES}""", ["UPDATE funded SET balance = 30 RETURNING *", "TABLE totals"])
