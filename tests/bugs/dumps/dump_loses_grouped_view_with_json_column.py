"""After ADD COLUMN, the restore of a view fails with 42803 if it has an ambiguous star and reads a json column through a grouped key.

Cause: RestoreSourceColumns (src/sql/deparser/view_source_text.cc) prints the table as a subquery, and GROUP BY cannot list
a json column. --control adds no column.
"""
from schema_support import IS_CONTROL, check_round_trip

check_round_trip(f"""
    CREATE TABLE accounts (id int PRIMARY KEY, details json); CREATE TABLE entries (id int);
    CREATE VIEW totals AS SELECT id, details FROM accounts
        WHERE EXISTS (SELECT * FROM (accounts CROSS JOIN entries) j) GROUP BY id;
    {"" if IS_CONTROL else "ALTER TABLE accounts ADD note text"}""", ["TABLE totals"])
