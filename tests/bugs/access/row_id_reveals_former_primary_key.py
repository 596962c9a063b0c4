"""A role with SELECT on one column reads the values of a former primary key, which it may not read, from tallydb_row_id.

Promise (S27, sql-schema.md): column privileges limit a role to the granted columns.
Cause: above 1,000 rows, a drop or replacement of the primary key keeps the stored keys (has_former_key). MakeRowId read key_slot, which
belongs to no column, so neither RecordUsedColumns nor CheckOwnerRows saw the read.
--control uses 1,000 rows, which the drop rewrites.
"""
from access_support import IS_CONTROL, MonitoredServer, execute_checked, exit_with_failures

ROW_COUNT = 1000 if IS_CONTROL else 1001
CARD_PREFIX = "4111-1111-"
QUERIES = {"table": "SELECT tallydb_row_id FROM cards",
           "view": "CREATE VIEW card_row_ids AS SELECT tallydb_row_id FROM cards; TABLE card_row_ids",
           "invoker view": "CREATE VIEW own_row_ids WITH (security_invoker) AS SELECT tallydb_row_id FROM cards; TABLE own_row_ids",
           "subquery": "SELECT (SELECT tallydb_row_id FROM cards LIMIT 1) FROM cards LIMIT 1"}

failures = []


def check_row_ids(session, description, query):
    result = session.execute(query)
    assert result.sqlstate == ("0A000" if IS_CONTROL else "42501") or result.rows, (description, result)
    row_ids = [] if result.sqlstate else [bytes.fromhex(row_id) for row_id, in result.rows]
    if revealed := [row_id for row_id in row_ids if CARD_PREFIX.encode() in row_id]:
        failures.append(f"{description}: {len(revealed)} row ids contain the column number, such as {revealed[0]!r}")


with MonitoredServer() as node:
    teller, administrator = node.connect_as_new_role("teller"), node.connect()
    execute_checked(administrator, f"""CREATE SCHEMA teller AUTHORIZATION teller;
        CREATE TABLE cards (number text PRIMARY KEY, id int NOT NULL);
        INSERT INTO cards SELECT '{CARD_PREFIX}' || id, id FROM generate_series(1, {ROW_COUNT}) id;
        GRANT SELECT (id) ON cards TO teller; CREATE UNIQUE INDEX cards_id ON cards (id)""")
    execute_checked(administrator, "ALTER TABLE cards DROP CONSTRAINT cards_pkey, ADD PRIMARY KEY USING INDEX cards_id")
    assert teller.execute("SELECT number FROM cards").sqlstate == "42501"
    for name, query in QUERIES.items():
        check_row_ids(teller, name, query)
    execute_checked(administrator, "ALTER TABLE cards DROP COLUMN number")
    check_row_ids(teller, "dropped column", QUERIES["table"])
    execute_checked(teller, "SELECT count(*), max(id) FROM cards")
    execute_checked(administrator, "GRANT SELECT ON cards TO teller")
    assert IS_CONTROL or len(teller.execute(QUERIES["table"]).rows) == ROW_COUNT
exit_with_failures(failures)
