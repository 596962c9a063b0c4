"""A restore fails with 42704 for a view that groups by a primary key and has a column of a row type.

Cause: pg_depend (src/sql/system/dependency_tables.cc) has the types of a view's columns only for its query, which pg_dump
restores later than the columns of such a view. --control gives the view a name that sorts after the table.
"""
from schema_support import IS_CONTROL, check_round_trip

NAME = "user_totals" if IS_CONTROL else "totals"
check_round_trip(f"""
    CREATE TABLE transfers (id int PRIMARY KEY, amount int); INSERT INTO transfers VALUES (1, 20);
    CREATE VIEW {NAME} AS SELECT id, amount, array_agg(t) FROM transfers t GROUP BY id""", [f"TABLE {NAME}"])
