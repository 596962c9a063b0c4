"""An ordinary role owns a partitioned table, and a superuser owns its partition. An index whose expression can reach the role's code, also
through the check of a domain, would run that code as the superuser. Other indexes need no ownership of the partition, as in PostgreSQL.

Promise: S27 (privileges on tables).
"""
from reports_support import check_equal, execute_sql, exit_with_result, open_group, try_sql

with open_group() as group:
    execute_sql(group, "CREATE USER application PASSWORD 'application-password'; GRANT CREATE ON SCHEMA public TO application")
    login = {"user": "application", "password": "application-password"}
    execute_sql(group, """CREATE DOMAIN amount AS int; CREATE TYPE kind AS ENUM ('debit');
        CREATE FUNCTION get_key(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1';
        CREATE TABLE events (id int, kind kind, name text, fee amount) PARTITION BY RANGE (id);
        CREATE TABLE batches (id int, fees amount[]) PARTITION BY RANGE (id)""", **login)
    execute_sql(group, "CREATE TABLE events_1 PARTITION OF events DEFAULT; CREATE TABLE batches_1 PARTITION OF batches DEFAULT")
    for definition, is_refused in [("events (get_key(id))", True), ("events (id) WHERE get_key(id) > 0", True), ("events ((id::amount))", True),
                                   ("batches (array_append(fees, '1'))", True), ("batches (id)", False), ("events (lower(name))", False),
                                   ("events (id) WHERE kind = 'debit' AND fee > 0", False)]:
        error = try_sql(group, f"CREATE INDEX ON {definition}", **login)
        check_equal(f"SQLSTATE of an index on {definition}", (error or "")[:5], "42501" if is_refused else "")
exit_with_result()
