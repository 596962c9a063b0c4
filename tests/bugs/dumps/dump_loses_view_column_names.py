"""A dump restores without an error, but views lose the names of their column list and of ALTER VIEW ... RENAME COLUMN.

Cause: deparser/object_names.cc, FormatViewQuery, prints Table::view_query and ignores Table::columns. pg_dump prints no
column list, and relies on an AS in the definition. A name can then be missing, or can denote another column.

--control gives the names with AS.
"""
from schema_support import IS_CONTROL, check_round_trip

VIEWS = """
    CREATE VIEW totals AS SELECT account, sum(gross) AS balance FROM postings GROUP BY account;
    CREATE MATERIALIZED VIEW reversals AS SELECT credit AS debit, debit AS credit FROM postings;
    CREATE VIEW statements AS SELECT gross AS gross_amount, net AS amount FROM postings
""" if IS_CONTROL else """
    CREATE VIEW totals (account, balance) AS SELECT account, sum(gross) FROM postings GROUP BY account;
    CREATE MATERIALIZED VIEW reversals (debit, credit) AS SELECT credit, debit FROM postings;
    CREATE VIEW statements AS SELECT gross AS amount, net FROM postings;
    ALTER VIEW statements RENAME amount TO gross_amount;
    ALTER VIEW statements RENAME net TO amount
"""
check_round_trip("CREATE TABLE postings (account int, gross int, net int, debit int, credit int);"
                 "INSERT INTO postings VALUES (1, 100, 97, 11, 22);" + VIEWS,
                 ["SELECT balance FROM totals", "SELECT debit FROM reversals", "SELECT amount FROM statements"])
