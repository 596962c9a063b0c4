"""Shared code of the reproductions for the bindings of function indexes."""
from audit_support import check_equal, execute_sql, exit_with_result, open_database, try_sql

ROLES = "CREATE ROLE maintainer; CREATE ROLE ledger; GRANT ALL ON SCHEMA public TO maintainer, ledger;"
INDEXED_TABLE = "CREATE TABLE accounts AS SELECT 1 AS id; CREATE UNIQUE INDEX codes ON accounts (make_code(id));"


def format_as_role(role, statements):
    return f"SET ROLE {role}; {statements} RESET ROLE;"


def check_index(connection, duplicate_id=1):
    """The index must find account 1, and refuse `duplicate_id`."""
    check_equal("lookup", try_sql(connection, "SELECT id FROM accounts WHERE make_code(id) = make_code(1)"), [(1,)])
    check_equal("duplicate", try_sql(connection, f"INSERT INTO accounts VALUES ({duplicate_id})"), "23505")


def check_refusal(connection, object_name):
    """CREATE INDEX must fail until the table's owner has `object_name`, as in `FUNCTION add_fee`."""
    check_equal(object_name, try_sql(connection, INDEXED_TABLE), "42501")
    execute_sql(connection, f"DROP TABLE IF EXISTS accounts; ALTER {object_name} OWNER TO CURRENT_USER; {INDEXED_TABLE}")
    check_index(connection)
    execute_sql(connection, "DROP TABLE accounts")


def check_migration(setup, migration, duplicate_id=1):
    """Runs `setup` and `migration` in one transaction each, and exits with the result of check_index."""
    with open_database(24640) as connect:
        connection = connect()
        execute_sql(connection, ROLES + setup)
        check_equal("migration", try_sql(connection, migration + "; SELECT 1"), [(1,)])
        check_index(connection, duplicate_id)
    exit_with_result()
