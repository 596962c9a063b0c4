# flags: long
"""A PostgreSQL database has standard_conforming_strings = off, which its owner can set. `start` misses the owner's function in a partition key,
which the fence then runs as a superuser.

Promise: S27; docs/migration.md (What is refused).
Cause: the server removed the backslashes from the regular expressions that search the node trees. --control keeps the default.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, try_migrate

with open_postgresql() as server, open_group() as target:
    source = server.create_database("ledger")
    source.execute_sql("""CREATE ROLE clerk; GRANT CREATE ON SCHEMA public TO clerk; SET ROLE clerk;
        CREATE FUNCTION get_offset() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 0; END';
        CREATE TABLE payments (id int) PARTITION BY LIST ((id + get_offset())); ALTER TABLE payments REPLICA IDENTITY FULL""")
    target.execute_sql("CREATE TABLE payments (id int); ALTER TABLE payments REPLICA IDENTITY FULL")
    if not IS_CONTROL:
        source.execute_sql("ALTER DATABASE ledger SET standard_conforming_strings = off")
    result = try_migrate("start", source, target, "--existing-schema", "--table", "payments")
    check_equal("whether start refuses the key", "functions in partition keys" in result.stderr, True)
exit_with_result()
