"""After ADD COLUMN, the restore of a view with an ambiguous star fails with 42803 if it reads one of these through a grouped key:
a json column in a subquery, or the whole row of the nullable input of an outer join.

Cause: AddDependentGroupKeys (src/sql/deparser/view_source_text.cc) groups json by its text, which a subquery cannot read, and
omits the column is_present. --control adds no column.
"""
from schema_support import IS_CONTROL, check_round_trip

CONDITION = "EXISTS (SELECT * FROM accounts, (SELECT 1 AS x, 2 AS x) s)"

check_round_trip(f"""
    CREATE TABLE accounts (id int PRIMARY KEY, details json); INSERT INTO accounts VALUES (1, '[1]');
    CREATE TABLE payments AS SELECT 1 AS account_id;
    CREATE VIEW account_details AS SELECT (SELECT details ->> 0) AS first FROM accounts WHERE {CONDITION} GROUP BY id;
    CREATE VIEW account_rows AS SELECT to_json(a) ->> 'id' AS id FROM payments LEFT JOIN accounts a ON a.id = account_id
        WHERE {CONDITION} GROUP BY a.id;
    {"" if IS_CONTROL else "ALTER TABLE accounts ADD note text"}""", ["TABLE account_details", "TABLE account_rows"])
