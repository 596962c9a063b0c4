"""After ADD COLUMN, the restore of a view fails with 42803 if it groups by a primary key, and a join has the name of a column.

Cause: the table was printed as a subquery, which has no primary key. --control adds no column.
"""
from schema_support import IS_CONTROL, check_round_trip

QUERIES = [
    "SELECT id, balance, max(amount) FROM (accounts JOIN entries USING (id)) amount GROUP BY id",
    "SELECT a, b, max(amount) FROM (accounts LEFT JOIN entries USING (id)) amount (a, b) GROUP BY 1 HAVING b > 0 ORDER BY b",
    "SELECT id, balance, amount, max(amount) FROM (accounts JOIN entries USING (id)) amount GROUP BY id, ROLLUP (amount)",
    "SELECT id, (SELECT max(amount) + a.balance FROM (accounts JOIN entries USING (id)) amount) FROM accounts a GROUP BY id",
    "WITH w AS (SELECT balance, max(amount) FROM (accounts JOIN entries USING (id)) amount GROUP BY id) TABLE w"]

check_round_trip(f"""
    CREATE TABLE accounts (id int PRIMARY KEY, balance int, owner text); INSERT INTO accounts VALUES (1, 5), (2, 5), (3, 7);
    CREATE TABLE entries (id int, amount int); INSERT INTO entries VALUES (1, 2), (1, 3), (2, 5);
    {"".join(f"CREATE VIEW view{index} AS {query};" for index, query in enumerate(QUERIES))}
    ALTER TABLE accounts RENAME balance TO total; {"" if IS_CONTROL else "ALTER TABLE accounts ADD note text"}""",
                 [f"SELECT v::text FROM view{index} v ORDER BY 1" for index in range(len(QUERIES))])
