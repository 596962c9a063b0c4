"""Shared code of the scripts in which release 0.2.0 removes the scale of a primary key."""
import os

from recovery_support import IS_CONTROL, check_equal, execute_sql, run_command


def create_prices(group):
    """Returns a new node of release 0.2.0, and the index at which it has put the key 1.50."""
    node = group.create_node()
    node.executable = os.environ["TALLYDB_0_2_0"]
    group.found_group([node])
    group.commit_sql("CREATE TABLE prices (id numeric(10,2) PRIMARY KEY)")
    connection = group.connect()
    execute_sql(connection, "INSERT INTO prices VALUES (1.5)")
    [(put_index,)] = execute_sql(connection, "SELECT tallydb_last_commit_index()")
    return node, put_index


def remove_scale_and_delete(group):
    """With --control, creates another table whose key has no scale instead."""
    group.commit_sql("CREATE TABLE rates (id numeric PRIMARY KEY)" if IS_CONTROL else "ALTER TABLE prices ALTER id TYPE numeric")
    group.commit_sql("DELETE FROM prices")


def check_dump_reports_change(*options):
    result = run_command("log", "dump", *options, check=False)
    print(result.stdout[-500:] + result.stderr, end="")
    check_equal("the dump has the delete", 'delete "prices"' in result.stdout, True)
    check_equal("exit code, and the error names the table", (result.returncode, "primary key of table prices" in result.stderr),
                (0, False) if IS_CONTROL else (1, True))
