"""A restore omits a view WITH CHECK OPTION, or makes a view read-only, if it renames a column beside a star.

Trigger: an updatable view selects `table.*` or `*, expression`, and has a column list or a renamed column.
Cause: deparser/restorable_text.cc, RenameViewOutputs refuses a star target, so ApplyViewColumnNames wraps the
query in a subquery, which is not updatable. Release 0.2.0 restores both views (with the old column name).

--control lists the columns instead of the star.
"""
from schema_support import IS_CONTROL, check_round_trip

TARGETS = "p.id, p.amount" if IS_CONTROL else "p.*"
check_round_trip(f"""
    CREATE TABLE payments (id int, amount int);
    CREATE VIEW credits (id, amount, fee) AS SELECT {TARGETS}, amount / 100 FROM payments p
        WHERE amount > 0 WITH CHECK OPTION;
    CREATE VIEW entries AS SELECT {TARGETS} FROM payments p;
    ALTER VIEW entries RENAME amount TO cents""", [
    "INSERT INTO credits VALUES (1, 100) RETURNING id", "INSERT INTO entries VALUES (2, 100) RETURNING id"])
