"""A restore omits a view with a column list whose star expands to duplicate column names.

Trigger: the only relation of the view is a CTE with two equal output names, such as two calls of sum.
Cause: RenameExpandedOutputs (src/sql/deparser/restorable_text.cc) replaces the star with these names,
which are ambiguous. --control gives the second output an alias.
"""
from schema_support import IS_CONTROL, check_round_trip

check_round_trip(f"""
    CREATE TABLE entries (debit int, credit int); INSERT INTO entries VALUES (1, 20), (2, 10);
    CREATE VIEW totals (debits, credits) AS
        WITH sums AS (SELECT sum(debit), sum(credit) {"AS credits" if IS_CONTROL else ""} FROM entries)
        SELECT * FROM sums""", ["SELECT debits, credits FROM totals"])
