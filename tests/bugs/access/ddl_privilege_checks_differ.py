"""Some DDL of an ordinary role omits a check of PostgreSQL, and some fails without reason.

1. CheckCanCreateInSchema covers the schema of a partitioned table, but not those of its partitions.
2. RenameObject checks the ownership of partitions for a column, but not for a CHECK constraint.
3. RenameObject requires CREATE on the schema for a composite type, because that is stored as a Table.
4. ChangePrivileges skips an object of another owner before it validates the grantees and the privileges, and
   HasAnyPrivilege accepts a privilege on any column.

--control runs the same statements on PostgreSQL.
"""
from access_support import IS_CONTROL, MonitoredServer, PostgresNode, execute_checked, exit_with_failures

SQLSTATES_BY_STATEMENT = {
    "CREATE INDEX ON events (id)": "42501",
    "ALTER TABLE events ADD UNIQUE (id)": "42501",
    "ALTER TABLE events RENAME CONSTRAINT positive_id TO valid_id": "42501",
    "ALTER TYPE amount RENAME TO price": "",
    "ALTER TABLE events ALTER id SET NOT NULL": "",
    "ALTER TABLE events ALTER amount SET NOT NULL": "42501",
    # docs/postgresql-differences.md specifies 42501 for each GRANT by a role that is not the owner.
    "GRANT SELECT ON rates TO missing_role": "42704" if IS_CONTROL else "42501",
    "GRANT EXECUTE ON rates TO teller": "0LP01" if IS_CONTROL else "42501",
    "GRANT SELECT ON cards TO teller": "42501"}

failures = []
with PostgresNode() if IS_CONTROL else MonitoredServer() as node:
    teller = node.connect_as_new_role("teller")
    execute_checked(node.connect(), """CREATE SCHEMA teller AUTHORIZATION teller;
        CREATE TABLE teller.events (id int NOT NULL CONSTRAINT positive_id CHECK (id > 0), amount int)
            PARTITION BY LIST (id);
        CREATE TABLE other_events PARTITION OF teller.events DEFAULT;
        ALTER TABLE teller.events OWNER TO teller;
        CREATE TYPE amount AS (cents int); ALTER TYPE amount OWNER TO teller;
        CREATE TABLE rates (id int); GRANT SELECT ON rates TO teller;
        CREATE TABLE cards (id int, number text); GRANT SELECT (id) ON cards TO teller""")
    for statement, expected in SQLSTATES_BY_STATEMENT.items():
        if (actual := teller.execute(statement).sqlstate) != expected:
            failures.append(f"{statement}: expected sqlstate={expected!r}, actual={actual!r}")
exit_with_failures(failures)
