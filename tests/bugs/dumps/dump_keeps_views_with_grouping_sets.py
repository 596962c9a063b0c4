"""A view that reads a whole row or a json column through a grouped primary key has the same rows after ADD COLUMN and a restore.

The ambiguous star makes the dump print each table as a subquery, which has no primary key. --control adds no column.
"""
from schema_support import IS_CONTROL, check_round_trip

CONDITION = "EXISTS (SELECT * FROM (payments CROSS JOIN accounts) j)"

check_round_trip(f"""
    CREATE TABLE payments (id int PRIMARY KEY, amount int); INSERT INTO payments VALUES (1, 10), (2, NULL);
    CREATE TABLE accounts (id int PRIMARY KEY, tier int, details json, history json[]);
    INSERT INTO accounts VALUES (1, 1, '[1,  2]', ARRAY['"a"', 'null', NULL]::json[]), (2, 1, NULL, NULL);
    CREATE VIEW payment_rows AS SELECT to_json(p) ->> 'amount' AS kept, (p).amount FROM payments p GROUP BY id, ROLLUP (p.amount);
    CREATE VIEW payment_fields AS SELECT (p).id, (p).amount FROM payments p GROUP BY p.id, ROLLUP (p.amount);
    CREATE VIEW account_details AS SELECT details, a.details ->> 0 AS first, history, tier, count(details) FROM accounts a
        WHERE {CONDITION} GROUP BY id, ROLLUP (tier);
    CREATE VIEW starred_rows AS SELECT to_json(p) ->> 'amount' AS kept, amount FROM payments p
        WHERE EXISTS (SELECT * FROM payments, (SELECT 1 AS x, 2 AS x) s) GROUP BY id, ROLLUP (amount);
    {"" if IS_CONTROL else "ALTER TABLE payments ADD note text; ALTER TABLE accounts ADD note text"}""",
                 [f"SELECT v::text FROM {view} v ORDER BY 1" for view in ["payment_rows", "payment_fields", "account_details", "starred_rows"]])
