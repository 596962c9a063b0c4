"""A transaction drops or renames a publication, changes a table and restores the publication. The stream omits the change without an error.

Promise: S142 (whole transactions), and the limit of S147 (a stream fails where its publication was dropped or renamed).
Cause: the encoder finds no publication of that name in the catalog of the change, and skips the change.
The stream must continue if the transaction has changed only a table of another publication in between.
"""
import itertools

from audit_support import check_equal, execute_sql, exit_with_result, open_database
from publisher_support import StreamError, read_slot

REMOVALS = {"DROP PUBLICATION capture": "CREATE PUBLICATION capture FOR TABLE postings",
            "ALTER PUBLICATION capture RENAME TO renamed": "ALTER PUBLICATION renamed RENAME TO capture"}
EXPECTED_RESULTS = {"INSERT INTO postings VALUES (2, 0)": "42704", "UPDATE postings SET amount = amount + 1 WHERE id = 1": "42704",
                    "DELETE FROM postings": "42704", "TRUNCATE postings": "42704", "INSERT INTO notes VALUES (1)": [("3", "0")],
                    "SAVEPOINT attempt; DELETE FROM postings; ROLLBACK TO attempt": [("3", "0")]}
ENDINGS = ["COMMIT", "PREPARE TRANSACTION '{gid}'"]

with open_database(24000) as connect:
    connection = connect()
    execute_sql(connection, """CREATE TABLE postings (id int PRIMARY KEY, amount int); CREATE PUBLICATION capture FOR TABLE postings;
        CREATE TABLE notes (id int); CREATE PUBLICATION other FOR TABLE notes""")
    for removal, change, ending in itertools.product(REMOVALS, EXPECTED_RESULTS, ENDINGS):
        execute_sql(connection, "DELETE FROM postings; INSERT INTO postings VALUES (1, 0)")
        slot_name = f"slot{execute_sql(connection, 'SELECT count(*) FROM pg_replication_slots')[0][0]}"
        execute_sql(connection, f"SELECT pg_create_logical_replication_slot('{slot_name}', 'pgoutput')")
        execute_sql(connection, f"BEGIN; {removal}; {change}; {REMOVALS[removal]}; INSERT INTO postings VALUES (3, 0); {ending.format(gid=slot_name)}")
        if ending != "COMMIT":
            execute_sql(connection, f"COMMIT PREPARED '{slot_name}'")
        try:
            result = [row.new_row for transaction in read_slot(connection, slot_name, "capture") for row in transaction.changes]
        except StreamError as error:
            result = error.sqlstate
        check_equal(f"the stream after {removal}; {change}; {ending}", result, EXPECTED_RESULTS[change])
exit_with_result()
