"""After ADD COLUMN, the restore of a view fails with 42803 if it has a star with ambiguous names and groups by a primary key.

Cause: RestoreSourceColumns (src/sql/deparser/view_source_text.cc) prints the table as a subquery. --control adds no column.
"""
from schema_support import IS_CONTROL, check_round_trip

check_round_trip(f"""
    CREATE TABLE accounts (id int PRIMARY KEY, balance int); CREATE TABLE entries (id int);
    CREATE VIEW totals AS SELECT id, balance FROM accounts
        WHERE EXISTS (SELECT * FROM (accounts CROSS JOIN entries) j) GROUP BY id;
    {"" if IS_CONTROL else "ALTER TABLE accounts ADD note text"}""", ["TABLE totals"])
