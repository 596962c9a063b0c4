"""After ADD COLUMN, the restore of a view fails with 42803 if it reads an ambiguously named column through a grouped key.

Cause: RestoreSourceColumns (src/sql/deparser/view_source_text.cc) prints the table as a subquery, and GROUP BY cannot name
the column. --control adds no column.
"""
from schema_support import IS_CONTROL, check_round_trip

check_round_trip(f"""
    CREATE TABLE accounts (id int PRIMARY KEY, name text); CREATE TABLE owners (owner_id int PRIMARY KEY, name text);
    CREATE VIEW pairs (id, name, owner_id, owner_name) AS SELECT * FROM (accounts CROSS JOIN owners) j GROUP BY id, owner_id;
    {"" if IS_CONTROL else "ALTER TABLE accounts ADD note text"}""", ["TABLE pairs"])
